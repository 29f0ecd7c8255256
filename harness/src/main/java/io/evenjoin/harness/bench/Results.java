package io.evenjoin.harness.bench;

import io.evenjoin.harness.bench.Run.Finished;
import io.evenjoin.harness.bench.Run.ReadBack;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Every run of a benchmark, and the table that sums them up. */
final class Results {
    private static final String ROW = " %-12s %-16s %-13s %6s %7s %s";
    private static final String HEADER =
            ROW.formatted("", "seconds", "CPU seconds", "out MB", "shuffle", "evenjoin against it\n");

    private final String title;
    private final long inputBytes;
    private final Map<Engine, List<Run>> runs = new LinkedHashMap<>();

    Results(String title, long inputBytes) {
        this.title = title;
        this.inputBytes = inputBytes;
    }

    String title() {
        return title;
    }

    long inputBytes() {
        return inputBytes;
    }

    Set<Engine> engines() {
        return runs.keySet();
    }

    void add(Engine engine, Run run) {
        runs.computeIfAbsent(engine, unused -> new ArrayList<>()).add(run);
    }

    /** The engine's run that did not end in the right answer, if any. */
    Optional<Run> failure(Engine engine) {
        return runs.getOrDefault(engine, List.of()).stream()
                .filter(run -> !(run instanceof Finished))
                .findFirst();
    }

    double medianSeconds(Engine engine) {
        return median(finished(engine), Finished::seconds);
    }

    /** A peer may fail; evenjoin may not, and nobody may answer wrongly. */
    boolean passed() {
        return failure(Engine.EVENJOIN).isEmpty()
                && failure(Engine.EVENJOIN_SQL).isEmpty()
                && runs.values().stream().flatMap(List::stream).noneMatch(Run.Wrong.class::isInstance);
    }

    /** The peer with the least median, of those that always finished. */
    Optional<Engine> fastestPeer() {
        return runs.keySet().stream()
                .filter(engine -> engine.isPeer() && failure(engine).isEmpty())
                .min(Comparator.comparingDouble(this::medianSeconds));
    }

    /** How many times as fast as the fastest peer evenjoin is. Empty unless both always finished. */
    Optional<Double> lead() {
        return fastestPeer()
                .filter(peer -> failure(Engine.EVENJOIN).isEmpty())
                .flatMap(peer -> ours(Finished::seconds, peer))
                .map(share -> 1 / share);
    }

    static double geometricMean(Collection<Double> values) {
        return Math.exp(values.stream().mapToDouble(Math::log).average().orElseThrow());
    }

    /** One table of several benchmarks, with medians and ranges. It ends in our mean lead over the fastest peers. */
    static String table(List<Results> benchmarks) {
        StringBuilder table = new StringBuilder(HEADER);
        for (Results results : benchmarks) {
            table.append(results.title).append('\n');
            results.runs.keySet().forEach(engine -> table.append(results.row(engine)));
        }
        List<Double> leads =
                benchmarks.stream().flatMap(results -> results.lead().stream()).toList();
        if (leads.size() > 1) {
            table.append(String.format(
                    Locale.ROOT,
                    "%.2f times as fast as the fastest peer, in the geometric mean of %d%n",
                    geometricMean(leads),
                    leads.size()));
        }
        return table.toString();
    }

    private String row(Engine engine) {
        List<Finished> finished = finished(engine);
        String failure = failure(engine).map(Run::toString).orElse("");
        if (finished.isEmpty()) {
            return " %-12s %s%n".formatted(engine, failure);
        }
        String row = ROW.formatted(
                engine,
                spread(finished, Finished::seconds, "%.1f"),
                spread(finished, Finished::cpuSeconds, "%.0f"),
                Math.round(median(finished, Finished::resultBytes) / 1e6),
                engine.isPeer() ? "" : Math.round(median(finished, Finished::shuffleBytes) / 1e6),
                (comparison(engine) + " " + inSession(finished) + readBack(finished) + " " + failure).strip());
        return row.stripTrailing() + "\n";
    }

    /** How many times as fast we are; and for the baseline, also our share of its CPU time and its bytes. */
    private String comparison(Engine other) {
        if (other == Engine.EVENJOIN || finished(Engine.EVENJOIN).isEmpty()) {
            return "";
        }
        String lead = String.format(
                Locale.ROOT, "%.2fx", 1 / ours(Finished::seconds, other).orElseThrow());
        return other != Engine.BASELINE
                ? lead
                : String.format(
                        Locale.ROOT,
                        "%s; CPU %.2f, result %.2f, shuffle %.2f",
                        lead,
                        ours(Finished::cpuSeconds, other).orElseThrow(),
                        ours(Finished::resultBytes, other).orElseThrow(),
                        ours(Finished::shuffleBytes, other).orElseThrow());
    }

    /** Our median of a figure, divided by another engine's. Empty if we never finished. */
    private Optional<Double> ours(ToDoubleFunction<Finished> figure, Engine other) {
        return Optional.of(finished(Engine.EVENJOIN))
                .filter(ours -> !ours.isEmpty())
                .map(ours -> median(ours, figure) / median(finished(other), figure));
    }

    private static String inSession(List<Finished> finished) {
        int statements = finished.get(0).statementSeconds().size();
        return statements < 2
                ? ""
                : "in the session %s s, the write alone %s s "
                        .formatted(
                                spread(
                                        finished,
                                        run -> run.statementSeconds().stream().reduce(0.0, Double::sum),
                                        "%.1f"),
                                spread(finished, run -> run.statementSeconds().get(statements - 1), "%.1f"));
    }

    /** The median, and of several runs also the range. */
    static String spread(List<Finished> finished, ToDoubleFunction<Finished> figure, String number) {
        double[] sorted = sorted(finished, figure);
        String format = sorted.length == 1 ? number : number + " (" + number + "-" + number + ")";
        return String.format(Locale.ROOT, format, median(finished, figure), sorted[0], sorted[sorted.length - 1]);
    }

    private static String readBack(List<Finished> finished) {
        List<ReadBack> reads =
                finished.stream().flatMap(run -> run.readBack().stream()).toList();
        return reads.isEmpty()
                ? ""
                : "read back: Spark %s s, DuckDB %s s"
                        .formatted(
                                tenths(median(reads, ReadBack::sparkSeconds)),
                                tenths(median(reads, ReadBack::duckDbSeconds)));
    }

    List<Finished> finished(Engine engine) {
        return runs.getOrDefault(engine, List.of()).stream()
                .filter(Finished.class::isInstance)
                .map(Finished.class::cast)
                .toList();
    }

    static <T> double median(List<T> samples, ToDoubleFunction<T> figure) {
        double[] sorted = sorted(samples, figure);
        return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private static <T> double[] sorted(List<T> samples, ToDoubleFunction<T> figure) {
        return samples.stream().mapToDouble(figure).sorted().toArray();
    }

    private static String tenths(double value) {
        return String.format(Locale.ROOT, "%.1f", value);
    }
}
