package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.spec.TieOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A row of a simulated table, with a key of three parts.
 *
 * @param key null for a row that matches nothing, unless nulls are equal
 * @param id unique on its side
 * @param end of the interval that begins at its time
 * @param place a second coordinate, which only filters read
 * @param width how many bytes of filler it has
 */
record Row(Long key, long collider, int id, long time, long end, long place, int width) {
    static final List<ColumnType> COLUMN_TYPES = List.of(
            ColumnType.LONG,
            ColumnType.LONG,
            ColumnType.BYTES,
            ColumnType.LONG,
            ColumnType.LONG,
            ColumnType.LONG,
            ColumnType.BYTES,
            ColumnType.LONG,
            ColumnType.BYTES);
    /** A hash function that only adds a key's parts before it mixes them, so that keys can be made to collide. */
    static final KeyHash HASH = new KeyHash(1, 1, 1L << 40);

    static final int ID = 3;
    static final int TIME = 4;
    static final int END = 5;
    static final int KEYS_WITH_EMPTY_TEXT = 160;
    static final int PLACE = 7;
    private static final int PAYLOAD = 6;
    private static final int FILLER = 8;

    /** A dictionary that has about half of the payloads. */
    static final Map<Integer, Dictionary> SOME_PAYLOADS = Map.of(PAYLOAD, somePayloads());

    /** The greatest payload first, but nulls before it, and then the least id. */
    static final TieOrder TIES = new TieOrder(List.of(
            new TieOrder.Part(PAYLOAD, TieOrder.Values.BYTES, true, true),
            new TieOrder.Part(ID, TieOrder.Values.INTEGER, false, false)));

    static final Comparator<Row> BY_TIES = Comparator.comparing(
                    (Row row) -> payload(row.id()),
                    Comparator.<byte[]>nullsFirst((a, b) -> Arrays.compareUnsigned(b, a)))
            .thenComparingInt(Row::id);

    Row(Long key, long collider, int id, long time, long end) {
        this(key, collider, id, time, end, time, 0);
    }

    Row at(long other) {
        return new Row(key, collider, id, time, end, other, width);
    }

    static Key key(boolean nullsEqual) {
        return new Key(List.of(new Key.Part(0, nullsEqual), new Key.Part(1, false), new Key.Part(2, false)));
    }

    /** The second part that gives every key the same routing hash as the others of its group of {@code size}. */
    static long colliderOf(long key, int size) {
        return size - 1L - Math.floorMod(key, size);
    }

    /** The routing hashes of keys that are multiples of {@link #KEYS_WITH_EMPTY_TEXT}, and have no twins. */
    static long[] hashesOf(long[] keys) {
        long[] hashes = new long[keys.length];
        List<Column> columns =
                new ArrayList<>(Batch.ofNulls(COLUMN_TYPES, keys.length).columns());
        columns.set(0, new LongColumn(keys, null));
        HASH.hash(key(false), new Batch(keys.length, columns), hashes);
        return hashes;
    }

    static Batch batch(List<Row> rows) {
        BatchBuilder builder = new BatchBuilder(COLUMN_TYPES, rows.size());
        rows.forEach(row -> row.appendTo(builder));
        return builder.build();
    }

    static long valueAt(Batch batch, int column, int position) {
        return ((LongColumn) batch.column(column)).values()[position];
    }

    /** Returns the id at a position, after checking that the payload beside it is that row's. */
    static int idAt(Batch batch, int position) {
        int id = (int) valueAt(batch, ID, position);
        byte[] found = bytesAt(batch.column(PAYLOAD), position);
        if (!Arrays.equals(found, payload(id))) {
            throw new AssertionError("row " + id + " has another row's payload");
        }
        return id;
    }

    private static byte[] bytesAt(Column column, int position) {
        if (column instanceof DictionaryColumn encoded) {
            int id = encoded.ids()[position];
            return id == Dictionary.ABSENT
                    ? bytesAt(encoded.others(), position)
                    : bytesAt(encoded.dictionary().entries(), id);
        }
        BytesColumn values = (BytesColumn) column;
        return values.isNull(position)
                ? null
                : Arrays.copyOfRange(values.bytes(), values.offsets()[position], values.offsets()[position + 1]);
    }

    private static Dictionary somePayloads() {
        int[] ids = IntStream.range(0, 5000)
                .filter(id -> id % 2 == 0 && payload(id) != null)
                .toArray();
        BatchBuilder values = new BatchBuilder(List.of(ColumnType.BYTES), 0);
        Arrays.stream(ids).forEach(id -> append((BytesColumn.Builder) values.column(0), payload(id)));
        return new Dictionary(
                (BytesColumn) values.build().column(0),
                IntStream.range(0, ids.length).toArray());
    }

    private void appendTo(BatchBuilder builder) {
        if (key == null) {
            builder.column(0).appendNull();
        } else {
            ((LongColumn.Builder) builder.column(0)).appendValue(key);
        }
        ((LongColumn.Builder) builder.column(1)).appendValue(collider);
        append((BytesColumn.Builder) builder.column(2), new byte[key == null ? 0 : (int) (key / 8 % 20)]);
        ((LongColumn.Builder) builder.column(ID)).appendValue(id);
        ((LongColumn.Builder) builder.column(TIME)).appendValue(time);
        ((LongColumn.Builder) builder.column(END)).appendValue(end);
        append((BytesColumn.Builder) builder.column(PAYLOAD), payload(id));
        ((LongColumn.Builder) builder.column(PLACE)).appendValue(place);
        ((BytesColumn.Builder) builder.column(FILLER)).appendValue(width);
    }

    private static byte[] payload(int id) {
        byte[] bytes = new byte[id % 211 == 0 ? 700 : id % 19];
        Arrays.fill(bytes, (byte) id);
        return id % 7 == 3 ? null : bytes;
    }

    private static void append(BytesColumn.Builder column, byte[] value) {
        if (value == null) {
            column.appendNull();
        } else {
            int at = column.appendValue(value.length);
            System.arraycopy(value, 0, column.bytes(), at, value.length);
        }
    }
}
