package io.evenjoin.core.round;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.tiling.Chunking;
import java.util.List;

/**
 * The tree's next level: the mappers that deal one side of a hot key into more lanes.
 *
 * <pre>
 *   in place    each holder deals its own parcels       nothing crosses the network
 *   gathered    a few mappers fetch from the holders    the rows cross it once more, and make far fewer parcels
 * </pre>
 *
 * A cut by range makes a parcel for every mapper and lane: millions of a few rows each, if a thousand holders made it.
 */
record RepartitionPlanner(Planner planner, TaskLimits limits, ShuffleCounts counts) {
    /** With fewer rows, fetching a parcel takes longer than moving them. */
    private static final long GOOD_BLOCK_ROWS = 1024;

    /** Half a core's share of the input. */
    private static final int MAX_GATHERED_TASKS = 4;

    /** Gathering must save at least this factor of parcels. */
    private static final int MIN_GAIN = 4;

    /** @param subPartitionsByRange zero for a cut by position, where a mapper with few rows fills only one lane */
    List<Source> sources(KeyCount key, Side side, List<ShuffleBlock> blocks, int subPartitionsByRange) {
        long locations = blocks.stream().map(counts::location).distinct().count();
        long gatheredRows = Math.min(MAX_GATHERED_TASKS * limits.taskRows(), subPartitionsByRange * GOOD_BLOCK_ROWS);
        Volume gathered = new Volume(
                (double) gatheredRows, MAX_GATHERED_TASKS * limits.taskInput().bytes());
        long gatherers = subPartitionsByRange == 0
                ? locations
                : (long) Math.ceil(ShuffleCounts.total(blocks).volume().over(gathered));
        if (gatherers * MIN_GAIN <= locations) {
            return Chunking.even(blocks, gatherers).chunks().stream()
                    .map(chunk -> source(side, chunk, List.of()))
                    .toList();
        }
        long rows = Math.min(
                limits.taskRows(),
                planner.blockRows(key, side, limits) * planner.spec().tuning().maxFanOut());
        return Chunking.inPlace(blocks, limits.input(rows), counts).chunks().stream()
                .map(chunk -> source(side, chunk, List.of(counts.location(chunk.get(0)))))
                .toList();
    }

    private Source source(Side side, List<ShuffleBlock> chunk, List<String> locations) {
        Fetch fetch = counts.fetch(side, chunk);
        return new Source(fetch, new TaskCost(fetch, locations));
    }
}
