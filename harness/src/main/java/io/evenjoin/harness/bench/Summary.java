package io.evenjoin.harness.bench;

import io.evenjoin.harness.bench.Run.Finished;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A short table of several benchmarks, by their names: one line for each, then the mean and the worst. */
record Summary(Map<String, Results> benchmarks) {
    private static final String NONE = "-";

    String table() {
        List<Engine> engines = benchmarks.values().stream()
                .flatMap(results -> results.engines().stream())
                .distinct()
                .sorted()
                .toList();
        List<String> header = new ArrayList<>(List.of("seconds", "GB"));
        engines.forEach(engine -> header.add(engine.toString()));
        header.addAll(List.of("speed", "read", "shuffle", "user", "kernel"));
        List<List<String>> rows = new ArrayList<>(List.of(header));
        benchmarks.forEach((name, results) -> rows.add(row(name, results, engines)));
        return aligned(rows)
                + "evenjoin's read and shuffle are over the input's bytes; user and kernel are its CPU seconds.\n"
                + verdict();
    }

    private static List<String> row(String name, Results results, List<Engine> engines) {
        double input = (double) results.inputBytes();
        List<String> row = new ArrayList<>(List.of(name, format("%.1f", input / 1e9)));
        engines.forEach(engine -> row.add(seconds(results, engine)));
        row.add(results.lead().map(lead -> format("%.2fx", lead)).orElse(NONE));
        List<Finished> ours = results.finished(Engine.EVENJOIN);
        List<Finished> counted =
                ours.stream().filter(run -> run.readBytes() > 0).toList();
        row.add(median(counted, run -> (double) run.readBytes() / input, "%.2f"));
        row.add(median(ours, run -> (double) run.shuffleBytes() / input, "%.2f"));
        row.add(median(ours, run -> run.cpu().userSeconds(), "%.0f"));
        row.add(median(ours, run -> run.cpu().kernelSeconds(), "%.0f"));
        return row;
    }

    /** Only the two engines that the speed compares have their ranges shown. */
    private static String seconds(Results results, Engine engine) {
        if (results.failure(engine).isPresent()) {
            Run failure = results.failure(engine).get();
            if (failure instanceof Run.TimedOut stopped) {
                return ">" + stopped.seconds();
            }
            return failure instanceof Run.Wrong ? "WRONG" : "failed";
        }
        List<Finished> runs = results.finished(engine);
        boolean compared = engine == Engine.EVENJOIN
                || results.fastestPeer().filter(engine::equals).isPresent();
        return compared && !runs.isEmpty()
                ? Results.spread(runs, Finished::seconds, "%.1f")
                : median(runs, Finished::seconds, "%.1f");
    }

    private String verdict() {
        Map<String, Double> leads = new LinkedHashMap<>();
        benchmarks.forEach((name, results) -> results.lead().ifPresent(lead -> leads.put(name, lead)));
        if (leads.isEmpty()) {
            return "";
        }
        Map.Entry<String, Double> worst = Collections.min(leads.entrySet(), Map.Entry.comparingByValue());
        return "Speed against the fastest peer, on %d of %d: geometric mean %s, worst %s (%s)%n"
                .formatted(
                        leads.size(),
                        benchmarks.size(),
                        format("%.2fx", Results.geometricMean(leads.values())),
                        format("%.2fx", worst.getValue()),
                        worst.getKey());
    }

    private static String median(List<Finished> runs, ToDoubleFunction<Finished> figure, String number) {
        return runs.isEmpty() ? NONE : format(number, Results.median(runs, figure));
    }

    private static String format(String number, double value) {
        return String.format(Locale.ROOT, number, value);
    }

    private static String aligned(List<List<String>> rows) {
        String line = IntStream.range(0, rows.get(0).size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        return rows.stream()
                .map(row -> line.formatted(row.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }
}
