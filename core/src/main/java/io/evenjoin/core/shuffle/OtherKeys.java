package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.spec.JoinSpec;

/** Drops and counts the rows that are outside the {@link Routes#keys}. Another wave, or an earlier run, joins them. */
final class OtherKeys {
    private final Key key;
    private final KeyRanges own;
    private final boolean exist;
    private final boolean padsNulls;
    private long rows;

    OtherKeys(JoinSpec spec, Routes routes, Side side) {
        key = spec.keys().on(side);
        own = routes.keys();
        exist = !own.isAll();
        padsNulls = spec.type().keepsUnmatched(side);
    }

    void drop(Batch batch, long[] hashes, int[] partitions) {
        if (!exist) {
            return;
        }
        boolean[] hasNull = key.unmatchable(batch);
        // Nulls that are not padded are routed by no wave, and so are not counted here.
        boolean keepsNulls = own.hasNulls() || !padsNulls;
        for (int row = 0; row < batch.rows(); row++) {
            if (!((hasNull != null && hasNull[row]) ? keepsNulls : own.contains(hashes[row]))) {
                partitions[row] = PartitionBuffer.DROP;
                rows++;
            }
        }
    }

    long rows() {
        return rows;
    }
}
