package io.evenjoin.core.report;

import io.evenjoin.core.batch.Volume;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What a join did, from measured counts in the attempts that won.
 *
 * @param workers every place that the application had during the job, even if other jobs held it
 * @param hotKeys heaviest first
 * @param sentRatio the bytes sent, over those that a plain hash shuffle would send
 * @param seed that of the job's hash function, with which a run can be repeated
 * @param largestScan the most rows, and the most bytes, that one task read of a side
 */
public record JoinReport(
        RowCounts counts,
        List<WorkerLoad> workers,
        List<HotKey> hotKeys,
        List<StageSpan> stages,
        int rounds,
        long spilledBytes,
        long shuffledBytes,
        double sentRatio,
        long seed,
        Volume largestScan,
        KeysFirstReport keysFirst) {
    private static final double PROMISED_RATIO = 2.0;
    private static final double MIN_WARNED_PAIRS = 1e8;
    private static final int WARNED_PAIRS_PER_ROW = 100;

    /**
     * The least average load for which the bound is promised. In a smaller job, one task is too large a part of a
     * worker's load.
     */
    private static final long MIN_PROMISED_ROWS = 100_000;

    /** The report of a join that did not read its keys first. */
    public JoinReport(
            RowCounts counts,
            List<WorkerLoad> workers,
            List<HotKey> hotKeys,
            List<StageSpan> stages,
            int rounds,
            long spilledBytes,
            long shuffledBytes,
            double sentRatio,
            long seed,
            Volume largestScan) {
        this(
                counts,
                workers,
                hotKeys,
                stages,
                rounds,
                spilledBytes,
                shuffledBytes,
                sentRatio,
                seed,
                largestScan,
                KeysFirstReport.NONE);
    }

    /** A report that does not know the largest scan. */
    public JoinReport(
            RowCounts counts,
            List<WorkerLoad> workers,
            List<HotKey> hotKeys,
            List<StageSpan> stages,
            int rounds,
            long spilledBytes,
            long shuffledBytes,
            double sentRatio,
            long seed) {
        this(counts, workers, hotKeys, stages, rounds, spilledBytes, shuffledBytes, sentRatio, seed, Volume.NONE);
    }

    /** Returns the busiest worker's load, in rows, divided by the average of all workers, idle and lost ones included. */
    public double loadRatio() {
        return ratio(WorkerLoad::load);
    }

    /** Like {@link #loadRatio}, in bytes, where another worker may be the busiest. */
    public double byteLoadRatio() {
        return ratio(WorkerLoad::loadBytes);
    }

    /**
     * Returns the most that any worker had, in rows, of its share by the time that it was available. It is empty if those
     * times were not measured.
     */
    public OptionalDouble loadRatioByTime() {
        return ratioByTime(WorkerLoad::load);
    }

    /** Like {@link #loadRatioByTime}, in bytes. */
    public OptionalDouble byteLoadRatioByTime() {
        return ratioByTime(WorkerLoad::loadBytes);
    }

    /** Returns both ratios by time as a sentence, if some worker was there for only a part of the job. */
    public Optional<String> loadByTime() {
        return workers.stream().allMatch(WorkerLoad::upThroughout)
                        || loadRatioByTime().isEmpty()
                ? Optional.empty()
                : Optional.of("By available time, the busiest worker had %s times its share in rows, and %s in bytes."
                        .formatted(
                                Units.ratio(loadRatioByTime().getAsDouble()),
                                Units.ratio(byteLoadRatioByTime().getAsDouble())));
    }

    /** Returns a warning for the user, if the job was large enough for the load bound and missed it. */
    public Optional<String> loadWarning() {
        boolean missed = Math.max(loadRatio(), byteLoadRatio()) > PROMISED_RATIO;
        return missed && average(WorkerLoad::load) >= MIN_PROMISED_ROWS
                ? Optional.of(
                        "The load was uneven: the busiest worker had %s times the average in rows and %s in bytes, where the bound is 2. This affects the time only, not the result."
                                        .formatted(Units.ratio(loadRatio()), Units.ratio(byteLoadRatio()))
                                + undividedScan()
                                + absentWorkers()
                                + loadByTime().map(" "::concat).orElse(""))
                : Optional.empty();
    }

    /** Returns a warning for a join whose condition was tested on every pair, if those were many and few of them passed. */
    public Optional<String> everyPairWarning() {
        BigInteger pairs = hotKeys.stream().map(HotKey::pairs).reduce(BigInteger.ZERO, BigInteger::add);
        return pairs.doubleValue()
                        > Math.max(
                                MIN_WARNED_PAIRS,
                                WARNED_PAIRS_PER_ROW * counts.result().doubleValue())
                ? Optional.of(
                        "The condition has no window or inequality between the tables, so it was tested on every pair of equal keys. The hot keys have %s."
                                .formatted(Units.count(pairs)))
                : Optional.empty();
    }

    /** Returns this report for a result that a projection has made longer, or shorter, than the join. */
    public JoinReport withProjected(long addedRows) {
        return withCounts(counts.withProjected(addedRows));
    }

    public JoinReport withCounts(RowCounts others) {
        return new JoinReport(
                others,
                workers,
                hotKeys,
                stages,
                rounds,
                spilledBytes,
                shuffledBytes,
                sentRatio,
                seed,
                largestScan,
                keysFirst);
    }

    /** Returns this report with more output for some executors, by their names. */
    public JoinReport withOutput(Map<String, Volume> byWorker) {
        List<WorkerLoad> loads = new ArrayList<>(workers);
        byWorker.forEach((name, output) ->
                loads.replaceAll(worker -> worker.includes(name) ? worker.plusOutput(output) : worker));
        return new JoinReport(
                counts,
                loads,
                hotKeys,
                stages,
                rounds,
                spilledBytes,
                shuffledBytes,
                sentRatio,
                seed,
                largestScan,
                keysFirst);
    }

    /** Returns this report without the values of its keys. */
    public JoinReport redacted() {
        List<HotKey> keys = IntStream.range(0, hotKeys.size())
                .mapToObj(rank -> hotKeys.get(rank).redacted(rank))
                .toList();
        return new JoinReport(
                counts,
                workers,
                keys,
                stages,
                rounds,
                spilledBytes,
                shuffledBytes,
                sentRatio,
                seed,
                largestScan,
                keysFirst);
    }

    public long keysOn(KeyPath path) {
        return hotKeys.stream().filter(key -> key.path() == path).count();
    }

    /** Names a scan task that breaks the bound wherever it runs, if there was one. */
    private String undividedScan() {
        double times = largestScan.over(new Volume(average(WorkerLoad::load), average(WorkerLoad::loadBytes)));
        return times > PROMISED_RATIO
                ? " One task read %s times the average by itself, from an input that cannot be divided, such as a gzip file or one partition that Spark computes. Split that input."
                        .formatted(Units.ratio(times))
                : "";
    }

    private String absentWorkers() {
        long away = workers.stream().filter(worker -> !worker.upThroughout()).count();
        return away > 0
                ? " Of its %d workers, %d came late, were lost, or were held by other jobs."
                        .formatted(workers.size(), away)
                : "";
    }

    private double ratio(ToDoubleFunction<WorkerLoad> load) {
        double average = average(load);
        return average == 0 ? 1 : workers.stream().mapToDouble(load).max().orElseThrow() / average;
    }

    private OptionalDouble ratioByTime(ToDoubleFunction<WorkerLoad> load) {
        double millis = average(WorkerLoad::availableMillis);
        if (millis == 0 || workers.stream().anyMatch(worker -> worker.load() > 0 && worker.availableMillis() == 0)) {
            return OptionalDouble.empty();
        }
        double rate = average(load) / millis;
        double highest = workers.stream()
                .mapToDouble(worker -> load.applyAsDouble(worker) / (double) Math.max(1, worker.availableMillis()))
                .max()
                .orElseThrow();
        return OptionalDouble.of(rate == 0 ? 1 : highest / rate);
    }

    private double average(ToDoubleFunction<WorkerLoad> load) {
        return workers.stream().mapToDouble(load).average().orElse(0);
    }
}
