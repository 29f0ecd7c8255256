package io.evenjoin.core.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The layout of some {@link SerializedRows}. Each row is a record of one fixed size, with all its integers bit-packed
 * side by side, so that moving a row to its partition takes a word or two and not a write for each column. The content
 * of each column of bytes is in a heap of its own.
 *
 * <pre>
 *   rows:4  format  heap lengths:4 ...  | heap of device | heap of site | record | record | ...
 *                                                                      /          \
 *                                       | id:18 | time:27 | device's length:0 | site's id:15 length:5 null:1 |
 * </pre>
 *
 * The widths follow from the rows themselves, so no value can be too wide, and equal rows give equal bytes. The last
 * columns may be the numbers that a {@link HexPacker} has made.
 */
public final class RowFormat {
    private static final int BYTES = 1;
    private static final int IDS = 2;
    private static final int NULLS = 4;
    private static final int HEX = 8;

    /** A flag in the byte that has a field's width. It says that a step and a number of decimal places follow. */
    private static final int SCALED = 0x80;

    private static final int MAX_FIELD_BYTES = 2 + 2 * Long.BYTES;

    private final List<Fields> columns;
    private final List<HexPattern> patterns;
    private final int recordBytes;

    /**
     * One column's fields.
     *
     * @param values its numbers, or the lengths of its bytes
     * @param ids null unless it is a {@link DictionaryColumn}
     * @param nulls null if it has none
     */
    record Fields(boolean hasHeap, BitField values, BitField ids, BitField nulls) {
        static Fields of(boolean hasHeap, BitField values, BitField ids, boolean hasNulls) {
            int end = (ids == null ? values : ids).endBit();
            return new Fields(hasHeap, values, ids, hasNulls ? BitField.at(end, 0, 1, 1, BitField.INTEGERS) : null);
        }

        int endBit() {
            return (nulls != null ? nulls : ids != null ? ids : values).endBit();
        }
    }

    private RowFormat(List<Fields> columns, List<HexPattern> patterns) {
        this.patterns = patterns;
        this.columns = columns;
        recordBytes = (endBit(columns) + Byte.SIZE - 1) / Byte.SIZE;
    }

    List<Fields> columns() {
        return columns;
    }

    /** The patterns of the {@link HexPacker} that packed the rows. */
    public List<HexPattern> patterns() {
        return patterns;
    }

    /** Returns a bound on the size of a row as a batch, without the values of its dictionary ids. */
    public long maxRowBytes() {
        long bytes = 0;
        for (Fields column : columns) {
            bytes += Long.BYTES + (column.hasHeap ? column.values.greatest() : 0);
        }
        return bytes;
    }

    int recordBytes() {
        return recordBytes;
    }

