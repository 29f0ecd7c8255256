package io.evenjoin.core.size;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCensus;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.result.Tile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Measures the bytes of a result without making it. The large products are counted exactly, and a few blocks of their
 * real rows, spread evenly over all their pairs, are put on the {@link Scale}.
 *
 * <pre>
 *   the products' pairs   |        key A        |  key B  | C |
 *   blocks                  ^    ^    ^    ^      ^    ^     ^      each: a stretch of the key's rows on either side
 * </pre>
 */
public final class Weigher {
    private static final int BLOCKS = 8;

    /** A key with fewer rows on a side shares its row groups, so a block of it alone would weigh too much. */
    private static final int MIN_PRODUCT_ROWS = 128;

    /** The cheapest of the blocks is hardly ever above the median, and half of all blocks cost at least the median. */
    private static final double CERTAIN_SHARE = 0.5;

    private final Planner planner;
    private final Scale scale;
    private final List<KeyCensus> byTask;
    private final List<KeyCount> products;
    private final double pairs;
    private final Map<Integer, Map<Long, Integer>> quotas = new HashMap<>();

    /** The rows of a key that these scan tasks begin with. */
    private record Stretch(long hash, Side side, int rows, List<Integer> tasks) {}

    /** @param byTask the census of each scan task */
    public Weigher(Planner planner, Scale scale, List<KeyCensus> byTask) {
        this.planner = planner;
        this.scale = scale;
        this.byTask = byTask;
        products = KeyCensus.merge(byTask).chosen().values().stream()
                .filter(key -> planner.spec().type().emitsPairs() && isProduct(key))
                .filter(key -> !planner.spec().packs(key.leftRows(), key.rightRows()))
                .sorted(Comparator.comparingLong(KeyCount::hash))
                .toList();
        pairs = products.stream().mapToDouble(Weigher::pairs).sum();
    }

    /** A generous guess at a product's bytes, which tells whether weighing is worth its time. */
    public static double roughBytes(KeyCount key, Both<Double> rowBytes, int blockRows) {
        long shorterSide = Math.min(blockRows, Math.min(key.leftRows(), key.rightRows()));
        return isProduct(key) ? pairs(key) * (rowBytes.left() + rowBytes.right()) / (double) shorterSide : 0;
    }

    /**
     * @param storedBytes the size of each table's files
     * @param collector takes each scan task's specimens, given the quotas of those tasks that have any
     */
    public Prediction weigh(
            Forecast forecast,
            Both<Long> storedBytes,
            Function<Map<Integer, Map<Long, Integer>>, List<Map<Long, Specimen>>> collector) {
        double otherBytes = otherBytes(forecast, storedBytes);
        if (products.isEmpty()) {
            return new Prediction(forecast, 0, otherBytes);
        }
        List<Both<Stretch>> blocks = IntStream.range(0, BLOCKS)
                .mapToObj(block -> blockAt((block + 0.5) / BLOCKS))
                .toList();
        List<Map<Long, Specimen>> specimens = collector.apply(quotas);
        DoubleSummaryStatistics rates = blocks.parallelStream()
                .map(block -> block.map(stretch -> chunk(stretch, specimens)))
                .mapToDouble(chunks -> scale.bytesPerRow(new Tile(chunks.left(), chunks.right())))
                .summaryStatistics();
        return new Prediction(
                forecast,
                planner.spec().conditional() ? 0 : CERTAIN_SHARE * rates.getMin() * pairs,
                otherBytes + rates.getAverage() * pairs);
    }

    /** Outside the products, a row takes about the room that it took in its table, and its repeats take little. */
    private double otherBytes(Forecast forecast, Both<Long> storedBytes) {
        double rows = Math.max(0, forecast.estimatedRows().doubleValue() - pairs);
        double left = storedBytes.left() * Math.min(1, rows / (double) Math.max(1, forecast.leftRows()));
        double right = storedBytes.right() * Math.min(1, rows / (double) Math.max(1, forecast.rightRows()));
        return planner.spec().type().emitsPairs() ? left + right : left;
    }

    private Both<Stretch> blockAt(double fraction) {
        double ahead = fraction * pairs;
        int index = 0;
        while (index < products.size() - 1 && ahead >= pairs(products.get(index))) {
            ahead -= pairs(products.get(index++));
        }
        KeyCount key = products.get(index);
        double withinKey = ahead / pairs(key);
        return Both.of(side -> stretch(key, side, (long) (withinKey * (double) key.rows(side))));
    }

    /** Begins with the task that holds that row of the key, and goes on around the tasks until it has a block's rows. */
    private Stretch stretch(KeyCount key, Side side, long firstRow) {
        double fitting = Math.ceil(Specimen.MAX_BYTES / planner.rowBytes().on(side));
        int rows = (int) Math.min(fitting, (double) Math.min(scale.blockRows(), key.rows(side)));
        int task = 0;
        for (long ahead = firstRow; task < byTask.size() - 1 && ahead >= rowsIn(task, key, side); task++) {
            ahead -= rowsIn(task, key, side);
        }
        List<Integer> tasks = new ArrayList<>();
        for (int owed = rows; owed > 0; task = (task + 1) % byTask.size()) {
            int quota = (int) Math.min(owed, rowsIn(task, key, side));
            if (quota > 0) {
                quotas.computeIfAbsent(task, any -> new HashMap<>()).merge(key.hash(), quota, Math::max);
                tasks.add(task);
                owed -= quota;
            }
        }
        return new Stretch(key.hash(), side, rows, tasks);
    }

    private Tile.Chunk chunk(Stretch stretch, List<Map<Long, Specimen>> specimens) {
        BatchBuilder builder = new BatchBuilder(planner.spec().shapes().on(stretch.side()), stretch.rows());
        for (int task : stretch.tasks()) {
            Specimen specimen = specimens.get(task).get(stretch.hash());
            builder.unpack(specimen.packed(), specimen.rows());
        }
        int rows = Math.min(stretch.rows(), builder.rows());
        return new Tile.Chunk(builder.build(), IntStream.range(0, rows).toArray(), 0, rows);
    }

    private long rowsIn(int task, KeyCount key, Side side) {
        KeyCount counted = byTask.get(task).chosen().get(key.hash());
        return counted == null ? 0 : counted.rows(side);
    }

    private static boolean isProduct(KeyCount key) {
        return Math.min(key.leftRows(), key.rightRows()) >= MIN_PRODUCT_ROWS;
    }

    private static double pairs(KeyCount key) {
        return (double) key.leftRows() * (double) key.rightRows();
    }
}
