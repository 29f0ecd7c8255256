package io.evenjoin.core.batch;

import java.nio.ByteBuffer;

/**
 * Rows in a {@link RowFormat}, at {@code bytes[from .. from + length)}. The array has {@link BytesColumn#SLACK_BYTES}
 * after them.
 */
public record SerializedRows(byte[] bytes, int from, int length) {
    /**
     * What precedes the rows.
     *
     * @param heaps where each column's heap begins in the array, and lastly where the records do
     */
    public record Header(byte[] bytes, int rows, RowFormat format, int[] heaps) {
        int records() {
            return heaps[heaps.length - 1];
        }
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
        return of(array);
    }

    public Header header() {
        ByteBuffer input = ByteBuffer.wrap(bytes, from, length);
        int rows = input.getInt();
        RowFormat format = RowFormat.read(input);
        int[] heaps = new int[format.columns().size() + 1];
        for (int column = 0; column < format.columns().size(); column++) {
            heaps[column + 1] = heaps[column] + (format.columns().get(column).hasHeap() ? input.getInt() : 0);
        }
        for (int column = 0; column < heaps.length; column++) {
            heaps[column] += input.position();
        }
        return new Header(bytes, rows, format, heaps);
    }
}
