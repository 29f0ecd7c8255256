package io.evenjoin.core.size;

import java.io.Serializable;

/** Some rows of a result, and the bytes that they take in its files. */
public record StoredSize(double rows, double bytes) implements Serializable {
    public static final StoredSize NONE = new StoredSize(0, 0);

    public double bytesPerRow() {
        return rows == 0 ? 0 : bytes / rows;
    }

    StoredSize plus(StoredSize other) {
        return new StoredSize(rows + other.rows, bytes + other.bytes);
    }

    StoredSize times(double factor) {
        return new StoredSize(rows * factor, bytes * factor);
    }
}
