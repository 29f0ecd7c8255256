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
 * Plans the mappers that divide one side of a deferred hot key into more sub-partitions, which is the next level of the
 * tree join. There are two ways:
 *
 * <pre>
 *   in place    each worker repartitions its own blocks     nothing crosses the network
 *   gathered    a few mappers fetch all the blocks          the rows cross it once more, and make far fewer blocks
 * </pre>
 *
 * Range partitioning makes a shuffle block for every mapper and sub-partition. In place on a thousand workers, that
 * would be millions of blocks of a few rows each.
 */
record RepartitionPlanner(Planner planner, TaskLimits limits, ShuffleCounts counts) {
    /** The smallest efficient shuffle block. With fewer rows, the request takes longer than the transfer. */
    private static final long GOOD_BLOCK_ROWS = 1024;

    /** A gathering mapper reads at most this many tasks' input, which is half of a core's. */
    private static final int MAX_GATHERED_TASKS = 4;

    /** Gathering is chosen only if it divides the number of blocks by at least this. */
    private static final int MIN_GAIN = 4;

    /**
     * Returns the input of each mapper.
     *
     * @param subPartitionsByRange zero when partitioning by position, where a mapper with few rows makes only one block
     */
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
