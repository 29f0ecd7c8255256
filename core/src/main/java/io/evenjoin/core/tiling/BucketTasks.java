package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.TilePlan;
import io.evenjoin.core.task.TilePlan.Budget;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes a task of each bucket that has rows, with a budget for its output. A bucket whose input alone is too heavy is not
 * joined: the next round hashes its keys anew.
 */
public final class BucketTasks {
    /** Half a core's share. */
    private static final int MAX_TASKS = 4;

    /** Where a core has only a few buckets, an ordinary one must still pass. In times the mean bucket. */
    private static final int MIN_INPUT = 3;

    private static final int MIN_OUTPUT = 6;

    /** Even buckets emit about twice {@link BucketPairs#median} each, and the median of a few is rough. */
    private static final int MEDIANS = 16;

    /** From these rounds on a bucket is taken as it comes, which bounds the rounds. */
    private static final int LAST_OUTPUT_ROUND = 3;

    private static final int LAST_INPUT_ROUND = 4;

    private final JoinSpec spec;
    private final TaskLimits limits;
    private final int round;
    private final List<Fetch> all;
    private final Volume mean;

    public BucketTasks(JoinSpec spec, TaskLimits limits, ShuffleCounts counts) {
        this.spec = spec;
        this.limits = limits;
        round = counts.routes().round();
        all = IntStream.range(0, counts.routes().buckets())
                .mapToObj(counts.buckets()::whole)
                .toList();
        mean = all.stream().map(Fetch::volume).reduce(Volume.NONE, Volume::plus).times(1.0 / Math.max(1, all.size()));
    }

    public List<Task> tasks() {
        Budget budget = budget();
        return all.stream()
                .filter(fetch -> fetch.rows() > 0 && !isTooHeavy(fetch))
                .map(fetch -> Task.ofGuessed(new TilePlan.Bucket(fetch, budget), fetch.volume(), List.of()))
                .toList();
    }

    /** Those that have no task. */
    public List<Fetch> tooHeavy() {
        return all.stream().filter(this::isTooHeavy).toList();
    }

    private boolean isTooHeavy(Fetch bucket) {
        return round < LAST_INPUT_ROUND
                && bucket.volume().exceeds(limits.taskInput().times(MAX_TASKS).atLeast(mean.times(MIN_INPUT)));
    }

    private Budget budget() {
        if (spec.packing().aggregated() || all.isEmpty()) {
            // A fold's tasks may run again long after this round, and what a bucket passes on depends on its memory.
            // A missed key costs a fold only its rows.
            return Budget.UNLIMITED;
        }
        List<Both<Long>> rows =
                all.stream().map(fetch -> fetch.expected().map(RowStats::rows)).toList();
        boolean emitsProducts = !spec.conditional() && !spec.packing().exists();
        double corePairs =
                emitsProducts ? BucketPairs.atLeast(rows) / spec.tuning().cores() : 0;
        double ordinaryPairs =
                Math.max(MIN_OUTPUT * mean.rows(), spec.conditional() ? 0 : MEDIANS * BucketPairs.median(rows));
        return new Budget(
                limits.bucketKeyPairs(corePairs),
                limits.bucketKeyOutput(output(corePairs)),
                round < LAST_OUTPUT_ROUND
                        ? limits.taskLoad().times(MAX_TASKS).atLeast(output(ordinaryPairs))
                        : Volume.UNLIMITED);
    }

    /** At the width that pairs have in the median bucket. */
    private Volume output(double pairs) {
        return new Volume(
                pairs,
                pairs
                        * BucketPairs.median(all.stream()
                                .mapToDouble(fetch ->
                                        RowStats.output(fetch.expected(), 1).bytes())));
    }
}
