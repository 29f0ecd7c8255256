package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.JoinSpec;

/**
 * The rows of one side of one mapper that are known to have no partner, which are those with a null key. They cross no
 * network: they are dropped, or padded where they were read.
 */
final class StayingRows {
    private final Key key;
    private final boolean isFirstOfTwoPasses;
    private final Routes.ByPosition padding;
    private final boolean pads;
    private long padded;

    StayingRows(JoinSpec spec, Routes routes, Side side) {
        key = spec.keys().on(side);
        isFirstOfTwoPasses = routes.round() == 0;
        padding = routes.nullKeys().on(side);
        pads = spec.type().keepsUnmatched(side);
    }

    /**
     * Returns the rows that stay, or null if none does, so that such a batch costs nothing for each row. Any further proof
     * that a row has no partner belongs here. A rerun must get the same answer.
     */
    boolean[] find(Batch batch) {
        return isFirstOfTwoPasses ? null : key.unmatchable(batch);
    }

    /** Overwrites the partitions of the rows that {@link #find} has returned. */
    void assign(boolean[] stays, int rows, int[] partitions) {
        for (int row = 0; stays != null && row < rows; row++) {
            if (stays[row]) {
                partitions[row] =
                        pads ? padding.firstPartition() + padding.subPartitionOf(padded++, 0) : PartitionBuffer.DROP;
            }
        }
    }
}
