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
 */
public record Tuning(int cores, long taskMemoryBytes, int batchRows, int minTaskRows, int maxFanOut, int sampleStride)
        implements Serializable {
    public Tuning {
        if (cores < 1 || taskMemoryBytes < 1 || batchRows < 1 || minTaskRows < 1 || maxFanOut < 2 || sampleStride < 1) {
            throw new IllegalArgumentException("sizes must be positive, and the fan-out at least 2");
        }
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
