package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the key that has most of a bucket's bytes, by the majority vote of Boyer and Moore. A bucket that is still too
 * large after its keys have been hashed again must have such a key. The profile cannot find it, because it reads only
 * the key columns.
 */
final class DominantKeys {
    private static final int MAX_REPORTED = 64;

    private final long[] candidates;
    private final long[] margins;

    DominantKeys(int buckets) {
        candidates = new long[buckets];
        margins = new long[buckets];
    }

    void add(Batch batch, long[] hashes, int[] partitions) {
        for (int row = 0; row < batch.rows() && margins.length > 0; row++) {
            if (partitions[row] != PartitionBuffer.DROP && partitions[row] < margins.length) {
                vote(partitions[row], hashes[row], batch.sizeBytes(row, row + 1));
            }
        }
    }

    /** Returns a lower bound on the bytes of each bucket's candidate key, by hash, for the largest candidates. */
    Map<Long, Long> heaviest() {
        return IntStream.range(0, margins.length)
                .filter(bucket -> margins[bucket] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(bucket -> -margins[bucket]))
                .limit(MAX_REPORTED)
                .collect(Collectors.toMap(bucket -> candidates[bucket], bucket -> margins[bucket]));
    }

    private void vote(int bucket, long hash, long bytes) {
        margins[bucket] += hash == candidates[bucket] ? bytes : -bytes;
        if (margins[bucket] < 0) {
            candidates[bucket] = hash;
            margins[bucket] = -margins[bucket];
        }
    }
}
