package io.evenjoin.core.spec;

import java.io.Serializable;

/**
 * The sizes that a join works in. None changes its result; tests shrink them so that tiny tables take every path.
 *
 * @param cores how many tasks the cluster runs at once
 * @param taskMemoryBytes what one task may ask of the memory manager
 * @param batchRows the most rows in a scanned batch, a shuffle block or a list of pairs
 * @param minTaskRows work is never cut smaller than this, and no smaller key is hot
 * @param maxFanOut the most lanes that one task deals a key's side into in one round
 * @param sampleStride the profile looks at one row in this many
 * @param maxBuckets the most buckets of a round; one that then exceeds a task's memory splits itself, through the disk
 */
public record Tuning(
        int cores,
        long taskMemoryBytes,
        int batchRows,
        int minTaskRows,
        int maxFanOut,
        int sampleStride,
        int maxBuckets)
        implements Serializable {
    public Tuning {
        if (cores < 1
                || taskMemoryBytes < 1
                || batchRows < 1
                || minTaskRows < 1
                || maxFanOut < 2
                || sampleStride < 1
                || maxBuckets < 1) {
            throw new IllegalArgumentException("sizes must be positive, and the fan-out at least 2");
        }
    }

    /** With the usual limit on buckets. */
    public Tuning(int cores, long taskMemoryBytes, int batchRows, int minTaskRows, int maxFanOut, int sampleStride) {
        this(cores, taskMemoryBytes, batchRows, minTaskRows, maxFanOut, sampleStride, usualMaxBuckets(cores));
    }

    /** The shuffle has a block for every mapper and bucket, so buckets cannot grow in number as the input does. */
    public static int usualMaxBuckets(int cores) {
        return Math.max(4096, 4 * cores);
    }

    /** The size of the parts that a bucket is joined in: about half of a core's own cache. */
    public long cacheBytes() {
        return batchRows * 160L;
    }

    /** A smaller product is cheaper to list than to handle as a tile. */
    public int minTilePairs() {
        return batchRows / 4;
    }
}
