package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.task.WorkUnit.Budget;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes a task of each non-empty bucket, with a budget for its output. A bucket whose input alone is too large gets no
 * task: the next round hashes its keys again.
 */
public final class BucketTasks {
    /** A bucket may be this many times as large as {@link TaskLimits} allow a task, which is half of a core's load. */
    private static final int MAX_SIZE_IN_TASKS = 4;

    /**
     * The limits on input and output are at least these multiples of the mean bucket's input, so that an ordinary
     * bucket passes even if each core has only a few buckets.
     */
    private static final int MIN_INPUT_IN_MEANS = 3;

    private static final int MIN_OUTPUT_IN_MEANS = 6;

    /**
     * The limit on output is also at least this multiple of {@link BucketPairs#median}. A bucket without skew emits
     * about twice that median, and the median of a few buckets is a rough estimate.
     */
    private static final int MIN_OUTPUT_IN_MEDIANS = 16;

    /** The limits are lifted in later rounds, so that buckets cannot defer their rows for ever. */
    private static final int UNLIMITED_OUTPUT_FROM_ROUND = 3;

    private static final int UNLIMITED_INPUT_FROM_ROUND = 4;

    private final JoinSpec spec;
    private final TaskLimits limits;
    private final int round;
    private final List<Fetch> all;
    private final Volume mean;

    public BucketTasks(JoinSpec spec, TaskLimits limits, ShuffleCounts counts) {
        this.spec = spec;
        this.limits = limits;
        round = counts.routes().round();
        boolean hasAllKeys = counts.routes().keys().isAll();
        all = IntStream.range(0, counts.routes().buckets())
                .mapToObj(counts.buckets()::whole)
                .filter(bucket -> hasAllKeys || bucket.rows() > 0)
                .toList();
        mean = all.stream().map(Fetch::volume).reduce(Volume.NONE, Volume::plus).times(1.0 / Math.max(1, all.size()));
    }

    public List<Task> tasks() {
        Budget budget = budget();
        return all.stream()
                .filter(fetch -> fetch.rows() > 0 && !isTooHeavy(fetch))
                .map(fetch -> Task.ofGuessed(new WorkUnit.Bucket(fetch, budget), fetch.volume(), List.of()))
                .toList();
    }

    /** Returns the buckets that get no task because their input is too large. */
    public List<Fetch> tooHeavy() {
        return all.stream().filter(this::isTooHeavy).toList();
    }

    private boolean isTooHeavy(Fetch bucket) {
        return round < UNLIMITED_INPUT_FROM_ROUND
                && bucket.volume()
                        .exceeds(limits.taskInput().times(MAX_SIZE_IN_TASKS).atLeast(mean.times(MIN_INPUT_IN_MEANS)));
    }

    private Budget budget() {
        if (all.isEmpty()) {
            return Budget.UNLIMITED;
        }
        List<Both<Long>> rows =
                all.stream().map(fetch -> fetch.expected().map(RowStats::rows)).toList();
        boolean emitsProducts = !spec.conditional() && !spec.packing().exists();
        double corePairs =
                emitsProducts ? BucketPairs.atLeast(rows) / spec.tuning().cores() : 0;
        double ordinaryPairs = Math.max(
                MIN_OUTPUT_IN_MEANS * mean.rows(),
                spec.conditional() ? 0 : MIN_OUTPUT_IN_MEDIANS * BucketPairs.median(rows));
        return new Budget(
                limits.bucketKeyPairs(corePairs),
                limits.bucketKeyOutput(output(corePairs)),
                round < UNLIMITED_OUTPUT_FROM_ROUND
                        ? limits.taskLoad().times(MAX_SIZE_IN_TASKS).atLeast(output(ordinaryPairs))
                        : Volume.UNLIMITED);
    }

    /** Returns the volume of that many pairs, at the width that pairs have in the median bucket. */
    private Volume output(double pairs) {
        return new Volume(
                pairs,
                pairs
                        * BucketPairs.median(all.stream()
                                .mapToDouble(fetch ->
                                        RowStats.output(fetch.expected(), 1).bytes())));
    }
}