    /** Returns the format as it is serialised. */
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES
                + columns.size() * (1 + 2 * MAX_FIELD_BYTES)
                + patterns.size() * HexPattern.MAX_WRITTEN_BYTES);
        bytes.putInt(columns.size());
        for (int index = 0, pattern = 0; index < columns.size(); index++) {
            Fields column = columns.get(index);
            boolean isHex = pattern < patterns.size() && patterns.get(pattern).column() == index;
            bytes.put((byte) ((column.hasHeap ? BYTES : 0)
                    | (isHex ? HEX : 0)
                    | (column.ids == null ? 0 : IDS)
                    | (column.nulls == null ? 0 : NULLS)));
            write(column.values, bytes);
            if (column.ids != null) {
                write(column.ids, bytes);
            }
            if (isHex) {
                patterns.get(pattern++).write(bytes);
            }
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    static RowFormat read(ByteBuffer bytes) {
        int count = bytes.getInt();
        List<Fields> columns = new ArrayList<>(count);
        List<HexPattern> patterns = new ArrayList<>();
        while (columns.size() < count) {
            int flags = bytes.get();
            BitField values = read(bytes, endBit(columns));
            BitField ids = (flags & IDS) == 0 ? null : read(bytes, values.endBit());
            if ((flags & HEX) != 0) {
                patterns.add(HexPattern.read(columns.size(), bytes));
            }
            columns.add(Fields.of((flags & BYTES) != 0, values, ids, (flags & NULLS) != 0));
        }
        return new RowFormat(columns, patterns);
    }

    private static void write(BitField field, ByteBuffer bytes) {
        boolean isScaled = field.step() != 1 || field.places() != BitField.INTEGERS;
        bytes.put((byte) (field.bits() | (isScaled ? SCALED : 0))).putLong(field.least());
        if (isScaled) {
            bytes.putLong(field.step()).put((byte) field.places());
        }
    }

    private static BitField read(ByteBuffer bytes, int bit) {
        int bits = Byte.toUnsignedInt(bytes.get());
        long least = bytes.getLong();
        return (bits & SCALED) == 0
                ? BitField.at(bit, least, 1, bits, BitField.INTEGERS)
                : BitField.at(bit, least, bytes.getLong(), bits & ~SCALED, bytes.get());
    }

    private static int endBit(List<Fields> columns) {
        return columns.isEmpty() ? 0 : columns.get(columns.size() - 1).endBit();
    }

    /** Finds the narrowest format for all the rows that it is shown. Their columns must be of the same classes. */
    public static final class Builder {
        private final List<Ranges> columns = new ArrayList<>();
        private final List<HexPattern> patterns;

        private static final class Ranges {
            final BitField.Range values = new BitField.Range();
            boolean hasHeap;
            BitField.Range ids;
            boolean hasNulls;

            BitField.Range ids() {
                ids = ids == null ? new BitField.Range() : ids;
                return ids;
            }
        }

        public Builder() {
            this(List.of());
        }

        Builder(List<HexPattern> patterns) {
            this.patterns = patterns;
        }

        public Builder add(Batch batch) {
            for (int index = 0; index < batch.columns().size(); index++) {
                Column column = batch.column(index);
                Ranges ranges = ranges(index);
                ranges.hasNulls = ranges.hasNulls || hasAny(column.nulls(), batch.rows());
                if (column instanceof LongColumn numbers) {
                    ranges.values.add(numbers.values(), numbers.nulls(), batch.rows());
                    continue;
                }
                if (column instanceof DictionaryColumn encoded) {
                    ranges.ids().add(Dictionary.ABSENT, encoded.dictionary().size() - 1L);
                }
                ranges.hasHeap = true;
                addLengths(DictionaryColumn.plainPart(column), batch.rows(), ranges.values);
            }
            return this;
        }

        /** Adds all that another format can hold. Its columns must be packed alike. */
        public Builder add(RowFormat added) {
            for (int index = 0; index < added.columns.size(); index++) {
                Fields column = added.columns.get(index);
                Ranges ranges = ranges(index);
                ranges.hasHeap = column.hasHeap;
                ranges.hasNulls |= column.nulls != null;
                ranges.values.add(column.values);
                if (column.ids != null) {
                    ranges.ids().add(column.ids);
                }
            }
            return this;
        }

        /** Adds a last column without nulls, which keeps only the lowest {@code bits} bits of its numbers. */
        public Builder addLowBits(int bits) {
            ranges(columns.size()).values.add(0, (1L << bits) - 1);
            return this;
        }

        public RowFormat build() {
            List<Fields> fields = new ArrayList<>();
            for (Ranges column : columns) {
                BitField values = column.values.at(endBit(fields));
                BitField ids = column.ids == null ? null : column.ids.at(values.endBit());
                fields.add(Fields.of(column.hasHeap, values, ids, column.hasNulls));
            }
            return new RowFormat(fields, patterns);
        }

        private Ranges ranges(int index) {
            if (index == columns.size()) {
                columns.add(new Ranges());
            }
            return columns.get(index);
        }

        private static void addLengths(BytesColumn column, int rows, BitField.Range range) {
            if (column.fixedLength() != BytesColumn.VARIABLE) {
                range.add(column.fixedLength(), column.fixedLength());
                return;
            }
            int[] offsets = column.offsets();
            int least = Integer.MAX_VALUE;
            int greatest = 0;
            for (int row = 0; row < rows; row++) {
                int length = offsets[row + 1] - offsets[row];
                least = Math.min(least, length);
                greatest = Math.max(greatest, length);
            }
            range.add(Math.min(least, greatest), greatest);
        }

        private static boolean hasAny(boolean[] flags, int count) {
            for (int i = 0; flags != null && i < count; i++) {
                if (flags[i]) {
                    return true;
                }
            }
            return false;
        }
    }
}
