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
    private HexPacker hex = new HexPacker(List.of());
    private long[] integers = new long[0];

    private static final class ColumnArrays {
        long[] values = new long[0];
        int[] offsets = new int[0];
        int[] ids = new int[0];
        boolean[] nulls = new boolean[0];
    }

    /** @param dictionaries by column */
    public BatchDeserializer(Map<Integer, Dictionary> dictionaries) {
        this.dictionaries = dictionaries;
    }

    public Batch deserialize(SerializedRows rows) {
        return deserialize(rows.header());
    }

    public Batch deserialize(Header header) {
        if (!hex.patterns().equals(header.format().patterns())) {
            hex = new HexPacker(header.format().patterns());
        }
        return hex.unpack(deserializePacked(header, column -> true), column -> true);
    }

    /**
     * Deserialises the wanted columns, and leaves hexadecimal ids packed. Of the other columns it leaves out all but
     * what {@link BatchSerializer#count} reads.
     */
    public Batch deserializePacked(Header header, IntPredicate isWanted) {
        Column[] columns = new Column[header.format().columns().size()];
        if (integers.length < header.rows()) {
            integers = new long[roomFor(header.rows())];
        }
        while (arrays.size() < columns.length) {
            arrays.add(new ColumnArrays());
        }
        for (int index = 0; index < columns.length; index++) {
            columns[index] = column(header, index, isWanted.test(index));
        }
        return new Batch(header.rows(), List.of(columns));
    }

    private Column column(Header header, int index, boolean isWanted) {
        Fields fields = header.format().columns().get(index);
        ColumnArrays own = arrays.get(index);
        int rows = header.rows();
        boolean[] nulls = isWanted && fields.nulls() != null ? nulls(unpack(header, fields.nulls()), rows, own) : null;
        if (!fields.hasHeap()) {
            return isWanted ? numbers(header, fields.values(), nulls, own) : SKIPPED;
        }
        BytesColumn values = heap(header, index, nulls, own);
        return isWanted && fields.ids() != null
                ? new DictionaryColumn(dictionaries.get(index), ids(unpack(header, fields.ids()), rows, own), values)
                : values;
    }

    private LongColumn numbers(Header header, BitField field, boolean[] nulls, ColumnArrays own) {
        if (own.values.length < header.rows()) {
            own.values = new long[integers.length];
        }
        field.unpack(header.bytes(), header.records(), header.format().recordBytes(), header.rows(), own.values);
        if (nulls != null) {
            zeroNulls(integers, header.rows(), own.values);
        }
        return new LongColumn(own.values, nulls);
    }

    private BytesColumn heap(Header header, int index, boolean[] nulls, ColumnArrays own) {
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
            return new BytesColumn(own.offsets, header.bytes(), nulls, length);
        }
        return new BytesColumn(own.offsets, header.bytes(), nulls, sumUp(unpack(header, lengths), rows, own.offsets));
    }

    private long[] unpack(Header header, BitField field) {
        field.unpack(header.bytes(), header.records(), header.format().recordBytes(), header.rows(), integers);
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

    /**
     * Turns lengths into offsets, starting from {@code offsets[0]}. Returns the {@link BytesColumn#fixedLength}: these
     * rows may all have one length even though others that share their format do not.
     */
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
