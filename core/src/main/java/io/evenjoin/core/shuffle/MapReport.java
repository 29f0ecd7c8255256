package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Map;

/**
 * What one mapper read, and how much it wrote for each partition.
 *
 * @param hotKeyValues the hot keys that it saw, by hash
 * @param dominantKeys a lower bound on the bytes of its buckets' largest keys, by hash
 */
public record MapReport(
        int mapper, long bytesRead, Both<Sent> sent, Map<Long, HotKeyValue> hotKeyValues, Map<Long, Long> dominantKeys)
        implements Serializable {
    /**
     * The counts of one side. They are in arrays and not objects, because a large job reports millions of them.
     *
     * @param rowsOfOtherKeys those of the dropped rows that are outside the {@link Routes#keys}
     */
    public record Sent(
            long rowsRead,
            long rowsDropped,
            long maxRowBytes,
            int[] partitions,
            long[] stats,
            Map<Integer, BandStats> bandStats,
            long rowsOfOtherKeys)
            implements Serializable {
        static final int STATS_WORDS = 3;
        static final Sent NOTHING = new Sent(0, 0, 0, new int[0], new long[0], Map.of());

        /** For routes of all keys. */
        public Sent(
                long rowsRead,
                long rowsDropped,
                long maxRowBytes,
                int[] partitions,
                long[] stats,
                Map<Integer, BandStats> bandStats) {
            this(rowsRead, rowsDropped, maxRowBytes, partitions, stats, bandStats, 0);
        }

        /** Returns the statistics of {@code partitions[index]}. */
        public RowStats stats(int index) {
            return RowStats.in(stats, index);
        }

        long bytes() {
            long bytes = 0;
            for (int index = 0; index < partitions.length; index++) {
                bytes += stats(index).bytes();
            }
            return bytes;
        }

        /** Relies on the partitions being in ascending order. */
        int partitionsBelow(int partition) {
            int found = Arrays.binarySearch(partitions, partition);
            return found >= 0 ? found : -found - 1;
        }
    }

    /** Sums up the counts and checksums of all its blocks. */
    long checksum() {
        long sum = 0;
        for (Side side : Side.values()) {
            for (long word : sent.on(side).stats()) {
                sum += word;
            }
        }
        return sum;
    }

    public long rowsRead() {
        return sent.on(Side.LEFT).rowsRead() + sent.on(Side.RIGHT).rowsRead();
    }
}
