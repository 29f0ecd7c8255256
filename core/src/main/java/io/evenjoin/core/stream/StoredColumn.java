package io.evenjoin.core.stream;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * One column of a {@link TableChunk}, in arrays of exactly its size. Its numbers, or its dictionary ids, take only as
 * many bytes each as their range needs.
 *
 * @param numbers each less the {@code base}, in {@code width} bytes
 * @param offsets null if all texts have the {@code fixedLength}
 * @param nulls null if no row is
 */
record StoredColumn(
        byte[] numbers, int width, long mask, long base, int[] offsets, int fixedLength, byte[] text, boolean[] nulls) {
    private static final byte[] NO_BYTES = new byte[BytesColumn.SLACK_BYTES];
    private static final BytesColumn NO_TEXT = new BytesColumn(null, NO_BYTES, null, 0);

    /** @param column as a builder has made it, so that its text starts at zero */
    static StoredColumn of(Column column, int rows, long[] scratch) {
        boolean[] nulls = hasNulls(column.nulls(), rows) ? Arrays.copyOf(column.nulls(), rows) : null;
        if (column instanceof LongColumn longs) {
            return of(longs.values(), rows, NO_TEXT, nulls);
        }
        if (column instanceof DictionaryColumn encoded) {
            widen(encoded.ids(), rows, scratch);
            return of(scratch, rows, trimmed(encoded.others(), rows), nulls);
        }
        return of(scratch, 0, trimmed((BytesColumn) column, rows), nulls);
    }

    long number(int row) {
        return base + (Words.get(numbers, row * width) & mask);
    }

    int start(int row) {
        return offsets == null ? row * fixedLength : offsets[row];
    }

    long heldBytes() {
        return (long) numbers.length
                + text.length
                + (offsets == null ? 0L : (long) Integer.BYTES * offsets.length)
                + (nulls == null ? 0 : nulls.length);
    }

    long checksum() {
        CRC32C crc = new CRC32C();
        crc.update(numbers);
        crc.update(text);
        long lengths = Key.mix((long) Arrays.hashCode(offsets) << Integer.SIZE ^ Arrays.hashCode(nulls));
        return Key.mix(Key.mix(base + lengths) + crc.getValue());
    }

    private static StoredColumn of(long[] values, int count, BytesColumn text, boolean[] nulls) {
        long least = count == 0 ? 0 : values[0];
        long greatest = least;
        for (int row = 0; row < count; row++) {
            least = Math.min(least, values[row]);
            greatest = Math.max(greatest, values[row]);
        }
        int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
        byte[] numbers = width == 0 ? NO_BYTES : pack(values, count, least, width);
        return new StoredColumn(
                numbers, width, Words.mask(width), least, text.offsets(), text.fixedLength(), text.bytes(), nulls);
    }

    private static byte[] pack(long[] values, int count, long base, int width) {
        byte[] packed = new byte[count * width + Long.BYTES];
        for (int row = 0; row < count; row++) {
            Words.put(packed, row * width, values[row] - base);
        }
        return packed;
    }

    private static void widen(int[] ids, int rows, long[] wide) {
        for (int row = 0; row < rows; row++) {
            wide[row] = ids[row];
        }
    }

    private static BytesColumn trimmed(BytesColumn values, int rows) {
        int length = values.offsets()[rows];
        if (length == 0) {
            return NO_TEXT;
        }
        byte[] bytes = Arrays.copyOf(values.bytes(), length + BytesColumn.SLACK_BYTES);
        Arrays.fill(bytes, length, bytes.length, (byte) 0);
        boolean varies = values.fixedLength() == BytesColumn.VARIABLE;
        return new BytesColumn(
                varies ? Arrays.copyOf(values.offsets(), rows + 1) : null, bytes, null, values.fixedLength());
    }

    private static boolean hasNulls(boolean[] nulls, int rows) {
        for (int row = 0; nulls != null && row < rows; row++) {
            if (nulls[row]) {
                return true;
            }
        }
        return false;
    }
}
