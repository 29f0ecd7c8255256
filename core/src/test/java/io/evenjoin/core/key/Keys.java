package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import java.util.List;
import java.util.stream.IntStream;

/** Batches that have nothing but keys. */
final class Keys {
    /** A hash function that looks only at a key's last word, so that keys collide. */
    static final KeyHash COLLIDING = new KeyHash(1, 0, 0);

    private Keys() {}

    static Key ofParts(int parts) {
        return new Key(
                IntStream.range(0, parts).mapToObj(i -> new Key.Part(i, true)).toList());
    }

    static Batch longs(long[] first, long[] second) {
        return new Batch(first.length, List.of(new LongColumn(first, null), new LongColumn(second, null)));
    }

    /** A row for each array, with a column for each of its values. */
    static Batch binaries(List<byte[][]> rows) {
        BatchBuilder builder = new BatchBuilder(
                IntStream.range(0, rows.get(0).length)
                        .mapToObj(i -> ColumnType.BYTES)
                        .toList(),
                rows.size());
        for (byte[][] row : rows) {
            for (int part = 0; part < row.length; part++) {
                append((BytesColumn.Builder) builder.column(part), row[part]);
            }
        }
        return builder.build();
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
