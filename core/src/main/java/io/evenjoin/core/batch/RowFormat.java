package io.evenjoin.core.batch;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The layout of some {@link SerializedRows}. Each row is a <i>record</i> of one fixed size, with all its integers
 * bit-packed side by side, and its <i>text</i>: the values of all its columns of bytes, one after another. So moving a
 * row takes two copies, however many columns it has.
 *
 * <pre>
 *   rows:4  text bytes:4  format | text of a row | text of a row | ... | record | record | ...
 *                                                                     /          \
 *                         | id:18 | time:27 | url's length:7 | site's code:15 null:1 | length of the text:9 |
 * </pre>
 *
 * A {@link DictionaryColumn} has a <i>code</i>: the id, or for a value without one, -1 less its length. The widths
 * follow from the rows themselves, so no value can be too wide, and equal rows give equal bytes. The last columns may
 * be the numbers that a {@link HexPacker} has made.
 */
public final class RowFormat {
    private static final int BYTES = 1;
    private static final int IDS = 2;
    private static final int NULLS = 4;
    private static final int TEXT = 8;

    /** A serialised number follows a byte that has its length in the high half, and a tag in these bits. */
    private static final int TAG_BITS = 4;

    private static final int TAG_MASK = (1 << TAG_BITS) - 1;

    /** A flag in the byte that has a field's width. It says that a step and a number of decimal places follow. */
    private static final int SCALED = 0x80;

    private static final int MAX_COLUMN_BYTES = 3 + 2 * Long.BYTES;

    /** With more columns of varying lengths than this, a record has their sum too. */
    private static final int MAX_SUMMED_LENGTHS = 2;

    private final BitField textLength = new BitField();
    private Fields[] columns = {};
    private List<HexPattern> patterns = List.of();

    /** The serialised form of the patterns that were last read. */
    private byte[] patternBytes = {};

    /** One column's fields. */
    static final class Fields {
        /** Its numbers, the lengths of its bytes, or its codes. */
        final BitField values = new BitField();

        /** It has no bits if no row is null. */
        final BitField nulls = new BitField();

        private int flags;

        boolean isBytes() {
            return (flags & BYTES) != 0;
        }

        boolean hasIds() {
            return (flags & IDS) != 0;
        }

        /** Whether any row may have bytes of this column in its text. */
        boolean hasText() {
            return (flags & TEXT) != 0;
        }

        int endBit() {
            return nulls.endBit();
        }

        /** Call it once the field of the values is set. */
        private void setFlags(int newFlags) {
            flags = newFlags;
            nulls.set(values.endBit(), 0, (flags & NULLS) / NULLS);
        }
    }

    RowFormat() {}

    public int columns() {
        return columns.length;
    }

    Fields column(int index) {
        return columns[index];
    }

    /** The length of a row's text. If this field has no bits, that must be summed from the columns. */
    BitField textLength() {
        return textLength;
    }

    /** The patterns of the {@link HexPacker} that packed the rows. */
    public List<HexPattern> patterns() {
        return patterns;
    }

    public int recordBytes() {
        return (textLength.endBit() + Byte.SIZE - 1) / Byte.SIZE;
    }

