package io.evenjoin.core.plan;

import io.evenjoin.core.spec.Tuning;

/**
 * How heavy one task may be: an eighth of a core's share, so that placement has small enough parts to even out. Rows
 * and pairs have separate limits, because a pair in a tile costs a hundredth of the time of a row that is moved.
 */
public record Limits(long taskRows, double taskPairs, int minTaskRows) {
    private static final int TASKS_PER_CORE = 8;

    /** With this many equal keys for each, the busiest of a thousand cores gets about 1.3 times the average by chance. */
    private static final int EVEN_KEYS_PER_CORE = 128;

    /** A task numbers its rows with integers. */
    private static final long MAX_TASK_ROWS = 1 << 28;

    /** @param pairs those of the keys known so far; the rest are taken to emit about as many rows as they read */
    public static Limits of(Tuning tuning, int buckets, long inputRows, double pairs) {
        int tasks = tuning.cores() * TASKS_PER_CORE;
        return new Limits(
                Math.max(tuning.minTaskRows(), Math.min(inputRows / Math.max(tasks, buckets), MAX_TASK_ROWS)),
                Math.max(tuning.minTaskRows(), (2.0 * inputRows + pairs) / tasks),
                tuning.minTaskRows());
    }

    Limits withPairsTimes(int factor) {
        return new Limits(taskRows, factor * taskPairs, minTaskRows);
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
    double bucketKeyPairs(double corePairs) {
        return Math.max(Math.max(minTaskRows, taskPairs / 2), corePairs / EVEN_KEYS_PER_CORE);
    }
}
