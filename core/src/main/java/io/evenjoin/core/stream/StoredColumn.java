package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One column of a {@link TableChunk}. Its numbers or dictionary ids, in as many bytes as their range needs, and its null
 * flags are fields of the chunk's records. So a row that is found at random costs one cache miss for all of them.
 *
 * @param records shared by the chunk's columns, with {@code stride} bytes for each row
 * @param numberAt where in a record the number is, less the {@code base}
 * @param nullAt where the byte is that says whether it is null
 * @param nullMask zero if no row is null, and then there is no such byte
 * @param offsets null if all texts have the {@code fixedLength}
 */
record StoredColumn(
        byte[] records,
        int stride,
        int numberAt,
        long mask,
        long base,
        int nullAt,
        int nullMask,
        int[] offsets,
        int fixedLength,
        byte[] text) {
    /** So many records stay in the first-level cache while one field after another is copied. */
    static final int STEP_ROWS = 256;

    private static final BytesColumn NO_TEXT = new BytesColumn(null, new byte[BytesColumn.SLACK_BYTES], null, 0);

    /** What one column needs of a record. */
    private record Fields(long base, int width, boolean hasNulls) {
        static Fields of(Column column, int rows, long[] scratch) {
            long[] values = numbersOf(column, 0, rows, scratch);
            long least = values == null ? 0 : values[0];
            long greatest = least;
            for (int row = 0; values != null && row < rows; row++) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
            int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
            return new Fields(least, width, any(column.nulls(), rows));
        }

        int bytes() {
            return width + (hasNulls ? 1 : 0);
        }
    }

    /** @param batch as a builder has made it, so that its texts start at zero. It has a row or more. */
    static StoredColumn[] of(Batch batch, long[] scratch) {
        int rows = batch.rows();
        List<Fields> fields = batch.columns().stream()
                .map(column -> Fields.of(column, rows, scratch))
                .toList();
        int stride = fields.stream().mapToInt(Fields::bytes).sum();
        byte[] records = new byte[Math.toIntExact((long) rows * stride + Long.BYTES)];
        StoredColumn[] stored = new StoredColumn[fields.size()];
        for (int index = 0, at = 0;
                index < stored.length;
                at += fields.get(index++).bytes()) {
            Fields own = fields.get(index);
            BytesColumn text = textOf(batch.column(index), rows);
            stored[index] = new StoredColumn(
                    records,
                    stride,
                    at,
                    Words.mask(own.width()),
                    own.base(),
                    at + own.width(),
                    own.hasNulls() ? 1 : 0,
                    text.offsets(),
                    text.fixedLength(),
                    text.bytes());
        }
        for (int from = 0; from < rows; from += STEP_ROWS) {
            for (int index = 0; index < stored.length; index++) {
                stored[index].pack(batch.column(index), from, Math.min(rows, from + STEP_ROWS), scratch);
            }
        }
        return stored;
    }

    long number(int row) {
        return base + (Words.get(records, row * stride + numberAt) & mask);
    }

    /** Returns one for a null, and otherwise zero. */
    int nullBit(int row) {
        return records[row * stride + nullAt] & nullMask;
    }

    /** Reads both ends of a row's record, which brings a short one into the cache. The result means nothing. */
    int prefetch(int row) {
        return records[row * stride] + records[row * stride + stride];
    }

    /** Copies the numbers of the rows at {@code rows[0 .. count)} to {@code numbers[at ..)}. */
    void gatherNumbers(int[] rows, int count, long[] numbers, int at) {
        for (int i = 0; i < count; i++) {
            numbers[at + i] = number(rows[i]);
        }
    }

    void gatherIds(int[] rows, int count, int[] ids, int at) {
        for (int i = 0; i < count; i++) {
            ids[at + i] = (int) number(rows[i]);
        }
    }

    /** Returns whether any of the rows is null. */
    boolean gatherNulls(int[] rows, int count, boolean[] nulls, int at) {
        int any = 0;
        for (int i = 0; i < count; i++) {
            int bit = nullBit(rows[i]);
            Words.putBit(nulls, at + i, bit);
            any |= bit;
        }
        return any != 0;
    }

    int start(int row) {
        return offsets == null ? row * fixedLength : offsets[row];
    }

    /** Its memory apart from the records. */
    long textBytes() {
        return text.length + (offsets == null ? 0L : (long) Integer.BYTES * offsets.length);
    }

    /** Likewise leaves out the records' bytes. */
    long checksum() {
        long layout = Key.mix(base + Key.mix(mask + nullMask));
        return Key.mix(Key.mix(layout + Arrays.hashCode(offsets)) + crcOf(text));
    }

    static long crcOf(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }

    private void pack(Column column, int from, int to, long[] scratch) {
        if (mask != 0) {
            packNumbers(numbersOf(column, from, to, scratch), from, to);
        }
        if (nullMask != 0) {
            packNulls(column.nulls(), from, to);
        }
    }

    private void packNumbers(long[] values, int from, int to) {
        for (int row = from, at = from * stride + numberAt; row < to; row++, at += stride) {
            Words.put(records, at, Words.get(records, at) | (values[row] - base));
        }
    }

    private void packNulls(boolean[] nulls, int from, int to) {
        for (int row = from; row < to; row++) {
            records[row * stride + nullAt] = (byte) Words.getBit(nulls, row);
        }
    }

    /** Returns an array that has these rows' numbers or ids in their places, or null if the column has only text. */
    private static long[] numbersOf(Column column, int from, int to, long[] scratch) {
        if (column instanceof DictionaryColumn encoded) {
            for (int row = from; row < to; row++) {
                scratch[row] = encoded.ids()[row];
            }
            return scratch;
        }
        return column instanceof LongColumn longs ? longs.values() : null;
    }

    private static BytesColumn textOf(Column column, int rows) {
        Column plain = column instanceof DictionaryColumn encoded ? encoded.others() : column;
        if (!(plain instanceof BytesColumn values) || values.offsets()[rows] == 0) {
            return NO_TEXT;
        }
        int length = values.offsets()[rows];
        byte[] bytes = Arrays.copyOf(values.bytes(), length + BytesColumn.SLACK_BYTES);
        Arrays.fill(bytes, length, bytes.length, (byte) 0);
        boolean varies = values.fixedLength() == BytesColumn.VARIABLE;
        return new BytesColumn(
                varies ? Arrays.copyOf(values.offsets(), rows + 1) : null, bytes, null, values.fixedLength());
    }

    private static boolean any(boolean[] nulls, int rows) {
        for (int row = 0; nulls != null && row < rows; row++) {
            if (nulls[row]) {
                return true;
            }
        }
        return false;
    }
}
