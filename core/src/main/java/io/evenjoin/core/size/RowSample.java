package io.evenjoin.core.size;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A random sample of rows, serialised. A row is in it if the hash of its id, as a fraction, is below the rate. So a
 * sample that grows too large can lower its rate and stay random, and samples of different tasks can be merged.
 *
 * @param ids each row's position in its table; or its key's hash, where a key's rows are taken all or none
 */
public record RowSample(List<ColumnType> columnTypes, double rate, long[] ids, byte[] serialized)
        implements Serializable {
    static RowSample of(List<ColumnType> columnTypes, double rate, long[] ids, Batch rows) {
        return new RowSample(columnTypes, rate, ids, BatchSerializer.serialize(new Batch(ids.length, rows.columns())));
    }

    static boolean takes(double rate, long id) {
        return (double) (Key.mix(id + 1) >>> 11) * 0x1p-53 < rate;
    }

    /** Merges samples in order, at this rate or at the lowest of theirs. */
    static RowSample merge(List<ColumnType> columnTypes, double most, List<RowSample> parts) {
        double rate = parts.stream().mapToDouble(RowSample::rate).reduce(most, Math::min);
        BatchBuilder rows = new BatchBuilder(columnTypes, 0);
        for (RowSample part : parts) {
            int[] kept = IntStream.range(0, part.rows())
                    .filter(row -> takes(rate, part.ids[row]))
                    .toArray();
            rows.gather(part.batch(), kept, 0, kept.length);
        }
        long[] ids = parts.stream()
                .flatMapToLong(part -> Arrays.stream(part.ids))
                .filter(id -> takes(rate, id))
                .toArray();
        return of(columnTypes, rate, ids, rows.build());
    }

    int rows() {
        return ids.length;
    }

    /** Estimates how many rows the sample was drawn from. */
    double allRows() {
        return ids.length == 0 ? 0 : ids.length / rate;
    }

    long bytes() {
        return serialized.length + (long) Long.BYTES * ids.length;
    }

    Batch batch() {
        return first(rows());
    }

    Batch first(int most) {
        BatchBuilder rows = new BatchBuilder(columnTypes, rows());
        rows.deserialize(serialized);
        return new Batch(Math.min(most, rows()), rows.build().columns());
    }

    RowSample atRate(double most) {
        return most >= rate ? this : merge(columnTypes, most, List.of(this));
    }

    /** Thins the sample to about this many rows at most. */
    RowSample within(int most) {
        return rows() <= most ? this : atRate(rate * most / rows());
    }
}
