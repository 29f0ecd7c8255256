package io.evenjoin.core.batch;

import io.evenjoin.core.batch.RowFormat.Fields;
import io.evenjoin.core.batch.SerializedRows.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Turns {@link SerializedRows} into a batch, which is valid until the next call. Its arrays are used again, and so stay
 * in the cache. Values of bytes are not copied: their column points into the serialised rows, unless they were packed
 * by a {@link HexPacker}.
 */
public final class BatchDeserializer {
    private static final Column SKIPPED = new LongColumn(new long[0], null);

    private final Map<Integer, Dictionary> dictionaries;
    private final List<ColumnArrays> arrays = new ArrayList<>();
    private long[] integers = new long[0];

    private static final class ColumnArrays {
        long[] values = new long[0];
        int[] offsets = new int[0];
        int[] ids = new int[0];
        boolean[] nulls = new boolean[0];
        byte[] text = new byte[0];
    }

    /** @param dictionaries by column */
    public BatchDeserializer(Map<Integer, Dictionary> dictionaries) {
        this.dictionaries = dictionaries;
    }

    public Batch deserialize(SerializedRows rows) {
        return deserialize(rows, column -> true);
    }

    /** Deserialises the wanted columns. Of the others, it leaves out all but what {@link BatchSerializer#count} reads. */
    public Batch deserialize(SerializedRows rows, IntPredicate isWanted) {
        Header header = rows.header();
        Column[] columns = new Column[header.format().ownColumns()];
        if (integers.length < header.rows()) {
            integers = new long[roomFor(header.rows())];
        }
        while (arrays.size() < header.format().columns().size()) {
            arrays.add(new ColumnArrays());
        }
        for (int index = 0, nextNumber = columns.length; index < columns.length; index++) {
            columns[index] = column(rows.bytes(), header, index, isWanted.test(index));
            HexPattern pattern = header.format().patterns().get(index);
            if (pattern != null) {
                columns[index] = withHex(
                        rows.bytes(), header, pattern, nextNumber, (BytesColumn) columns[index], isWanted.test(index));
                nextNumber += pattern.numbers();
            }
        }
        return new Batch(header.rows(), List.of(columns));
    }

    private Column column(byte[] bytes, Header header, int index, boolean isWanted) {
        Fields fields = header.format().columns().get(index);
        ColumnArrays own = arrays.get(index);
        int rows = header.rows();
        boolean[] nulls =
                isWanted && fields.nulls() != null ? nulls(unpack(bytes, header, fields.nulls()), rows, own) : null;
        if (!fields.hasHeap()) {
            return isWanted ? numbers(bytes, header, fields.values(), nulls, own) : SKIPPED;
        }
        BytesColumn values = heap(bytes, header, index, nulls, own);
        return isWanted && fields.ids() != null
                ? new DictionaryColumn(
                        dictionaries.get(index), ids(unpack(bytes, header, fields.ids()), rows, own), values)
                : values;
    }

    /** Merges the values that were packed into numbers with the others. If they are not wanted, only their lengths are right. */
    private BytesColumn withHex(
            byte[] bytes, Header header, HexPattern pattern, int firstNumber, BytesColumn others, boolean isWanted) {
        List<Fields> fields = header.format().columns();
        ColumnArrays own = arrays.get(firstNumber);
        int rows = header.rows();
        BitField flags = fields.get(firstNumber).nulls();
        boolean[] differs = flags == null ? null : nulls(unpack(bytes, header, flags), rows, own);
        if (own.offsets.length <= rows) {
            own.offsets = new int[integers.length + 1];
        }
        own.offsets[0] = 0;
        int fixedLength = pattern.length();
        if (differs == null) {
            BytesColumn.countUp(own.offsets, 0, rows, fixedLength);
        } else {
            for (int row = 0; row < rows; row++) {
                integers[row] = differs[row] ? others.length(row) : pattern.length();
            }
            fixedLength = sumUp(integers, rows, own.offsets);
        }
        if (isWanted) {
            if (own.text.length < own.offsets[rows] + BytesColumn.SLACK_BYTES) {
                own.text = new byte[roomFor(own.offsets[rows] + BytesColumn.SLACK_BYTES)];
            }
            for (int number = pattern.numbers() - 1; number >= 0; number--) {
                long[] numbers =
                        unpack(bytes, header, fields.get(firstNumber + number).values());
                pattern.unpack(number, numbers, rows, differs, own.offsets, own.text);
            }
            for (int row = 0; differs != null && row < rows; row++) {
                if (differs[row]) {
                    Words.copy(bytes, others.offsets()[row], own.text, own.offsets[row], others.length(row));
                }
            }
        }
        return new BytesColumn(own.offsets, own.text, others.nulls(), fixedLength);
    }

    private LongColumn numbers(byte[] bytes, Header header, BitField field, boolean[] nulls, ColumnArrays own) {
        if (own.values.length < header.rows()) {
            own.values = new long[integers.length];
        }
        field.unpack(bytes, header.records(), header.format().recordBytes(), header.rows(), own.values);
        if (nulls != null) {
            zeroNulls(integers, header.rows(), own.values);
        }
        return new LongColumn(own.values, nulls);
    }

    private BytesColumn heap(byte[] bytes, Header header, int index, boolean[] nulls, ColumnArrays own) {
        int rows = header.rows();
        if (own.offsets.length <= rows) {
            own.offsets = new int[integers.length + 1];
        }
        BitField lengths = header.format().columns().get(index).values();
        own.offsets[0] = header.heaps()[index];
        boolean isEmpty = header.heaps()[index] == header.heaps()[index + 1];
        if (isEmpty || lengths.bits() == 0) {
            int length = isEmpty ? 0 : (int) lengths.least();
            BytesColumn.countUp(own.offsets, 0, rows, length);
            return new BytesColumn(own.offsets, bytes, nulls, length);
        }
        return new BytesColumn(own.offsets, bytes, nulls, sumUp(unpack(bytes, header, lengths), rows, own.offsets));
    }

    private long[] unpack(byte[] bytes, Header header, BitField field) {
        field.unpack(bytes, header.records(), header.format().recordBytes(), header.rows(), integers);
        return integers;
    }

    private static boolean[] nulls(long[] bits, int rows, ColumnArrays own) {
        if (own.nulls.length < rows) {
            own.nulls = new boolean[bits.length];
        }
        return Words.putBits(bits, rows, own.nulls) ? own.nulls : null;
    }

    private static int[] ids(long[] unpacked, int rows, ColumnArrays own) {
        if (own.ids.length < rows) {
            own.ids = new int[unpacked.length];
        }
        int[] ids = own.ids;
        for (int row = 0; row < rows; row++) {
            ids[row] = (int) unpacked[row];
        }
        return ids;
    }

    private static void zeroNulls(long[] nullBits, int rows, long[] values) {
        for (int row = 0; row < rows; row++) {
            values[row] &= nullBits[row] - 1;
        }
    }

    /** Turns some lengths into the offsets after the first. Returns their fixed length, as other rows may have widened the field. */
    private static int sumUp(long[] lengths, int rows, int[] offsets) {
        int end = offsets[0];
        long first = lengths[0];
        long differences = 0;
        for (int row = 0; row < rows; row++) {
            end += (int) lengths[row];
            offsets[row + 1] = end;
            differences |= lengths[row] ^ first;
        }
        return differences == 0 ? (int) first : BytesColumn.VARIABLE;
    }

    private static int roomFor(int rows) {
        return rows + rows / 8;
    }
}
