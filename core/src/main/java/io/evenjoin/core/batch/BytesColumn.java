package io.evenjoin.core.batch;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Values of any length; row {@code i} is {@code bytes[offsets[i] .. offsets[i + 1])}, and the first need not begin at
 * zero. Strings and binaries are
 * themselves, and a decimal of over 18 digits is its unscaled value in the fewest big-endian two's-complement bytes.
 * A time in nanoseconds has its {@link NanoBytes}. Any other type, nested ones included, is opaque to all but the code that made the batch.
 *
 * @param fixedLength the length of every value, a null's included, or {@link #VARIABLE} if they may differ. Ids and
 *     codes usually have one length, and then need neither their offsets nor a branch.
 */
public record BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls, int fixedLength) implements Column {
    /** Spare bytes after the last value, so that short values can be copied and hashed in whole words. */
    public static final int SLACK_BYTES = 32;

    public static final int VARIABLE = -1;

    public BytesColumn(int[] offsets, byte[] bytes, boolean[] nulls) {
        this(offsets, bytes, nulls, VARIABLE);
    }

    public int length(int row) {
        return offsets[row + 1] - offsets[row];
    }

    @Override
    public long sizeBytes(int from, int to) {
        return (long) (to - from) * Integer.BYTES + offsets[to] - offsets[from];
    }

    @Override
    public long sizeBytes(int[] positions, int from, int to) {
        return (long) (to - from) * Integer.BYTES + valueBytes(positions, from, to);
    }

    @Override
    public long maxValueBytes(int rows) {
        int length = Math.max(0, fixedLength);
        for (int row = 0; row < rows && fixedLength == VARIABLE; row++) {
            length = Math.max(length, offsets[row + 1] - offsets[row]);
        }
        return (long) Integer.BYTES + length;
    }

    /** The total length of the values at {@code positions[from .. to)}. */
    public long valueBytes(int[] positions, int from, int to) {
        if (fixedLength != VARIABLE) {
            return (long) fixedLength * (to - from);
        }
        long length = 0;
        for (int i = from; i < to; i++) {
            length += length(positions[i]);
        }
        return length;
    }

    /** Adds each row's length to its sum, unless the length is fixed. */
    void addVariableLengths(int rows, long[] sums) {
        if (fixedLength == VARIABLE) {
            for (int row = 0; row < rows; row++) {
                sums[row] += length(row);
            }
        }
    }

    /** Fills in the offsets of {@code rows} values of one length, after {@code offsets[row]}. */
    public static void countUp(int[] offsets, int row, int rows, int length) {
        int at = offsets[row];
        if (length == 0) {
            Arrays.fill(offsets, row, row + rows + 1, at);
            return;
        }
        for (int next = row + 1; next < row + rows + 1; next++) {
            at += length;
            offsets[next] = at;
        }
    }

    /** Builds a {@link BytesColumn}. It replaces the ids of a {@link DictionaryColumn} by their values. */
    public static final class Builder extends Column.Builder {
        /**
         * Caps the growth that is guessed from the rows so far, so that one long value early on does not reserve
         * gigabytes.
         */
        private static final long MAX_GUESS_BYTES = 16 << 20;

        private int[] offsets;
        private int fixedLength;
        private byte[] bytes = new byte[SLACK_BYTES];

        Builder(int capacity) {
            super(capacity);
            offsets = new int[capacity + 1];
        }

        @Override
        public BytesColumn build() {
            return new BytesColumn(offsets, bytes, nullsOrNone(), fixedLength);
        }

        /** Appends a value, and returns where in {@link #bytes()} the caller must put it. */
        public int appendValue(int length) {
            reserve(1);
            reserveBytes(length, 1);
            noteLength(length, 1);
            int at = offsets[rows++];
            offsets[rows] = at + length;
            return at;
        }

        /** Appends {@code count} empty values. */
        public void appendEmpty(int count) {
            reserve(count);
            noteLength(0, count);
            BytesColumn.countUp(offsets, rows, count, 0);
            rows += count;
        }

        @Override
        void reserveExactly(long valueBytes) {
            long needed = offsets[rows] + valueBytes + SLACK_BYTES;
            if (needed > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.toIntExact(needed));
            }
        }

        public byte[] bytes() {
            return bytes;
        }

