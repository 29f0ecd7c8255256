package io.evenjoin.core.stream;

/**
 * About how many bytes one of a side's rows takes in a result.
 *
 * @param scattered among rows from all over its table, as after a shuffle or beside the rows that have looked it up
 * @param savedByOrder how many fewer it takes among its neighbours in the input, which may share its values
 */
public record StoredWidth(double scattered, double savedByOrder) {
    public static final StoredWidth NONE = new StoredWidth(0, 0);

    /** Values that do not repeat are usually stored in this part of their size in memory. */
    static final double COMPRESSED = 0.5;

    /** For rows that have so many bytes in memory, and of which nothing else is known. */
    static StoredWidth assumed(double rowBytes) {
        return new StoredWidth(COMPRESSED * rowBytes, 0);
    }

    public StoredWidth plus(StoredWidth other) {
        return new StoredWidth(scattered + other.scattered, savedByOrder + other.savedByOrder);
    }

    public StoredWidth times(double factor) {
        return new StoredWidth(factor * scattered, factor * savedByOrder);
    }
}
