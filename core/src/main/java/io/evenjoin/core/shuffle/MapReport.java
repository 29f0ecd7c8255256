package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.Map;

/**
 * What one mapper read and where it put it.
 *
 * @param hotKeyValues the hot keys that it saw, by hash
 * @param dominantKeys the bytes that the heaviest keys of its buckets have at least, by hash
 */
public record MapReport(
        int mapper, long bytesRead, Both<Sent> sent, Map<Long, HotKeyValue> hotKeyValues, Map<Long, Long> dominantKeys)
        implements Serializable {
    /** One side's rows. Arrays, not objects: a large job reports millions of these counts. */
    public record Sent(
            long rowsRead, long rowsDropped, int[] partitions, long[] stats, Map<Integer, BandStats> bandStats)
            implements Serializable {
        static final int STATS_WORDS = 3;
        static final Sent NOTHING = new Sent(0, 0, new int[0], new long[0], Map.of());

        /** The tally of {@code partitions[index]}. */
        public RowStats stats(int index) {
            return RowStats.in(stats, index);
        }
    }

    public long rowsRead() {
        return sent.on(Side.LEFT).rowsRead() + sent.on(Side.RIGHT).rowsRead();
    }
}
