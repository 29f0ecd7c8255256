package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.Tuning;

/**
 * How heavy one task may be: an eighth of a core's share, so that placement has small enough parts to even out. Rows
 * and pairs have separate limits, because a pair in a tile costs a hundredth of the time of a row that is moved.
 *
 * @param taskPairs the pairs that it looks at, whether they pass the condition or not
 * @param taskInput its part of the rows that the job reads
 * @param taskLoad its part of the load that the job is sure to have
 */
public record TaskLimits(long taskRows, double taskPairs, int minTaskRows, Volume taskInput, Volume taskLoad) {
    private static final int TASKS_PER_CORE = 8;

    /** With this many equal keys for each, the busiest of a thousand cores gets about 1.3 times the average by chance. */
    private static final int EVEN_KEYS_PER_CORE = 128;

    /** A task may have this many times its part of the bytes. A pair is two rows wide, and keys differ a little anyway. */
    static final int TOLERATED_WIDTH = 2;

    /** A task numbers its rows with integers. */
    private static final long MAX_TASK_ROWS = 1 << 28;

    /** @param pairs those of the keys known so far; the rest are taken to emit about as many rows as they read */
    public static TaskLimits of(Tuning tuning, int buckets, long inputRows, double pairs) {
        int tasks = tuning.cores() * TASKS_PER_CORE;
        return new TaskLimits(
                Math.max(tuning.minTaskRows(), Math.min(inputRows / Math.max(tasks, buckets), MAX_TASK_ROWS)),
                Math.max(tuning.minTaskRows(), (2.0 * inputRows + pairs) / tasks),
                tuning.minTaskRows(),
                Volume.UNLIMITED,
                Volume.UNLIMITED);
    }

    /** Once the mappers have counted the input, in bytes too. */
    public TaskLimits measured(Tuning tuning, Volume input, Volume load) {
        double part = 1.0 / (tuning.cores() * TASKS_PER_CORE);
        Volume least = new Volume(minTaskRows, (double) minTaskRows * Long.BYTES);
        return new TaskLimits(
                taskRows,
                taskPairs,
                minTaskRows,
                input.times(part).atLeast(least),
                load.times(part).atLeast(least));
    }

    public TaskLimits withPairsTimes(int factor) {
        return new TaskLimits(taskRows, factor * taskPairs, minTaskRows, taskInput, taskLoad.times(factor));
    }

    /** What a task may read: so many rows, unless they are much wider than the job's others. */
    public Volume input(long rows) {
        return new Volume((double) rows, TOLERATED_WIDTH * taskInput.bytes());
    }

    /** For a key of this size. If its rows are much wider than the others, fewer of them make a task. */
    public TaskLimits forKey(Volume input) {
        double rows = input(taskRows).bytes() * input.rows() / Math.max(1, input.bytes());
        return new TaskLimits(
                (long) Math.max(1, Math.min((double) taskRows, rows)), taskPairs, minTaskRows, taskInput, taskLoad);
    }

    /** Whether a key is too heavy to be hashed into a bucket, where it may meet another like it. */
    public boolean isHot(double rows, double pairs) {
        return rows > Math.max(minTaskRows, taskRows / 2) || pairs > Math.max(minTaskRows, taskPairs / 4);
    }

    /**
     * A bucket passes on a key with more pairs. Twice the bar for hot, so that a rough estimate costs no round; and more,
     * where such keys are so many that hashing evens them out.
     *
     * @param corePairs what the buckets hold for each core, at least
     */
    public double bucketKeyPairs(double corePairs) {
        return Math.max(Math.max(minTaskRows, taskPairs / 2), corePairs / EVEN_KEYS_PER_CORE);
    }

    /** The same bar for what a key emits, which a condition or wide rows set apart from its pairs. */
    public Volume bucketKeyOutput(Volume coreOutput) {
        return new Volume(Math.max(minTaskRows, taskLoad.rows() / 2), TOLERATED_WIDTH * taskLoad.bytes() / 2)
                .atLeast(coreOutput.times(1.0 / EVEN_KEYS_PER_CORE));
    }
}
