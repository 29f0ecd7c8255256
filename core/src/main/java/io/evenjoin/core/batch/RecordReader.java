package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import java.util.Arrays;

/** Reads the records of one {@link SerializedRows} after another, and allocates nothing to do so. */
public final class RecordReader {
    private final RowFormat format = new RowFormat();
    private byte[] bytes;
    private int rows;
    private int textAt;
    private int textBytes;
    private long[] values = {};
    private long[] textLengths = {};

    /** Moves on to these rows. That changes all that the reader has returned so far. */
    public RecordReader open(SerializedRows serialized) {
        bytes = serialized.bytes();
        long counts = Words.get(bytes, serialized.from());
        rows = (int) counts;
        textBytes = (int) (counts >>> Integer.SIZE);
        textAt = format.read(bytes, serialized.from() + SerializedRows.COUNTS_BYTES);
        if (values.length < rows) {
            values = new long[rows + rows / 8];
        }
        return this;
    }

    public int rows() {
        return rows;
    }

    public RowFormat format() {
        return format;
    }

    /** Where the rows end in their array. */
    public int end() {
        return recordAt(rows);
    }

    byte[] bytes() {
        return bytes;
    }

    /** Where a row's record begins in {@link #bytes}. */
    int recordAt(int row) {
        return textAt + textBytes + row * format.recordBytes();
    }

    /** Where the first row's text begins. */
    int textAt() {
        return textAt;
    }

    public int textBytes() {
        return textBytes;
    }

    /** Reads a field of rows {@code [from, from + count)} into the start of an array. */
    void read(BitField field, int from, int count, long[] target) {
        field.unpack(bytes, recordAt(from), format.recordBytes(), count, target);
    }

    /** Returns a field of all rows, in an array that is valid until anything else is read. */
    long[] read(BitField field) {
        read(field, 0, rows, values);
        return values;
    }

    /** Returns the length of each row's text. */
    long[] textLengths() {
        if (textLengths.length < rows) {
            textLengths = new long[values.length];
        }
        if (format.textLength().bits() > 0) {
            read(format.textLength(), 0, rows, textLengths);
            return textLengths;
        }
        Arrays.fill(textLengths, 0, rows, 0);
        for (int index = 0; index < format.columns(); index++) {
            Fields column = format.column(index);
            if (column.hasText() && column.hasIds()) {
                addLengthsOfCodes(read(column.values), rows, textLengths);
            } else if (column.hasText()) {
                add(read(column.values), rows, textLengths);
            }
        }
        return textLengths;
    }

    private static void add(long[] lengths, int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            sums[i] += lengths[i];
        }
    }

    private static void addLengthsOfCodes(long[] codes, int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            sums[i] += ~codes[i] & -(codes[i] >>> (Long.SIZE - 1));
        }
    }
}
