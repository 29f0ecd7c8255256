package io.evenjoin.core.batch;

/**
 * Values of any length; row {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}. Strings and binaries are
 * themselves, and a decimal of over 18 digits is its unscaled value in the fewest big-endian two's-complement bytes.
 * Any other type, nested ones included, is opaque to all but the code that made the batch.
 */
public record BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls) implements Column {
    /** Spare bytes after the last value, so that short values can be copied and hashed in whole words. */
    public static final int SLACK_BYTES = 32;

    public int length(int row) {
        return offsets[row + 1] - offsets[row];
    }
}
