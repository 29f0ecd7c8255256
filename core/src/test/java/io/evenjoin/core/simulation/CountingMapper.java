package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.BandStats;
import io.evenjoin.core.shuffle.HotKeyValue;
import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Makes the report of a mapper from counts alone. Under a band, rows lie evenly over a day, and windows last a second. */
final class CountingMapper {
    static final int ROW_BYTES = 60;

    private static final long DAY = 86_400_000;
    private static final long WINDOW = 1000;
    private static final HotKeyValue ONE_KEY = new HotKeyValue("", new byte[0][]);

    private final int mapper;
    private final boolean banded;
    private final Random random;
    private final Both<Map<Integer, Long>> rowsByPartition = Both.of(side -> new TreeMap<>());
    private final Both<Map<Integer, BandStats>> bandStats = Both.of(side -> new HashMap<>());
    private final Map<Long, HotKeyValue> hotKeyValues = new HashMap<>();

    CountingMapper(int mapper, boolean banded) {
        this.mapper = mapper;
        this.banded = banded;
        random = new Random(mapper);
    }

    void put(Side side, int partition, long rows) {
        if (rows > 0) {
            rowsByPartition.on(side).merge(partition, rows, Long::sum);
        }
    }

    void route(Routes.HotRoute route, Side side, long rows) {
        if (rows > 0) {
            hotKeyValues.put(route.hash(), ONE_KEY);
        }
        if (route.subPartitions().on(side) instanceof Routes.ByRange subPartitions) {
            for (int subPartition = 0; subPartition < subPartitions.count(); subPartition++) {
                long from = subPartition == 0 ? 0 : subPartitions.boundaries()[subPartition - 1];
                long to = subPartition == subPartitions.boundaries().length
                        ? DAY
                        : subPartitions.boundaries()[subPartition];
                put(side, subPartitions.firstPartition() + subPartition, rows * to / DAY - rows * from / DAY, from, to);
            }
        } else if (route.subPartitions().on(side) instanceof Routes.ByPosition subPartitions) {
            long left = rows;
            for (int run = 0; left > 0; run++, left -= Math.min(left, subPartitions.runRows())) {
                put(
                        side,
                        subPartitions.firstPartition() + run % subPartitions.count(),
                        Math.min(left, subPartitions.runRows()),
                        0,
                        DAY);
            }
        }
    }

    /** Returns the report. Rows that were read and not put in a partition count as dropped. */
    MapReport report(Both<Long> rowsRead) {
        Both<MapReport.Sent> sent = Both.of(side -> sent(side, rowsRead.on(side)));
        return new MapReport(mapper, (rowsRead.left() + rowsRead.right()) * ROW_BYTES, sent, hotKeyValues, Map.of());
    }

    /**
     * Estimates a tile's pairs. Each side's rows lie evenly between their extremes, and pair where those overlap. Only
     * right rows are intervals.
     */
    static long pairsInWindow(List<ShuffleBlock> blocks) {
        double density = WINDOW;
        long start = 0;
        long end = DAY;
        for (long width : new long[] {0, WINDOW}) {
            List<ShuffleBlock> ofSide = blocks.stream()
                    .filter(each ->
                            each.bandStats().least()[1] - each.bandStats().least()[0] == width)
                    .toList();
            long least = ofSide.stream()
                    .mapToLong(each -> each.bandStats().least()[0])
                    .min()
                    .orElse(0);
            long greatest = ofSide.stream()
                    .mapToLong(each -> each.bandStats().greatest()[0])
                    .max()
                    .orElse(0);
            density *= (double) ShuffleCounts.total(ofSide).rows() / (double) (greatest - least + 1);
            start = Math.max(start, least);
            end = Math.min(end, greatest);
        }
        return (long) (density * (double) Math.max(0, end - start));
    }

    private void put(Side side, int partition, long rows, long from, long to) {
        put(side, partition, rows);
        if (banded && rows > 0) {
            long gap = (to - from) / (rows + 1);
            long least = from + random.nextLong(2 * gap + 1) / 2;
            long greatest = to - random.nextLong(2 * gap + 1) / 2;
            long[] starts = random.longs(Math.min(rows, Math.min(64, 4 + rows / 32)), least, greatest + 1)
                    .toArray();
            long width = side == Side.LEFT ? 0 : WINDOW;
            long[][] sample = {
                starts, Arrays.stream(starts).map(start -> start + width).toArray()
            };
            bandStats
                    .on(side)
                    .put(
                            partition,
                            new BandStats(
                                    new long[] {least, least + width},
                                    new long[] {greatest, greatest + width},
                                    sample));
        }
    }

    private MapReport.Sent sent(Side side, long rowsRead) {
        int[] partitions = rowsByPartition.on(side).keySet().stream()
                .mapToInt(partition -> partition)
                .toArray();
        long[] stats = new long[3 * partitions.length];
        long dropped = rowsRead;
        int at = 0;
        for (long rows : rowsByPartition.on(side).values()) {
            stats[at] = rows;
            stats[at + 1] = rows * ROW_BYTES;
            at += 3;
            dropped -= rows;
        }
        return new MapReport.Sent(rowsRead, dropped, ROW_BYTES, partitions, stats, bandStats.on(side));
    }
}
