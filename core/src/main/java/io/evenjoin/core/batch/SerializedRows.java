package io.evenjoin.core.batch;

import java.util.List;

/**
 * Rows in a {@link RowFormat}, at {@code bytes[from .. from + length)}. The array has {@link BytesColumn#SLACK_BYTES}
 * after them.
 *
 * @param textLength how many of the first bytes are the header and the text, for whoever compresses them. It is zero
 *     if there is no text, or if that is not known.
 */
public record SerializedRows(byte[] bytes, int from, int length, int textLength) {
    /** The size of the two numbers that precede the format: those of the rows, and of their bytes of text. */
    static final int COUNTS_BYTES = 2 * Integer.BYTES;

    public SerializedRows(byte[] bytes, int from, int length) {
        this(bytes, from, length, 0);
    }

    /** Wraps an array that has only serialised rows and their slack, as {@link #alone} makes it. */
    public static SerializedRows of(byte[] array) {
        return new SerializedRows(array, 0, array.length - BytesColumn.SLACK_BYTES);
    }

    /** Returns the rows in an array of their own, which is never used again and keeps no other rows in memory. */
    public SerializedRows alone() {
        if (bytes.length == length + BytesColumn.SLACK_BYTES) {
            return this;
        }
        byte[] array = new byte[length + BytesColumn.SLACK_BYTES];
        System.arraycopy(bytes, from, array, 0, length);
        return new SerializedRows(array, 0, length, textLength);
    }

    /** Returns the patterns of the {@link HexPacker} that packed the rows. */
    public List<HexPattern> patterns() {
        return RowFormat.readPatterns(bytes, from + COUNTS_BYTES);
    }

    /** Writes what precedes the text, and returns where that begins. */
    static int writeHeader(int rows, int textBytes, byte[] format, byte[] target, int at) {
        Words.put(target, at, (long) textBytes << Integer.SIZE | rows);
        System.arraycopy(format, 0, target, at + COUNTS_BYTES, format.length);
        return at + COUNTS_BYTES + format.length;
    }
}
