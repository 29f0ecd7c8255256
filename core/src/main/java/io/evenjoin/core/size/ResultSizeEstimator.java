package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.TaskLimits;
import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.Cluster.Trial;
import io.evenjoin.core.size.HeavyKey.Measured;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Measures a result without making it, by joining and writing samples of the real rows.
 *
 * <pre>
 *   light keys   all rows of a few keys -----------------> joined and written --------------------------+
 *   null keys    a few rows -----------------------------> written -------------------------------------+--> scaled up
 *   heavy keys   random rows of some --> Selectivity --+-> pairs that pass, rows left alone ------------+
 *                                                      +-> Blocks around such pairs --> bytes of a pair +
 * </pre>
 */
public final class ResultSizeEstimator {
    private static final int LIGHT_ROWS = 1 << 16;
    private static final int HEAVY_ROWS = 1 << 15;

    /** The driver gets no more from one scan, however much wider the rows are than was thought. */
    private static final long SCAN_BYTES = 256 << 20;

    private final Planner planner;
    private final JoinSpec spec;
    private final Trials trials;
    private final Cluster cluster;
    private final Forecast forecast;
    private final List<KeyCount> heavy;
    private final Samples samples;

    public ResultSizeEstimator(
            Planner planner, TileSizeEstimator scale, Cluster cluster, Forecast forecast, ExactKeyCounts census) {
        this.planner = planner;
        this.cluster = cluster;
        this.forecast = forecast;
        spec = planner.spec();
        trials = new Trials(spec, scale);
        heavy = census.chosen().values().stream().filter(HeavyKey::isHeavy).toList();
        samples = new Samples(
                spec, new KeyIndex(heavy.stream().mapToLong(KeyCount::hash).toArray()), cluster);
    }

    /** A generous guess at a product's bytes, which tells whether weighing is worth its time. */
    public static double roughBytes(KeyCount key, Both<Double> rowBytes, int blockRows) {
        long shorterSide = Math.min(blockRows, Math.min(key.leftRows(), key.rightRows()));
        return HeavyKey.isProduct(key)
                ? HeavyKey.pairs(key) * (rowBytes.left() + rowBytes.right()) / (double) shorterSide
                : 0;
    }

    public SizeForecast weigh(int scanTasks) {
        List<HeavyKey> keys = HeavyKey.pick(heavy);
        Both<Draw> light = ofRest(Draw.Rows.OF_LIGHT_KEYS);
        Both<Draw> unmatchable = ofRest(Draw.Rows.UNMATCHABLE);
        Stream<Both<Draw>> draws =
                Stream.concat(Stream.of(light, unmatchable), keys.stream().map(this::ofKey));
        samples.take("sample", draws, Math.max(Samples.SIDE_BYTES / 64, SCAN_BYTES / Math.max(1, scanTasks)));
        Size rest = cluster.run("sample", List.of(lightTrial(light), unmatchableTrial(unmatchable))).stream()
                .reduce(Size.NONE, Size::plus);
        List<Measured> measured =
                cluster.run("sample", keys.stream().map(this::keyTrial).toList());
        Estimate estimate = new Estimate(spec, forecast, heavy, rest);
        Map<Measured, List<Block>> blocks = blocksOf(measured);
        Iterator<Block.Rates> rates =
                weighAll(blocks.values().stream().flatMap(List::stream).toList());
        blocks.forEach((key, own) ->
                estimate.add(key, Stream.generate(rates::next).limit(own.size()).toList()));
        return estimate.prediction();
    }

    /** Each key gets blocks in proportion to its pairs, and at least one if it has any. */
    private Map<Measured, List<Block>> blocksOf(List<Measured> keys) {
        double pairs = keys.stream()
                .mapToDouble(key -> key.storedPairs(spec) / key.key().chance())
                .sum();
        double visited = spec.band().exists()
                ? pairs
                : heavy.stream()
                        .mapToDouble(key -> spec.pairs(key.leftRows(), key.rightRows()))
                        .sum();
        TaskLimits limits =
                TaskLimits.of(spec.tuning(), forecast.buckets(), forecast.leftRows() + forecast.rightRows(), visited);
        Map<Measured, List<Block>> blocks = new LinkedHashMap<>();
        for (Measured key : keys) {
            Block.Shape shape = new Block.Shape(
                    planner,
                    limits,
                    trials.scale().blockRows(),
                    key.key().count(),
                    key.selectivity().pairs());
            blocks.put(
                    key,
                    key.selectivity().examples().stream()
                            .limit((long) Math.ceil(Selectivity.EXAMPLES * key.storedPairs(spec) / Math.max(1, pairs)))
                            .map(example -> shape.around(example, samples.of(ofKey(key.key()))))
                            .toList());
        }
        return blocks;
    }

    private Iterator<Block.Rates> weighAll(List<Block> blocks) {
        if (blocks.isEmpty()) {
            return Collections.emptyIterator();
        }
        samples.take("weigh", blocks.stream().map(Block::draws), SCAN_BYTES / 4);
        return cluster.run("weigh", blocks.stream().map(this::blockTrial).toList())
                .iterator();
    }

    /** Light keys must be the same on both sides, so both have one rate. */
    private Both<Draw> ofRest(Draw.Rows rows) {
        Both<Double> rates = Both.of(side -> fitting(side, LIGHT_ROWS)
                / Math.max(
                        1,
                        side.of(forecast.leftRows(), forecast.rightRows())
                                - heavy.stream()
                                        .mapToLong(key -> key.rows(side))
                                        .sum()));
        return Both.of(side -> Draw.anywhere(rows, 0, side, Math.min(rates.left(), rates.right())));
    }

    private Both<Draw> ofKey(HeavyKey key) {
        return Both.of(side -> Draw.anywhere(
                Draw.Rows.OF_KEY,
                key.count().hash(),
                side,
                fitting(side, HEAVY_ROWS)
                        * Math.min(1, 2 * key.budget())
                        / (double) Math.max(1, key.count().rows(side))));
    }

    private double fitting(Side side, int rows) {
        return Math.min(rows, Samples.SIDE_BYTES / planner.rowBytes().on(side));
    }

    // A trial is shipped to a worker, so it must hold nothing but its own rows.

    private Trial<Size> lightTrial(Both<Draw> draws) {
        Trials shipped = trials;
        Both<RowSample> taken = samples.of(draws);
        double rate = Math.min(taken.left().rate(), taken.right().rate());
        Both<RowSample> sample = taken.map(side -> side.atRate(rate));
        return filter -> shipped.whole(filter, sample.map(RowSample::batch)).times(1 / rate);
    }

    private Trial<Size> unmatchableTrial(Both<Draw> draws) {
        Trials shipped = trials;
        Both<RowSample> sample = samples.of(draws);
        return filter -> Stream.of(Side.values())
                .filter(shipped.spec().type()::keepsUnmatched)
                .map(side -> new Size(
                                1, shipped.bytesAlone(side, sample.on(side).batch()))
                        .times(sample.on(side).allRows()))
                .reduce(Size.NONE, Size::plus);
    }

    private Trial<Measured> keyTrial(HeavyKey key) {
        Trials shipped = trials;
        Both<RowSample> sample = samples.of(ofKey(key));
        return filter -> key.measure(shipped, filter, sample);
    }

    private Trial<Block.Rates> blockTrial(Block block) {
        Trials shipped = trials;
        Both<RowSample> rows = samples.of(block.draws());
        return filter -> block.weigh(shipped, filter, rows);
    }
}
