package io.evenjoin.core.size;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Packer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.IntStream;

/** The first rows of one key in one scan task, packed. */
public record Specimen(int rows, byte[] packed) implements Serializable {
    /** More than the writer puts in one side of a block. */
    static final long MAX_BYTES = 8 << 20;

    /**
     * Reads no further than it has to.
     *
     * @param quotas how many rows to take, by the key's hash
     */
    public static Map<Long, Specimen> take(
            Map<Long, Integer> quotas, JoinSpec spec, Side side, Iterator<Batch> batches) {
        Map<Long, BatchBuilder> taken = new HashMap<>();
        quotas.keySet()
                .forEach(hash -> taken.put(hash, new BatchBuilder(spec.shapes().on(side), 0)));
        Map<Long, Integer> owed = new HashMap<>(quotas);
        while (!owed.isEmpty() && batches.hasNext()) {
            Batch batch = batches.next();
            long[] hashes = new long[batch.rows()];
            spec.hashKeys(side, batch, hashes);
            owed.replaceAll((hash, rows) -> rows - gather(batch, hashes, hash, rows, taken.get(hash)));
            owed.entrySet()
                    .removeIf(key ->
                            key.getValue() == 0 || taken.get(key.getKey()).sizeBytes() > MAX_BYTES);
        }
        Map<Long, Specimen> specimens = new HashMap<>();
        taken.forEach((hash, rows) ->
                specimens.put(hash, new Specimen(rows.rows(), new Packer().pack(rows.build(), 0, rows.rows()))));
        return specimens;
    }

    private static int gather(Batch batch, long[] hashes, long hash, int most, BatchBuilder target) {
        int[] positions = IntStream.range(0, batch.rows())
                .filter(row -> hashes[row] == hash)
                .limit(most)
                .toArray();
        target.gather(batch, positions, 0, positions.length);
        return positions.length;
    }
}
