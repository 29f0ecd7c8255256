package io.evenjoin.core.size;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.FrequentKey.Measured;
import io.evenjoin.core.size.SampleStages.Trial;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Estimates the size of a result without making it, by joining and writing samples of the real rows.
 *
 * <pre>
 *   rare keys        all rows of a few keys -------------> joined and written ---------------------+
 *   null keys        a few rows -------------------------> written --------------------------------+--> scaled up
 *   frequent keys    random rows --> Selectivity --+-----> pairs that pass, unpaired rows ---------+
 *                                                  +-----> TileSamples --> the bytes of a pair ----+
 * </pre>
 */
public final class ResultSizeEstimator {
    private static final int RARE_ROWS = 1 << 16;
    private static final int FREQUENT_ROWS = 1 << 15;

    /** The most bytes that the driver gets from one scan, however much wider the rows are than expected. */
    private static final long SCAN_BYTES = 256 << 20;

    private final Planner planner;
    private final JoinSpec spec;
    private final TrialJoin trialJoin;
    private final SampleStages stages;
    private final Forecast forecast;
    private final List<KeyCount> frequent;
    private final SampleCollector samples;

    public ResultSizeEstimator(
            Planner planner,
            TileSizeEstimator estimator,
            SampleStages stages,
            Forecast forecast,
            ExactKeyCounts exactCounts) {
        this.planner = planner;
        this.stages = stages;
        this.forecast = forecast;
        spec = planner.spec();
        trialJoin = new TrialJoin(spec, estimator);
        frequent = exactCounts.chosen().values().stream()
                .filter(FrequentKey::isFrequent)
                .toList();
        samples = new SampleCollector(
                spec, new KeyIndex(frequent.stream().mapToLong(KeyCount::hash).toArray()), stages);
    }

    /** Returns a generous guess at a product's bytes, which tells whether an estimate is worth its time. */
    public static double roughBytes(KeyCount key, Both<Double> rowBytes, int maxSideRows) {
        long shorterSide = Math.min(maxSideRows, Math.min(key.leftRows(), key.rightRows()));
        return FrequentKey.isProduct(key)
                ? FrequentKey.pairs(key) * (rowBytes.left() + rowBytes.right()) / (double) shorterSide
                : 0;
    }

    public SizeForecast estimate(int scanTasks) {
        List<FrequentKey> keys = FrequentKey.pick(frequent);
        Both<SampleRequest> rare = ofOtherRows(SampleRequest.Rows.OF_RARE_KEYS);
        Both<SampleRequest> unmatchable = ofOtherRows(SampleRequest.Rows.UNMATCHABLE);
        Stream<Both<SampleRequest>> requests =
                Stream.concat(Stream.of(rare, unmatchable), keys.stream().map(this::ofKey));
        samples.take(
                "sample", requests, Math.max(SampleCollector.SIDE_BYTES / 64, SCAN_BYTES / Math.max(1, scanTasks)));
        StoredSize rest = stages.run("sample", List.of(rareKeysTrial(rare), unmatchableTrial(unmatchable))).stream()
                .reduce(StoredSize.NONE, StoredSize::plus);
        List<Measured> measured =
                stages.run("sample", keys.stream().map(this::keyTrial).toList());
        SizeForecastBuilder estimate = new SizeForecastBuilder(spec, forecast, frequent, rest);
        Map<Measured, List<TileSample>> tileSamples = tileSamplesOf(measured);
        Iterator<TileSample.Rates> rates =
                estimateAll(tileSamples.values().stream().flatMap(List::stream).toList());
        tileSamples.forEach((key, own) ->
                estimate.add(key, Stream.generate(rates::next).limit(own.size()).toList()));
        return estimate.build();
    }

