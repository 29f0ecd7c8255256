package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.TileShare;
import io.evenjoin.core.task.WorkUnit.Chunks;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a hot key's tile from emitting much more than a task's part of the load. A grid is sized by candidate pairs,
 * and its output can still be uneven because of a condition or of wide rows. A tile with too much output is divided
 * into {@link TileShare shares}, each of which is a task.
 *
 * <pre>
 *   no condition    the counts give the output ------------------------------------> shares in the stage "join"
 *   a condition     the tile gets a budget --> estimates more, and emits nothing --> shares in the stage "spread"
 * </pre>
 */
public record TileBudgets(JoinSpec spec, TaskLimits limits) {
    private static final int TOLERATED_OVERLOAD = 2;

    /** An estimate from the blocks' samples may be too low by this factor without costing another stage. */
    private static final double TOLERATED_ERROR = 1.5;

    /**
     * Returns the output that this many candidate pairs of these rows are certain to make, or under a band are
     * estimated to.
     */
    public static Volume expectedOutput(JoinSpec spec, Both<RowStats> rows, double pairs) {
        if (spec.hasOpenFilter() || !spec.type().emitsPairs()) {
            return Volume.NONE;
        }
        return isPacked(spec, rows) ? rows.left().plus(rows.right()).volume() : RowStats.output(rows, pairs);
    }

    /** Returns the tasks for a tile: one, with a budget if its output is uncertain, or else its shares. */
    public List<Task> plan(Chunks tile, TaskCost cost) {
        Volume expected = expectedOutput(spec, tile.fetch().expected(), cost.pairs());
        if (!spec.conditional() && !isPacked(spec, tile.fetch().expected())) {
            return toShares(tile, expected, cost.locations());
        }
        Chunks planned = spec.conditional() ? tile.withBudget(budget(cost, tile.fetch(), expected)) : tile;
        return List.of(
                spec.hasOpenFilter()
                        ? Task.ofGuessed(planned, new Volume(cost.pairs(), 0), cost.locations())
                        : Task.of(planned, expected, cost.locations()));
    }

    /**
     * Returns the tasks for a tile whose output is known: the whole tile, or its shares. Each share fetches all the
     * tile's rows.
     */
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
                        new TileShare(index, count, !spec.band().asOf()),
                        Volume.UNLIMITED,
                        tile.horizon()))
                .map(share -> Task.of(share, output.times(1.0 / count), List.of()))
                .toList();
    }

    /**
     * Returns a tile's output budget. The margin above the expected output grows with the tile, so that many small
     * tiles give a worker no more margin than one large tile. The cap makes a tile that is expected to be too heavy
     * report by how much.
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
