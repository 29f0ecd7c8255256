package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.spec.JoinSpec;
import java.util.BitSet;

/**
 * Runs the {@link PairEnumerator kernel} on two batches that are already in memory, such as samples. Only its filter
 * can stop it early.
 */
public final class BatchJoin {
    /** The most rows on a side of a tile under a condition. */
    public static final int MAX_RECTANGLE_ROWS = PassingPairs.MAX_BLOCK_ROWS;

    private BatchJoin() {}

    /** Lists the pairs of an inner join under a condition. It returns no tiles. */
    public static OutputBatches listed(JoinSpec spec, PairFilter filter, Both<Batch> batches) {
        return pairs(spec, filter, batches, Both.of(side -> new BitSet()), /* memoryBytes= */ 0);
    }

    /** @param matched gets the rows that find a match, on the sides that the join's type tracks */
    public static OutputBatches pairs(JoinSpec spec, PairFilter filter, Both<Batch> batches, Both<BitSet> matched) {
        return pairs(spec, filter, batches, matched, spec.tuning().joinMemoryBytes());
    }

    private static OutputBatches pairs(
            JoinSpec spec, PairFilter filter, Both<Batch> batches, Both<BitSet> matched, long memoryBytes) {
        Both<LoadedSlice> sides = Both.of(side -> new LoadedSlice(batches.on(side), matched.on(side), 0));
        KeyGroups groups = KeyGroups.of(batches, spec.keys(), spec.hash());
        PairAccounting accounting = new PairAccounting(
                spec, (long) batches.left().rows() * batches.right().rows());
        accounting.grouped(batches, groups);
        TaskResources none = new TaskResources(
                memoryBytes,
                () -> {
                    throw new IllegalStateException("The kernel spills nothing");
                },
                () -> {});
        if (spec.band().asOf()) {
            NearestPairs nearest = new NearestPairs(spec, sides.left(), slice -> batches.right());
            nearest.offer(new NearestPartners(spec, filter, batches, groups, none).byLeftRow());
            return nearest.pairs(groups.members().left().positions());
        }
        BandWindows windows = spec.band().exists() ? new BandWindows(spec, batches, groups) : null;
        return accounting.checking(new PairEnumerator(spec, filter, sides, groups, windows, accounting, none));
    }
}
