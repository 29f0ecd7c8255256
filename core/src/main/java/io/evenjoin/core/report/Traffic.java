package io.evenjoin.core.report;

import java.io.Serializable;

/** The bytes that some tasks read from tables, wrote to the shuffle, fetched from it, and wrote to the result. */
public record Traffic(long read, long shuffled, long fetched, long written) implements Serializable {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0);

    public Traffic plus(Traffic other) {
        return new Traffic(
                read + other.read, shuffled + other.shuffled, fetched + other.fetched, written + other.written);
    }

    public long total() {
        return read + shuffled + fetched + written;
    }
}
