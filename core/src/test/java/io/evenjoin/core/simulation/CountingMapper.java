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
    private final Both<Map<Integer, Long>> rowsBySlot = Both.of(side -> new TreeMap<>());
    private final Both<Map<Integer, BandStats>> spreads = Both.of(side -> new HashMap<>());
    private final Map<Long, HotKeyValue> sightings = new HashMap<>();

    CountingMapper(int mapper, boolean banded) {
        this.mapper = mapper;
        this.banded = banded;
        random = new Random(mapper);
    }

    void put(Side side, int slot, long rows) {
        if (rows > 0) {
            rowsBySlot.on(side).merge(slot, rows, Long::sum);
        }
    }

    void deal(Routes.HotRoute route, Side side, long rows) {
        if (rows > 0) {
            sightings.put(route.hash(), ONE_KEY);
        }
        if (route.lanes().on(side) instanceof Routes.ByRange lanes) {
            for (int lane = 0; lane < lanes.count(); lane++) {
                long from = lane == 0 ? 0 : lanes.cuts()[lane - 1];
                long to = lane == lanes.cuts().length ? DAY : lanes.cuts()[lane];
                put(side, lanes.firstSlot() + lane, rows * to / DAY - rows * from / DAY, from, to);
            }
        } else if (route.lanes().on(side) instanceof Routes.ByPosition lanes) {
            long left = rows;
            for (int run = 0; left > 0; run++, left -= Math.min(left, lanes.runRows())) {
                put(side, lanes.firstSlot() + run % lanes.count(), Math.min(left, lanes.runRows()), 0, DAY);
            }
        }
    }

    /** Whatever was read and not put in a slot counts as dropped. */
    MapReport report(Both<Long> rowsRead) {
        Both<MapReport.Sent> sent = Both.of(side -> sent(side, rowsRead.on(side)));
        return new MapReport(mapper, (rowsRead.left() + rowsRead.right()) * ROW_BYTES, sent, sightings, Map.of());
    }

    /** Each side's rows lie evenly between their extremes, and pair where those overlap. Only right rows have a width. */
    static long pairsInWindow(List<ShuffleBlock> parcels) {
        double density = WINDOW;
        long start = 0;
        long end = DAY;
        for (long width : new long[] {0, WINDOW}) {
            List<ShuffleBlock> ofSide = parcels.stream()
                    .filter(each -> each.spread().least()[1] - each.spread().least()[0] == width)
                    .toList();
            long least = ofSide.stream()
                    .mapToLong(each -> each.spread().least()[0])
                    .min()
                    .orElse(0);
            long greatest = ofSide.stream()
                    .mapToLong(each -> each.spread().greatest()[0])
                    .max()
                    .orElse(0);
            density *= (double) ShuffleCounts.total(ofSide).rows() / (double) (greatest - least + 1);
            start = Math.max(start, least);
            end = Math.min(end, greatest);
        }
        return (long) (density * (double) Math.max(0, end - start));
    }

    private void put(Side side, int slot, long rows, long from, long to) {
        put(side, slot, rows);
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
            spreads.on(side)
                    .put(
                            slot,
                            new BandStats(
                                    new long[] {least, least + width},
                                    new long[] {greatest, greatest + width},
                                    sample));
        }
    }

    private MapReport.Sent sent(Side side, long rowsRead) {
        int[] slots =
                rowsBySlot.on(side).keySet().stream().mapToInt(slot -> slot).toArray();
        long[] tallies = new long[3 * slots.length];
        long dropped = rowsRead;
        int at = 0;
        for (long rows : rowsBySlot.on(side).values()) {
            tallies[at] = rows;
            tallies[at + 1] = rows * ROW_BYTES;
            at += 3;
            dropped -= rows;
        }
        return new MapReport.Sent(rowsRead, dropped, slots, tallies, spreads.on(side));
    }
}
