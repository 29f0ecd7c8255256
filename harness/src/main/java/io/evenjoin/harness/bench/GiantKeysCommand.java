package io.evenjoin.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "giant-keys",
        description = "Times each way forward for a key on 3%% of both tables, in turn with a join that has no skew.")
public final class GiantKeysCommand implements Callable<Integer> {
    private static final String REPORT = "SELECT click_campaign, count(*), sum(cost) FROM %s GROUP BY ALL";

    /** The report with the right side aggregated first, because DuckDB would otherwise make every pair. */
    private static final String REFERENCE = """
            SELECT concat_ws(',', coalesce(click_campaign::VARCHAR, ''), sum(coalesce(n, 1)),
                coalesce(sum(cost::DECIMAL(28, 4) * coalesce(n, 1))::VARCHAR, ''))
            FROM %s FULL JOIN (SELECT device_id, count(*) n FROM %s GROUP BY ALL) USING (device_id)
            GROUP BY click_campaign""";

    private static final int REFUSED = 3;

    @Option(names = "--scale", description = "1 is 20 million clicks and 6 million impressions.")
    private String scale = "5";

    @Option(names = "--seed", description = "New each time, unless given.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Option(names = "--repeats", description = "Runs of each. Every report is checked, and each first result.")
    private int repeats = 3;

    @Option(names = "--dir", description = "Where to make the scratch folder.")
    private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    private final Map<String, List<Double>> seconds = new LinkedHashMap<>();
    private Shell shell;
    private Path root;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        try (Scratch scratch = Scratch.in(dir)) {
            root = scratch.root();
            shell = new Shell(root.resolve("log"));
            compare(new DuckDb(scratch.spill()));
        }
        System.out.printf("scale %s, seed %d: the median and range in seconds, and the ratio%n", scale, seed);
        seconds.forEach(this::print);
        return 0;
    }

    private void compare(DuckDb duckDb) throws IOException, InterruptedException, SQLException {
        List<String> uniform = generate("uniform");
        List<String> attribution = generate("attribution");
        List<String> giant = generate("three-percent");
        Path left = root.resolve("three-percent/left");
        Path right = root.resolve("three-percent/right");
        List<String> answer = duckDb.rows(REFERENCE.formatted(DuckDb.scan(left), DuckDb.scan(right))).stream()
                .map(row -> row.get(0))
                .sorted()
                .toList();
        for (int repeat = 0; repeat < repeats; repeat++) {
            join("uniform", uniform);
            report("report", answer, "l FULL JOIN r USING (device_id)", "--table=l=" + left, "--table=r=" + right);
            join("time window", attribution);
            join("packed", with(giant, "--packed"));
            report("report, packed", answer, "joined", "--result=joined=" + root.resolve("out"));
            time("refused", REFUSED, with(giant, "--max-output-rows=1e9", "--overwrite"));
        }
    }

    /** Returns the command that joins its tables. */
    private List<String> generate(String workload) throws IOException, InterruptedException {
        JsonNode made = shell.generate(workload, scale, seed, root.resolve(workload));
        List<String> join =
                evenJoin("join", made.get("left").asText(), made.get("right").asText(), "--out=" + root.resolve("out"));
        Stream.of("on", "how", "where")
                .filter(made::has)
                .forEach(option ->
                        join.add("--" + option + "=" + made.get(option).asText()));
        return join;
    }

    private void join(String name, List<String> command) throws IOException, InterruptedException {
        Scratch.delete(root.resolve("out"));
        time(name, 0, command);
        if (seconds.get(name).size() == 1) {
            shell.require(evenJoin("verify", root.resolve("out").toString()));
        }
    }

    private void report(String name, List<String> answer, String from, String... tables)
            throws IOException, InterruptedException {
        time(name, 0, with(evenJoin("sql", REPORT.formatted(from)), tables));
        List<String> lines = shell.output();
        if (!lines.subList(1, lines.size() - 1).stream().sorted().toList().equals(answer)) {
            throw new IllegalStateException(name + " is not DuckDB's answer");
        }
    }

    private void time(String name, int exitCode, List<String> command) throws IOException, InterruptedException {
        shell.sync();
        Shell.Exit exit = shell.time(command, Duration.ofHours(1));
        if (!exit.code().equals(OptionalInt.of(exitCode))) {
            throw new IllegalStateException(name + " failed:\n" + String.join("\n", shell.output()));
        }
        seconds.computeIfAbsent(name, any -> new ArrayList<>()).add(exit.seconds());
    }

    private void print(String name, List<Double> runs) {
        double median = Results.median(runs, Double::doubleValue);
        System.out.printf(
                Locale.ROOT,
                "%-15s %5.1f (%.1f-%.1f) %5.2f%n",
                name,
                median,
                Collections.min(runs),
                Collections.max(runs),
                median / Results.median(seconds.get("uniform"), Double::doubleValue));
    }

    private static List<String> evenJoin(String... words) {
        return with(List.of(Shell.EVENJOIN), words);
    }

    private static List<String> with(List<String> command, String... more) {
        List<String> longer = new ArrayList<>(command);
        longer.addAll(List.of(more));
        return longer;
    }
}
