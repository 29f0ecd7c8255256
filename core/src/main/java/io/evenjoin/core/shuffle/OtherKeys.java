package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.spec.JoinSpec;

/** Drops and counts the rows that are outside the {@link Routes#wave}. Another wave, or an earlier run, joins them. */
final class OtherKeys {
    private final Key key;
    private final KeyRanges own;
    private final boolean exist;
    private final boolean padsNulls;
    private final int part;
    private final int parts;
    private long ownRows;
    private long rows;

    OtherKeys(JoinSpec spec, Routes routes, Side side) {
        key = spec.keys().on(side);
        own = routes.keys();
        parts = routes.wave().divided().on(side) ? routes.wave().parts() : 1;
        part = routes.wave().part() % parts;
        exist = !own.isAll() || parts > 1;
        padsNulls = spec.type().keepsUnmatched(side);
    }

    void drop(Batch batch, long[] hashes, int[] partitions) {
        if (!exist) {
            return;
        }
        boolean[] hasNull = key.unmatchable(batch);
        for (int row = 0; row < batch.rows(); row++) {
            boolean isNull = hasNull != null && hasNull[row];
            // Nulls that are not padded are routed by no wave, and so are not counted here.
            if (isNull && !padsNulls) {
                continue;
            }
            if (!(isNull ? own.hasNulls() : own.contains(hashes[row])) || (parts > 1 && ownRows++ % parts != part)) {
                partitions[row] = PartitionBuffer.DROP;
                rows++;
            }
        }
    }

    long rows() {
        return rows;
    }
}
