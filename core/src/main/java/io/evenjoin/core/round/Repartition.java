package io.evenjoin.core.round;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.plan.Chunking;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.TaskCost;
import io.evenjoin.core.plan.TaskLimits;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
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
record Repartition(Planner planner, TaskLimits limits, ShuffleCounts counts) {
    /** With fewer rows, fetching a parcel takes longer than moving them. */
    private static final long GOOD_PARCEL_ROWS = 1024;

    /** Half a core's share of the input. */
    private static final int MAX_GATHERED_TASKS = 4;

    /** Gathering must save at least this factor of parcels. */
    private static final int MIN_GAIN = 4;

    /** @param lanesByRange zero for a cut by position, where a mapper with few rows fills only one lane */
    List<Source> sources(KeyCount key, Side side, List<ShuffleBlock> parcels, int lanesByRange) {
        long holders = parcels.stream().map(counts::holder).distinct().count();
        long gatheredRows = Math.min(MAX_GATHERED_TASKS * limits.taskRows(), lanesByRange * GOOD_PARCEL_ROWS);
        Volume gathered = new Volume(
                (double) gatheredRows, MAX_GATHERED_TASKS * limits.taskInput().bytes());
        long gatherers = lanesByRange == 0
                ? holders
                : (long) Math.ceil(ShuffleCounts.total(parcels).volume().over(gathered));
        if (gatherers * MIN_GAIN <= holders) {
            return Chunking.even(parcels, gatherers).chunks().stream()
                    .map(chunk -> source(side, chunk, List.of()))
                    .toList();
        }
        long rows = Math.min(
                limits.taskRows(),
                planner.parcelRows(key, side, limits) * planner.spec().tuning().maxFanOut());
        return Chunking.inPlace(parcels, limits.input(rows), counts).chunks().stream()
                .map(chunk -> source(side, chunk, List.of(counts.holder(chunk.get(0)))))
                .toList();
    }

    private Source source(Side side, List<ShuffleBlock> chunk, List<String> holders) {
        Fetch fetch = counts.fetch(side, chunk);
        return new Source(fetch, new TaskCost(fetch, holders));
    }
}
