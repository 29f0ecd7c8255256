package io.evenjoin.core.shuffle;

import static io.evenjoin.core.shuffle.MapReport.Sent.STATS_WORDS;

/** The statistics of some consecutive buckets. A mapper of a second pass has rows for only a few of all buckets. */
final class BucketWindow {
    private int from;
    private int to;
    private long[] words = new long[0];

    int size() {
        return to - from;
    }

    RowStats stats(int bucket) {
        return bucket < from || bucket >= to ? RowStats.NONE : RowStats.in(words, bucket - from);
    }

    /** Adds the first {@code count} partitions of a report. */
    void add(MapReport.Sent sent, int count) {
        int[] buckets = sent.partitions();
        long[] added = sent.stats();
        if (count > 0) {
            cover(buckets[0], buckets[count - 1] + 1);
        }
        for (int index = 0; index < count; index++) {
            int at = (buckets[index] - from) * STATS_WORDS;
            for (int word = 0; word < STATS_WORDS; word++) {
                words[at + word] += added[index * STATS_WORDS + word];
            }
        }
    }

    void add(BucketWindow other) {
        if (other.size() > 0) {
            cover(other.from, other.to);
        }
        int at = (other.from - from) * STATS_WORDS;
        for (int word = 0; word < other.words.length; word++) {
            words[at + word] += other.words[word];
        }
    }

    private void cover(int fromBucket, int toBucket) {
        if (size() == 0) {
            from = fromBucket;
            to = fromBucket;
        }
        if (fromBucket < from || toBucket > to) {
            int first = Math.min(from, fromBucket);
            to = Math.max(to, toBucket);
            long[] wider = new long[(to - first) * STATS_WORDS];
            System.arraycopy(words, 0, wider, (from - first) * STATS_WORDS, words.length);
            words = wider;
            from = first;
        }
    }
}