        @Override
        public void appendNull() {
            appendValue(0);
            writableNulls()[rows - 1] = true;
        }

        @Override
        void append(Column source, int count) {
            if (source instanceof DictionaryColumn encoded) {
                decode(encoded, row -> row, 0, count);
                return;
            }
            BytesColumn column = (BytesColumn) source;
            int[] from = column.offsets();
            int length = from[count] - from[0];
            reserve(count);
            reserveBytes(length, count);
            appendNulls(source, count);
            noteLength(column.fixedLength(), count);
            System.arraycopy(column.bytes(), from[0], bytes, offsets[rows], length);
            if (length == 0) {
                BytesColumn.countUp(offsets, rows, count, 0);
            } else {
                int shift = offsets[rows] - from[0];
                System.arraycopy(from, 1, offsets, rows + 1, count);
                addTo(offsets, rows + 1, rows + 1 + count, shift);
            }
            rows += count;
        }

        @Override
        void gather(Column source, int[] positions, int from, int to) {
            if (source instanceof DictionaryColumn encoded) {
                decode(encoded, i -> positions[i], from, to);
                return;
            }
            BytesColumn column = (BytesColumn) source;
            reserve(to - from);
            gatherNulls(source, positions, from, to);
            noteLength(column.fixedLength(), to - from);
            if (column.fixedLength() != VARIABLE) {
                gatherFixed(column, positions, from, to);
                return;
            }
            int end = offsets[rows];
            for (int i = from, row = rows; i < to; i++) {
                end = Math.addExact(end, column.length(positions[i]));
                offsets[++row] = end;
            }
            reserveBytes(end - offsets[rows], to - from);
            for (int i = from, row = rows; i < to; i++, row++) {
                int start = offsets[row];
                Words.copyWithSlack(
                        column.bytes(), column.offsets()[positions[i]], bytes, start, offsets[row + 1] - start);
            }
            rows += to - from;
        }

        private static void addTo(int[] values, int from, int to, int added) {
            for (int i = from; i < to; i++) {
                values[i] += added;
            }
        }

        private void gatherFixed(BytesColumn source, int[] positions, int from, int to) {
            int length = source.fixedLength();
            reserveBytes(Math.multiplyExact(length, to - from), to - from);
            BytesColumn.countUp(offsets, rows, to - from, length);
            int first = source.offsets()[0];
            for (int i = from, at = offsets[rows]; i < to && length > 0; i++, at += length) {
                Words.copy(source.bytes(), first + positions[i] * length, bytes, at, length);
            }
            rows += to - from;
        }

        /**
         * Updates the fixed length. Called before {@code count} values of this length, or of
         * {@link BytesColumn#VARIABLE} lengths, are added.
         */
        private void noteLength(int length, int count) {
            if (count > 0) {
                fixedLength = rows == 0 || length == fixedLength ? length : VARIABLE;
            }
        }

        private void decode(DictionaryColumn source, IntUnaryOperator rowAt, int from, int to) {
            BytesColumn entries = source.dictionary().entries();
            for (int i = from; i < to; i++) {
                int row = rowAt.applyAsInt(i);
                int id = source.ids()[row];
                if (id != Dictionary.ABSENT) {
                    appendValue(entries, id);
                } else if (source.isNull(row)) {
                    appendNull();
                } else {
                    appendValue(source.others(), row);
                }
            }
        }

        void appendValue(BytesColumn source, int row) {
            int at = appendValue(source.length(row));
            Words.copy(source.bytes(), source.offsets()[row], bytes, at, source.length(row));
        }

        @Override
        long sizeBytes() {
            return (long) rows * Integer.BYTES + offsets[rows];
        }

        @Override
        void resize() {
            offsets = Arrays.copyOf(offsets, capacity + 1);
        }

        private void reserveBytes(int length, int newRows) {
            long needed = (long) offsets[rows] + length + SLACK_BYTES;
            if (needed > bytes.length) {
                long whenFull = (long) (1.1 * (needed - SLACK_BYTES) * capacity / Math.max(1, rows + newRows));
                long roomy = Math.max(needed + needed / 4, Math.min(whenFull, MAX_GUESS_BYTES) + SLACK_BYTES);
                bytes = Arrays.copyOf(bytes, Math.toIntExact(Math.max(needed, Math.min(roomy, Integer.MAX_VALUE - 8))));
            }
        }
    }
}
