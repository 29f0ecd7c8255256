package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;

/**
 * How large one unit of a task may be: an eighth of a core's load, so that there are parts small enough to even out.
 * Rows and pairs have separate limits, because a pair in a tile takes a hundredth of the time of a row that is
 * shuffled.
 *
 * @param taskRows the rows that a task may read
 * @param taskPairs the candidate pairs that it may examine, whether they pass the condition or not
 * @param minTaskRows see {@link Tuning}
 * @param taskInput its part of the job's input
 * @param taskLoad its part of the load that the job is certain to have
 */
public record TaskLimits(long taskRows, double taskPairs, int minTaskRows, Volume taskInput, Volume taskLoad) {
    private static final int TASKS_PER_CORE = 8;

    /** The most tasks for each core, however short they are meant to be, because the driver must hold them all. */
    private static final int MAX_TASKS_PER_CORE = 1024;

    /**
     * The fewest tasks for each worker and narrower join. Even if all those joins keep every pair of a unit, the unit
     * is then at most a quarter of a worker's load.
     */
    private static final int SHARED_TASKS_PER_WORKER = 4;

    /**
     * Hashing evens out this many equal keys for each core: the busiest of a thousand cores gets about 1.3 times the
     * average.
     */
    private static final int EVEN_KEYS_PER_CORE = 128;

    /**
     * A task may have this many times its part of the bytes. A pair is two rows wide, and keys differ a little anyway.
     */
    private static final int TOLERATED_WIDTH = 2;

    /** The most rows of a task, which numbers them with ints. */
    private static final long MAX_TASK_ROWS = 1 << 28;

    /**
     * Returns limits in rows only, for use before the input's bytes are known.
     *
     * @param pairs the pairs of the keys known so far; the other keys are assumed to emit about as many rows as they
     *     read
     */
    public static TaskLimits of(JoinSpec spec, int buckets, long inputRows, double pairs) {
        Tuning tuning = spec.tuning();
        int tasks = tasks(spec);
        long maxRows = Math.min(MAX_TASK_ROWS, tuning.maxTaskRows());
        double maxPairs = Math.max(spec.maxTaskPairs(), pairs / tuning.cores() / MAX_TASKS_PER_CORE);
        return new TaskLimits(
                Math.max(tuning.minTaskRows(), Math.min(inputRows / Math.max(tasks, buckets), maxRows)),
                Math.max(tuning.minTaskRows(), Math.min((2.0 * inputRows + pairs) / tasks, maxPairs)),
                tuning.minTaskRows(),
                Volume.UNLIMITED,
                Volume.UNLIMITED);
    }

    /** Returns into how many units the job is divided. */
    public static int tasks(JoinSpec spec) {
        int shared = spec.tuning().workers() * spec.narrowerJoins() * SHARED_TASKS_PER_WORKER;
        return Math.max(spec.tuning().cores() * TASKS_PER_CORE, spec.hasUnplannedOutput() ? shared : 0);
    }

    /** Adds the limits in bytes, once the mappers have counted the input. */
    public TaskLimits measured(JoinSpec spec, Volume input, Volume load) {
        return new TaskLimits(taskRows, taskPairs, minTaskRows, partOf(input, spec), partOf(load, spec));
    }

    /** Returns a task's part of a whole, which is at least {@link #minTaskRows} rows of its average width. */
    private Volume partOf(Volume whole, JoinSpec spec) {
        double rowBytes = Math.max(Long.BYTES, whole.bytes() / Math.max(1, whole.rows()));
        return whole.times(1.0 / tasks(spec)).atLeast(new Volume(minTaskRows, minTaskRows * rowBytes));
    }

    public TaskLimits withPairsTimes(int factor) {
        return new TaskLimits(taskRows, factor * taskPairs, minTaskRows, taskInput, taskLoad.times(factor));
    }

    /** Returns the most input for a task: this many rows, or fewer if they are much wider than the job's average. */
    public Volume input(long rows) {
        return new Volume((double) rows, TOLERATED_WIDTH * taskInput.bytes());
    }

    /**
     * Returns the limits for a key of this size. If its rows are much wider than average, fewer of them make a task.
     */
    public TaskLimits forKey(Volume input) {
        double rows = input(taskRows).bytes() * input.rows() / Math.max(1, input.bytes());
        return new TaskLimits(
                (long) Math.max(1, Math.min((double) taskRows, rows)), taskPairs, minTaskRows, taskInput, taskLoad);
    }

    /** Whether a key is too heavy to be hashed into a bucket, which may get another key like it. */
    public boolean isHot(double rows, double pairs) {
        return rows > Math.max(minTaskRows, taskRows / 2) || pairs > Math.max(minTaskRows, taskPairs / 4);
    }

    /**
     * Returns the pairs above which a bucket defers a key. That is twice the threshold of {@link #isHot}, so that a
     * rough estimate costs no round; or more, if such keys are so many that hashing evens them out.
     *
     * @param corePairs a lower bound on the buckets' pairs for each core
     */
    public double bucketKeyPairs(double corePairs) {
        return Math.max(Math.max(minTaskRows, taskPairs / 2), corePairs / EVEN_KEYS_PER_CORE);
    }

    /**
     * Like {@link #bucketKeyPairs}, for a key's output, which differs from its pairs under a condition or with wide
     * rows.
     */
    public Volume bucketKeyOutput(Volume coreOutput) {
        return new Volume(Math.max(minTaskRows, taskLoad.rows() / 2), TOLERATED_WIDTH * taskLoad.bytes() / 2)
                .atLeast(coreOutput.times(1.0 / EVEN_KEYS_PER_CORE));
    }
}