    /** Gives each key tile samples in proportion to its pairs, and at least one if it has any. */
    private Map<Measured, List<TileSample>> tileSamplesOf(List<Measured> keys) {
        double pairs = keys.stream()
                .mapToDouble(key -> key.storedPairs(spec) / key.key().chance())
                .sum();
        double visited = spec.band().exists()
                ? pairs
                : frequent.stream()
                        .mapToDouble(key -> spec.pairs(key.leftRows(), key.rightRows()))
                        .sum();
        TaskLimits limits =
                TaskLimits.of(spec, forecast.buckets(), forecast.leftRows() + forecast.rightRows(), visited);
        Map<Measured, List<TileSample>> tileSamples = new LinkedHashMap<>();
        for (Measured key : keys) {
            TileSample.Factory factory = new TileSample.Factory(
                    planner,
                    limits,
                    trialJoin.estimator().maxSideRows(),
                    key.key().count(),
                    key.selectivity().pairs());
            tileSamples.put(
                    key,
                    key.selectivity().examples().stream()
                            .limit((long) Math.ceil(Selectivity.EXAMPLES * key.storedPairs(spec) / Math.max(1, pairs)))
                            .map(example -> factory.around(example, samples.of(ofKey(key.key()))))
                            .toList());
        }
        return tileSamples;
    }

    private Iterator<TileSample.Rates> estimateAll(List<TileSample> tileSamples) {
        if (tileSamples.isEmpty()) {
            return Collections.emptyIterator();
        }
        samples.take("weigh", tileSamples.stream().map(TileSample::requests), SCAN_BYTES / 4);
        return stages.run("weigh", tileSamples.stream().map(this::tileTrial).toList())
                .iterator();
    }

    /**
     * Requests a sample of the rows outside the frequent keys. Both sides have one rate, because they must take the
     * same rare keys.
     */
    private Both<SampleRequest> ofOtherRows(SampleRequest.Rows rows) {
        Both<Double> rates = Both.of(side -> fitting(side, RARE_ROWS)
                / Math.max(
                        1,
                        side.of(forecast.leftRows(), forecast.rightRows())
                                - frequent.stream()
                                        .mapToLong(key -> key.rows(side))
                                        .sum()));
        return Both.of(side -> SampleRequest.anywhere(rows, 0, side, Math.min(rates.left(), rates.right())));
    }

    private Both<SampleRequest> ofKey(FrequentKey key) {
        return Both.of(side -> SampleRequest.anywhere(
                SampleRequest.Rows.OF_KEY,
                key.count().hash(),
                side,
                fitting(side, FREQUENT_ROWS)
                        * Math.min(1, 2 * key.samplePart())
                        / (double) Math.max(1, key.count().rows(side))));
    }

    private double fitting(Side side, int rows) {
        return Math.min(rows, SampleCollector.SIDE_BYTES / planner.rowBytes().on(side));
    }

    // A trial is shipped to a worker, so it must hold nothing but its own rows.

    private Trial<StoredSize> rareKeysTrial(Both<SampleRequest> requests) {
        TrialJoin shipped = trialJoin;
        Both<RowSample> taken = samples.of(requests);
        double rate = Math.min(taken.left().rate(), taken.right().rate());
        Both<RowSample> sample = taken.map(side -> side.atRate(rate));
        return filter -> shipped.whole(filter, sample.map(RowSample::batch)).times(1 / rate);
    }

    private Trial<StoredSize> unmatchableTrial(Both<SampleRequest> requests) {
        TrialJoin shipped = trialJoin;
        Both<RowSample> sample = samples.of(requests);
        return filter -> Stream.of(Side.values())
                .filter(shipped.spec().type()::keepsUnmatched)
                .map(side -> new StoredSize(
                                1,
                                shipped.unpairedRowBytes(side, sample.on(side).batch()))
                        .times(sample.on(side).allRows()))
                .reduce(StoredSize.NONE, StoredSize::plus);
    }

    private Trial<Measured> keyTrial(FrequentKey key) {
        TrialJoin shipped = trialJoin;
        Both<RowSample> sample = samples.of(ofKey(key));
        return filter -> key.measure(shipped, filter, sample);
    }

    private Trial<TileSample.Rates> tileTrial(TileSample tileSample) {
        TrialJoin shipped = trialJoin;
        Both<RowSample> rows = samples.of(tileSample.requests());
        return filter -> tileSample.estimate(shipped, filter, rows);
    }
}
