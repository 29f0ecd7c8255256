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

    private final long[] leaders;
    private final long[] leads;

    DominantKeys(int buckets) {
        leaders = new long[buckets];
        leads = new long[buckets];
    }

    void add(Batch batch, long[] hashes, int[] partitions) {
        for (int row = 0; row < batch.rows() && leads.length > 0; row++) {
            if (partitions[row] != PartitionBuffer.DROP && partitions[row] < leads.length) {
                vote(partitions[row], hashes[row], batch.sizeBytes(row, row + 1));
            }
        }
    }

    /** Returns a lower bound on the bytes of each bucket's candidate key, by hash, for the largest candidates. */
    Map<Long, Long> heaviest() {
        return IntStream.range(0, leads.length)
                .filter(bucket -> leads[bucket] > 0)
                .boxed()
                .sorted(Comparator.comparingLong(bucket -> -leads[bucket]))
                .limit(MAX_REPORTED)
                .collect(Collectors.toMap(bucket -> leaders[bucket], bucket -> leads[bucket]));
    }

    private void vote(int bucket, long hash, long bytes) {
        leads[bucket] += hash == leaders[bucket] ? bytes : -bytes;
        if (leads[bucket] < 0) {
            leaders[bucket] = hash;
            leads[bucket] = -leads[bucket];
        }
    }
}
