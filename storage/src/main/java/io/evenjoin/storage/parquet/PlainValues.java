package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Words;
import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Values of one primitive type, none of them null, laid out as in Parquet's PLAIN encoding: numbers little-endian,
 * binaries each after its length. A boolean takes an int.
 */
final class PlainValues {
    private static final int VARIABLE = 0;

    private final PrimitiveType type;
    private final int width;
    private final ByteList bytes = new ByteList();
    private final IntList offsets = new IntList();
    private int count;

    PlainValues(PrimitiveType type) {
        this.type = type;
        this.width = switch (type.getPrimitiveTypeName()) {
            case BOOLEAN, INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case FIXED_LEN_BYTE_ARRAY -> type.getTypeLength();
            case BINARY -> VARIABLE;
            case INT96 -> throw new IllegalArgumentException("Timestamps are written as INT64: " + type);
        };
        offsets.add(0);
    }

    PrimitiveType type() {
        return type;
    }

    int count() {
        return count;
    }

    boolean areNumbers() {
        return width != VARIABLE && type.getPrimitiveTypeName() != PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
    }

    byte[] array() {
        return bytes.array();
    }

    /** The offset of a value's encoding, which is also the end of the previous value. */
    int offset(int index) {
        return width == VARIABLE ? offsets.array()[index] : index * width;
    }

    /** The offset of a value's content, after its length if it has one. */
    int contentOffset(int index) {
        return width == VARIABLE ? offsets.array()[index] + Integer.BYTES : index * width;
    }

    int bytesOf(RepeatedEntries range) {
        return offset(range.firstValue() + range.values()) - offset(range.firstValue());
    }

    /** A number's bits, sign-extended. */
    long number(int index) {
        long word = Words.get(bytes.array(), index * width);
        return width == Long.BYTES ? word : (int) word;
    }

    long heldBytes() {
        return bytes.size() + (long) Integer.BYTES * offsets.size();
    }

    void clear() {
        bytes.recycle();
        offsets.truncate(1);
        count = 0;
    }

    void addNumber(long bits) {
        bytes.writeNumber(bits, width);
        count++;
    }

    void addBytes(byte[] content, int from, int length) {
        if (width == VARIABLE) {
            bytes.writeNumber(length, Integer.BYTES);
            offsets.add(bytes.size() + length);
        }
        bytes.write(content, from, length);
        count++;
    }

    /** Adds the column's values at {@code rows[0 .. rowCount)}. */
    void gather(Column column, int[] rows, int rowCount) {
        if (column instanceof DictionaryColumn coded) {
            for (int i = 0; i < rowCount; i++) {
                int id = coded.ids()[rows[i]];
                BytesColumn source = id == Dictionary.ABSENT
                        ? coded.others()
                        : coded.dictionary().entries();
                int row = id == Dictionary.ABSENT ? rows[i] : id;
                addBytes(source.bytes(), source.offsets()[row], source.length(row));
            }
            return;
        }
        if (column instanceof LongColumn longs) {
            gatherNumbers(longs.values(), rows, rowCount);
        } else if (width == VARIABLE) {
            gatherBinaries((BytesColumn) column, rows, rowCount);
        } else {
            gatherDecimals((BytesColumn) column, rows, rowCount);
        }
        count += rowCount;
    }

    /** Writes a whole word for each value. For an int, the next value overwrites the extra bytes. */
    private void gatherNumbers(long[] source, int[] rows, int rowCount) {
        int step = width;
        int at = bytes.extend((long) rowCount * step);
        byte[] target = bytes.array();
        for (int i = 0; i < rowCount; i++, at += step) {
            Words.put(target, at, source[rows[i]]);
        }
    }

    private void gatherBinaries(BytesColumn column, int[] rows, int rowCount) {
        int first = offsets.extend(rowCount);
        int[] ends = offsets.array();
        int[] sourceOffsets = column.offsets();
        int end = bytes.size();
        for (int i = 0; i < rowCount; i++) {
            end += Integer.BYTES + sourceOffsets[rows[i] + 1] - sourceOffsets[rows[i]];
            ends[first + i] = end;
        }
        bytes.extend(end - bytes.size());
        copyBinaries(column, rows, rowCount, first);
    }

    private void copyBinaries(BytesColumn column, int[] rows, int rowCount, int first) {
        int[] ends = offsets.array();
        byte[] source = column.bytes();
        byte[] target = bytes.array();
        for (int i = 0; i < rowCount; i++) {
            int at = ends[first + i - 1];
            int length = ends[first + i] - at - Integer.BYTES;
            Words.put(target, at, length);
            Words.copy(source, column.offsets()[rows[i]], target, at + Integer.BYTES, length);
        }
    }

    /** A column holds a wide decimal in its fewest bytes, and Parquet sign-extends it to a fixed width. */
    private void gatherDecimals(BytesColumn column, int[] rows, int rowCount) {
        int at = bytes.extend((long) rowCount * width);
        byte[] target = bytes.array();
        for (int i = 0; i < rowCount; i++, at += width) {
            int from = column.offsets()[rows[i]];
            int length = column.length(rows[i]);
            Arrays.fill(target, at, at + width - length, (byte) (column.bytes()[from] >> 7));
            System.arraycopy(column.bytes(), from, target, at + width - length, length);
        }
    }
}
