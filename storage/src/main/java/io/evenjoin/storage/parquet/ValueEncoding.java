package io.evenjoin.storage.parquet;

import org.apache.parquet.format.Encoding;

/** The ways in which the writer encodes a page's values. */
enum ValueEncoding {
    PLAIN(Encoding.PLAIN),

    /** Ids in the chunk's dictionary, as runs or bit-packed. */
    DICTIONARY(Encoding.RLE_DICTIONARY),

    /** The same in whole bytes, so that rows which repeat give bytes which repeat, and zstd finds them. */
    DICTIONARY_IN_WHOLE_BYTES(Encoding.RLE_DICTIONARY),

    /** Booleans, as runs or bit-packed. Parquet has no dictionary for them. */
    BOOLEAN_RUNS(Encoding.RLE),

    /** Integers as bit-packed differences, which takes a random number one bit more than its range needs. */
    DELTA(Encoding.DELTA_BINARY_PACKED),

    /** The same in whole bytes, for the same reason as ids. */
    DELTA_IN_WHOLE_BYTES(Encoding.DELTA_BINARY_PACKED),

    /** All the lengths and then all the contents, so that no length interrupts what zstd reads. */
    DELTA_LENGTHS(Encoding.DELTA_LENGTH_BYTE_ARRAY),

    /** The same, without what a value has in common with the one before. */
    DELTA_STRINGS(Encoding.DELTA_BYTE_ARRAY);

    private final Encoding inParquet;

    ValueEncoding(Encoding inParquet) {
        this.inParquet = inParquet;
    }

    Encoding inParquet() {
        return inParquet;
    }

    /** False for the variants in whole bytes, which other writers do not have. */
    boolean isUsual() {
        return this != DICTIONARY_IN_WHOLE_BYTES && this != DELTA_IN_WHOLE_BYTES;
    }

    boolean isDictionary() {
        return inParquet == Encoding.RLE_DICTIONARY;
    }

    /** Whether the repeats of a value take no further bytes, and those of a span are copies of its encoded bytes. */
    boolean hasRuns() {
        return isDictionary() || this == BOOLEAN_RUNS;
    }
}
