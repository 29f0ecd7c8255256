package io.evenjoin.core.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.task.WorkUnit.Bucket;
import io.evenjoin.core.task.WorkUnit.Budget;
import io.evenjoin.core.task.WorkUnit.Chunks;
import io.evenjoin.core.task.WorkUnit.Deferral;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the budgets of a lazy or aggregated join in advance. Its units run, or run again, after the last round has been
 * planned, and must then emit just the rows that the plan expects of them. So a dry run fetches the unit, estimates its
 * output and decides, and the unit that emits only carries that out.
 *
 * <pre>
 *   dry run of a bucket --> its Deferral --+--> the bucket, which drops those rows
 *                                          +--> the next round, which routes them
 *   dry run of a tile   --+-- within its budget --> the tile
 *                         +-- over it ------------> shares, in the stage "spread"
 * </pre>
 *
 * That fetches the rows twice, so it is left out where the plan knows enough of the output.
 *
 * @param coldKeyPairs see {@link #mostPairsOfColdKey}
 */
record DryRuns(JoinSpec spec, ShuffleCounts counts, TaskLimits limits, double coldKeyPairs) {
    /**
     * A cold key has at most a 32nd of a core's load in rows. If no pair is more than this many average rows wide, it
     * has at most a quarter in bytes.
     */
    private static final int TOLERATED_WIDTH = 8;

    /** On each side, a key may have had this many more samples than it got. */
    private static final double MISSED_SAMPLES = 4;

    /**
     * Returns the most candidate pairs that a key in a bucket is likely to have. A condition can only lower its output.
     * The result is infinite unless the profile is that of a lazy join, which has sampled all rows.
     */
    static double mostPairsOfColdKey(JoinSpec spec, Profile profile, Routes firstRound) {
        Both<Long> unseen = profile.unseenRows();
        if (!spec.isLazy() || unseen.left() == 0 || unseen.right() == 0) {
            return Double.POSITIVE_INFINITY;
        }
        Set<Long> hot =
                firstRound.hotRoutes().stream().map(Routes.HotRoute::hash).collect(Collectors.toSet());
        KeyCount unlisted = new KeyCount(0, 0, 0);
        return Stream.concat(Stream.of(unlisted), profile.keys().stream().filter(key -> !hot.contains(key.hash())))
                .mapToDouble(key -> (key.leftRows() + MISSED_SAMPLES * unseen.left())
                        * (key.rightRows() + MISSED_SAMPLES * unseen.right()))
                .max()
                .orElseThrow();
    }

    /** Returns a dry run for each of these units whose output may be over its budget. */
    List<Task> of(List<Task> units) {
        return outputFollowsCounts()
                ? List.of()
                : units.stream()
                        .map(task -> task.units().get(0))
                        .filter(this::mayExceedBudget)
                        .map(unit -> Task.of(new WorkUnit.DryRun(unit), Volume.NONE, List.of()))
                        .toList();
    }

    /** Returns the task of a unit that has had no dry run. */
    static Task withoutBudget(Task task) {
        return new Task(List.of(bound(task.units().get(0), Deferral.NONE)), task.cost());
    }

    /** Returns the task that carries out what a dry run has decided. */
    static Task settled(Task task, TileOutcome estimate) {
        Deferral deferral = new Deferral(
                estimate.deferred(),
                estimate.remainder().fromRank(),
                estimate.rows().map(TileOutcome.Rows::deferred));
        WorkUnit unit = bound(task.units().get(0), deferral);
        // The planned cost stands for the padding, and for the time of the pairs that fail the condition.
        Volume planned = task.cost().volume().minus(unit.fetch().volume());
        Volume estimated = new Volume((double) estimate.pairs(), estimate.bytesEmitted());
        return Task.ofGuessed(unit, estimated.atLeast(planned), task.cost().locations());
    }

    private static WorkUnit bound(WorkUnit unit, Deferral deferral) {
        if (unit instanceof Bucket) {
            return new Bucket(unit.fetch(), Budget.UNLIMITED, deferral);
        }
        return unit instanceof Chunks tile ? tile.withBudget(Volume.UNLIMITED) : unit;
    }

    /**
     * A semi, anti or as-of join emits no more rows than it reads. Without a condition an aggregate gets large products
     * packed, and a lazy join's profile, which reads all keys, has taken them out of the buckets.
     */
    private boolean outputFollowsCounts() {
        double meanRowBytes = limits.taskInput().bytes() / limits.taskInput().rows();
        boolean hasWidePairs = (double) counts.maxPairBytes() > TOLERATED_WIDTH * meanRowBytes;
        return !spec.type().emitsPairs()
                || (!hasWidePairs && (!spec.conditional() || spec.band().asOf()));
    }

    private boolean mayExceedBudget(WorkUnit unit) {
        double pairs = (double) unit.fetch().expected().left().rows()
                * (double) unit.fetch().expected().right().rows();
        if (unit instanceof Bucket bucket) {
            return output(Math.min(pairs, coldKeyPairs)).exceeds(bucket.budget().keyOutput());
        }
        return unit instanceof Chunks tile && output(pairs).exceeds(tile.budget());
    }

    private Volume output(double pairs) {
        return new Volume(pairs, pairs * (double) counts.maxPairBytes());
    }
}
