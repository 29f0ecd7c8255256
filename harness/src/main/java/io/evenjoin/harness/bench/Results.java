package io.evenjoin.harness.bench;

import io.evenjoin.harness.bench.Run.Finished;
import io.evenjoin.harness.bench.Run.ReadBack;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Every run of a benchmark, and the table that sums them up. */
final class Results {
    private static final String ROW = "%-13s %9s %15s %4s %7s %7s %9s %s%n";

    private final String title;
    private final String answer;
    private final Map<Engine, List<Run>> runs = new LinkedHashMap<>();

    Results(String title, String answer) {
        this.title = title;
        this.answer = answer;
    }

    void add(Engine engine, Run run) {
        runs.computeIfAbsent(engine, unused -> new ArrayList<>()).add(run);
    }

    /** The engine's run that did not end in the right answer, if any. */
    Optional<Run> mishap(Engine engine) {
        return runs.getOrDefault(engine, List.of()).stream()
                .filter(run -> !(run instanceof Finished))
                .findFirst();
    }

    double medianSeconds(Engine engine) {
        return median(finished(engine), Finished::seconds);
    }

    /** A peer may fail; evenjoin may not, and nobody may answer wrongly. */
    boolean isSound() {
        return mishap(Engine.EVENJOIN).isEmpty()
                && mishap(Engine.EVENJOIN_SQL).isEmpty()
                && runs.values().stream().flatMap(List::stream).noneMatch(Run.Wrong.class::isInstance);
    }

    String table() {
        StringBuilder table = new StringBuilder(title + "\n" + answer + "\n");
        table.append(ROW.formatted("engine", "median s", "range s", "runs", "ratio", "forced", "result MB", ""));
        runs.keySet().forEach(engine -> table.append(row(engine)));
        return table.toString();
    }

    private String row(Engine engine) {
        List<Finished> finished = finished(engine);
        String mishap = mishap(engine).map(Run::toString).orElse("");
        if (finished.isEmpty()) {
            return "%-13s %s%n".formatted(engine, mishap);
        }
        double[] seconds = sorted(finished, Finished::seconds);
        boolean comparable = !finished(Engine.EVENJOIN).isEmpty();
        return ROW.formatted(
                engine,
                tenths(medianSeconds(engine)),
                tenths(seconds[0]) + "-" + tenths(seconds[seconds.length - 1]),
                seconds.length,
                comparable
                        ? String.format(Locale.ROOT, "%.2f", medianSeconds(engine) / medianSeconds(Engine.EVENJOIN))
                        : "",
                engine.forcesResult() ? "yes" : "no",
                Math.round(median(finished, Finished::resultBytes) / 1e6),
                (inSession(finished) + readBack(finished) + " " + mishap).strip());
    }

    private static String inSession(List<Finished> finished) {
        int statements = finished.get(0).statementSeconds().size();
        return statements < 2
                ? ""
                : "in the session %s, the write alone %s "
                        .formatted(
                                spread(
                                        finished,
                                        run -> run.statementSeconds().stream().reduce(0.0, Double::sum)),
                                spread(finished, run -> run.statementSeconds().get(statements - 1)));
    }

    private static String spread(List<Finished> finished, ToDoubleFunction<Finished> figure) {
        double[] seconds = sorted(finished, figure);
        return "%s s (%s-%s)"
                .formatted(tenths(median(finished, figure)), tenths(seconds[0]), tenths(seconds[seconds.length - 1]));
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

    private List<Finished> finished(Engine engine) {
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
