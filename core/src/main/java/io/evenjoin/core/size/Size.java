package io.evenjoin.core.size;

import java.io.Serializable;

/** Some rows of a result, and the bytes that they take in its files. */
public record Size(double rows, double bytes) implements Serializable {
    public static final Size NONE = new Size(0, 0);

    public double bytesPerRow() {
        return rows == 0 ? 0 : bytes / rows;
    }

    Size plus(Size other) {
        return new Size(rows + other.rows, bytes + other.bytes);
    }

    Size times(double factor) {
        return new Size(rows * factor, bytes * factor);
    }
}
