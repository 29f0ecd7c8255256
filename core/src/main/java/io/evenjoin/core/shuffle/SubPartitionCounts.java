package io.evenjoin.core.shuffle;

import static io.evenjoin.core.shuffle.MapReport.Sent.STATS_WORDS;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The counts of one sub-partition's shuffle blocks. A large job has millions, so they are kept in arrays, at 28 bytes
 * each, and become objects only while they are read. All blocks must be added before any is read.
 */
final class SubPartitionCounts {
    private final int partition;
    private int size;
    private int[] mappers = new int[0];
    private long[] stats = new long[0];

    /** Null in a join without a band. */
    private BandStats[] bandStats;

    private volatile boolean sorted = true;

    SubPartitionCounts(int partition) {
        this.partition = partition;
    }

    synchronized void add(int mapper, RowStats rows, BandStats band) {
        if (size == mappers.length) {
            mappers = Arrays.copyOf(mappers, size + size / 2 + 2);
            stats = Arrays.copyOf(stats, mappers.length * STATS_WORDS);
            bandStats = bandStats == null ? null : Arrays.copyOf(bandStats, mappers.length);
        }
        if (band != null) {
            bandStats = bandStats == null ? new BandStats[mappers.length] : bandStats;
            bandStats[size] = band;
        }
        mappers[size] = mapper;
        rows.addTo(stats, size++);
        sorted = false;
    }

    /** Returns the blocks of mappers {@code [fromMapper, toMapper)}, in their order. */
    List<ShuffleBlock> blocks(int fromMapper, int toMapper) {
        return new Blocks(blocksBefore(fromMapper), blocksBefore(toMapper));
    }

    /** Returns how many blocks come from mappers with lower numbers. */
    int blocksBefore(int mapper) {
        if (!sorted) {
            sort();
        }
        int found = Arrays.binarySearch(mappers, 0, size, mapper);
        return found >= 0 ? found : -found - 1;
    }

    private synchronized void sort() {
        if (sorted) {
            return;
        }
        long[] order = new long[size];
        Arrays.setAll(order, index -> (long) mappers[index] << Integer.SIZE | index);
        Arrays.sort(order);
        long[] oldStats = stats;
        BandStats[] oldBandStats = bandStats;
        mappers = new int[size];
        stats = new long[size * STATS_WORDS];
        bandStats = oldBandStats == null ? null : new BandStats[size];
        for (int index = 0; index < size; index++) {
            int old = (int) order[index];
            mappers[index] = (int) (order[index] >>> Integer.SIZE);
            System.arraycopy(oldStats, old * STATS_WORDS, stats, index * STATS_WORDS, STATS_WORDS);
            if (bandStats != null) {
                bandStats[index] = oldBandStats[old];
            }
        }
        sorted = true;
    }

    private final class Blocks extends AbstractList<ShuffleBlock> implements RandomAccess {
        private final int from;
        private final int to;

        Blocks(int from, int to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public ShuffleBlock get(int index) {
            int at = from + Objects.checkIndex(index, size());
            return new ShuffleBlock(
                    new ShuffleBlock.Id(partition, mappers[at]),
                    RowStats.in(stats, at),
                    bandStats == null || bandStats[at] == null ? BandStats.NONE : bandStats[at]);
        }

        @Override
        public int size() {
            return to - from;
        }
    }
}