    /** Returns the format as it is serialised. */
    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES
                        + columns.length * MAX_COLUMN_BYTES
                        + patterns.size() * (Integer.BYTES + HexPattern.MAX_WRITTEN_BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        bytes.position(Integer.BYTES);
        patterns.forEach(pattern -> pattern.write(bytes.putInt(pattern.column())));
        bytes.putInt(0, bytes.position()).putInt(columns.length);
        for (Fields column : columns) {
            BitField field = column.values;
            boolean isScaled = field.step() != 1 || field.places() != BitField.INTEGERS;
            putNumber(column.flags, (field.least() << 1) ^ (field.least() >> (Long.SIZE - 1)), bytes);
            bytes.put((byte) (field.bits() | (isScaled ? SCALED : 0)));
            if (isScaled) {
                putNumber(field.places() - BitField.INTEGERS, field.step(), bytes);
            }
        }
        bytes.put((byte) textLength.bits());
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    /** Becomes the format that is serialised at this index, and returns where that ends. */
    int read(byte[] bytes, int from) {
        int at = from + (int) Words.get(bytes, from);
        if (!Arrays.equals(bytes, from, at, patternBytes, 0, patternBytes.length)) {
            patternBytes = Arrays.copyOfRange(bytes, from, at);
            patterns = readPatterns(bytes, from);
        }
        setColumns((int) Words.get(bytes, at));
        at += Integer.BYTES;
        int bit = 0;
        for (Fields column : columns) {
            int flags = bytes[at] & TAG_MASK;
            long zigzag = number(bytes, at);
            at += 1 + numberBytes(bytes, at);
            int bits = Byte.toUnsignedInt(bytes[at++]);
            column.values.set(bit, (zigzag >>> 1) ^ -(zigzag & 1), bits & ~SCALED);
            if ((bits & SCALED) != 0) {
                column.values.scale(number(bytes, at), (bytes[at] & TAG_MASK) + BitField.INTEGERS);
                at += 1 + numberBytes(bytes, at);
            }
            column.setFlags(flags);
            bit = column.endBit();
        }
        textLength.set(bit, 0, bytes[at]);
        return at + 1;
    }

    static List<HexPattern> readPatterns(byte[] bytes, int from) {
        ByteBuffer input = ByteBuffer.wrap(bytes, from + Integer.BYTES, (int) Words.get(bytes, from) - Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        List<HexPattern> patterns = new ArrayList<>();
        while (input.hasRemaining()) {
            patterns.add(HexPattern.read(input.getInt(), input));
        }
        return patterns;
    }

    private void setColumns(int count) {
        if (columns.length != count) {
            columns = new Fields[count];
            Arrays.setAll(columns, index -> new Fields());
        }
    }

    private static void putNumber(int tag, long unsigned, ByteBuffer bytes) {
        int length = (BitField.bitsFor(unsigned) + Byte.SIZE - 1) / Byte.SIZE;
        bytes.put((byte) (length << TAG_BITS | tag));
        bytes.putLong(bytes.position(), unsigned).position(bytes.position() + length);
    }

    private static long number(byte[] bytes, int tagAt) {
        return Words.get(bytes, tagAt + 1) & Words.mask(numberBytes(bytes, tagAt));
    }

    private static int numberBytes(byte[] bytes, int tagAt) {
        return Byte.toUnsignedInt(bytes[tagAt]) >>> TAG_BITS;
    }

    /** Finds the narrowest format for all the rows that it is shown. Their columns must be of the same classes. */
    public static final class Builder {
        private final List<Ranges> columns = new ArrayList<>();
        private final List<HexPattern> patterns;

        private static final class Ranges {
            final ValueRange values = new ValueRange();
            int flags;
            long maxLength;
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
                Ranges ranges = ranges(
                        index, column instanceof LongColumn ? 0 : column instanceof BytesColumn ? BYTES : BYTES | IDS);
                if ((ranges.flags & NULLS) == 0 && hasAny(column.nulls(), batch.rows())) {
                    ranges.flags |= NULLS;
                }
                if (column instanceof LongColumn numbers) {
                    boolean[] nulls = (ranges.flags & NULLS) == 0 ? null : numbers.nulls();
                    ranges.values.add(numbers.values(), nulls, batch.rows());
                } else if (batch.rows() > 0) {
                    addBytes(column, batch.rows(), ranges);
                }
            }
            return this;
        }

        /** Adds all that another format can hold. Its columns must be packed alike. */
        public Builder add(RowFormat added) {
            for (int index = 0; index < added.columns.length; index++) {
                Fields column = added.columns[index];
                Ranges ranges = ranges(index, column.flags & (BYTES | IDS));
                ranges.flags |= column.flags;
                ranges.values.add(column.values);
                if (column.hasText()) {
                    ranges.maxLength = Math.max(
                            ranges.maxLength,
                            column.hasIds() ? Dictionary.ABSENT - column.values.least() : column.values.greatest());
                }
            }
            return this;
        }

        /** Adds a last column without nulls, which keeps only the lowest {@code bits} bits of its numbers. */
        public Builder addLowBits(int bits) {
            ranges(columns.size(), 0).values.add(0, (1L << bits) - 1);
            return this;
        }

        public RowFormat build() {
            RowFormat format = new RowFormat();
            format.patterns = patterns;
            format.setColumns(columns.size());
            int bit = 0;
            int varyingLengths = 0;
            long maxTextBytes = 0;
            for (int index = 0; index < columns.size(); index++) {
                Ranges ranges = columns.get(index);
                Fields column = format.columns[index];
                ranges.values.fit(column.values, bit);
                column.setFlags(ranges.flags);
                bit = column.endBit();
                varyingLengths += column.hasText() && column.values.bits() > 0 ? 1 : 0;
                maxTextBytes += ranges.maxLength;
            }
            format.textLength.set(bit, 0, varyingLengths > MAX_SUMMED_LENGTHS ? BitField.bitsFor(maxTextBytes) : 0);
            return format;
        }

        private Ranges ranges(int index, int kind) {
            if (index == columns.size()) {
                columns.add(new Ranges());
                columns.get(index).flags = kind;
            }
            Ranges ranges = columns.get(index);
            if ((ranges.flags & (BYTES | IDS)) != kind) {
                throw new IllegalArgumentException("Column " + index + " has changed its class");
            }
            return ranges;
        }

        private static void addBytes(Column column, int rows, Ranges ranges) {
            BytesColumn plain = DictionaryColumn.plainPart(column);
            long maxLength = plain.maxValueBytes(rows) - Integer.BYTES;
            ranges.maxLength = Math.max(ranges.maxLength, maxLength);
            ranges.flags |= maxLength > 0 ? TEXT : 0;
            if (column instanceof DictionaryColumn encoded) {
                ranges.values.add(
                        Dictionary.ABSENT - maxLength, encoded.dictionary().size() - 1L);
            } else {
                ranges.values.add(minLength(plain, rows), maxLength);
            }
        }

        private static int minLength(BytesColumn column, int rows) {
            if (column.fixedLength() != BytesColumn.VARIABLE) {
                return column.fixedLength();
            }
            int[] offsets = column.offsets();
            int least = Integer.MAX_VALUE;
            for (int row = 0; row < rows; row++) {
                least = Math.min(least, offsets[row + 1] - offsets[row]);
            }
            return least;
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
