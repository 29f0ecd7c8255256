package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.TilePlan.Chunks;
import io.evenjoin.core.task.TileShare;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a hot key's tile from emitting much more than a task's part of the load. A grid is sized by the pairs that it must
 * look at, and neither a condition nor wide rows are spread evenly over those.
 *
 * <pre>
 *   no condition    the counts give its output  -------------------------------+--&gt; too much: cut into shares
 *   a condition     it gets a budget --&gt; it finds more, and emits nothing  ----+
 * </pre>
 */
public record TileBudgets(JoinSpec spec, TaskLimits limits) {
    private static final int TOLERATED_OVERLOAD = 2;

    /** An estimate from the parcels' samples may be this much too low without costing a stage. */
    private static final double TOLERATED_ERROR = 1.5;

    /** The output that so many candidate pairs of these rows are sure to make, or under a band are estimated to. */
    public static Volume expectedOutput(JoinSpec spec, Both<RowStats> rows, double pairs) {
        if (spec.filtered() || !spec.type().emitsPairs()) {
            return Volume.NONE;
        }
        return isPacked(spec, rows) ? rows.left().plus(rows.right()).volume() : RowStats.output(rows, pairs);
    }

    /** The tasks that stand for one tile. */
    public List<Task> plan(Chunks tile, TaskCost cost) {
        Volume expected = expectedOutput(spec, tile.fetch().expected(), cost.pairs());
        if (!spec.conditional() && !isPacked(spec, tile.fetch().expected())) {
            return toShares(tile, expected, cost.locations());
        }
        // A fold's tasks may run again long after this round, so they must decide nothing.
        boolean decides = spec.conditional() && !spec.packing().aggregated();
        Chunks planned = decides ? tile.withBudget(budget(cost, tile.fetch(), expected)) : tile;
        return List.of(
                spec.filtered()
                        ? Task.ofGuessed(planned, new Volume(cost.pairs(), 0), cost.locations())
                        : Task.of(planned, expected, cost.locations()));
    }

    /** The tile, or its shares, now that its output is known. Each share fetches all of the tile. */
    public List<Task> toShares(Chunks tile, Volume output, List<String> locations) {
        double overload = output.over(limits.taskLoad().atLeast(tile.fetch().volume()));
        if (overload <= TOLERATED_OVERLOAD) {
            return List.of(Task.of(tile.withBudget(Volume.UNLIMITED), output, locations));
        }
        int count = (int) Math.ceil(overload);
        return IntStream.range(0, count)
                .mapToObj(index -> new Chunks(
                        tile.fetch(),
                        tile.path(),
                        Both.of(side -> true),
                        new TileShare(index, count),
                        Volume.UNLIMITED))
                .map(share -> Task.of(share, output.times(1.0 / count), List.of()))
                .toList();
    }

    /**
     * The room beyond the expected grows with the tile, so that a worker with many small tiles has no more of it. A tile
     * that is expected to be too heavy finds out by how much.
     */
    private Volume budget(TaskCost cost, Fetch fetch, Volume expected) {
        double part = Math.max((double) cost.rows() / (double) limits.taskRows(), cost.pairs() / limits.taskPairs());
        return expected.times(TOLERATED_ERROR)
                .plus(limits.taskLoad().times(Math.min(1, part) / 2))
                .atMost(limits.taskLoad().times(TOLERATED_OVERLOAD))
                .atLeast(fetch.volume());
    }

    private static boolean isPacked(JoinSpec spec, Both<RowStats> rows) {
        return spec.packs(rows.left().rows(), rows.right().rows());
    }
}
