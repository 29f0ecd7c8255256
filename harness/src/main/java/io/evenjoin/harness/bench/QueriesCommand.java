package io.evenjoin.harness.bench;

import io.evenjoin.harness.digest.RowDigest;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures what the jar costs or gains on a suite of queries. Two applications with default settings stay up, one with
 * the jar and a control, and take turns at each query. The first round warms them up.
 *
 * <p>Among a hundred queries, the worst ratio is mostly noise. So the worst few run again, and only those new runs
 * count for them. But two processes also differ for as long as they live, since each JVM compiles the same code in its
 * own way. A twin of the control shows by how much.
 */
@Command(
        name = "queries",
        description =
                "Times a suite of queries in a stock Spark, with the jar and without, and compares all their rows.",
        footer =
                "%nExamples:%n  harness/run queries tpcds --scale 5%n  harness/run queries tpch_skewed --scale 5 --executors 16")
public final class QueriesCommand implements Callable<Integer> {
    /** The last digits of a sum of doubles depend on the order of its rows. */
    private static final Pattern LONG_FRACTION = Pattern.compile("\\d+\\.\\d{9,}");

    private static final int REPEATS_OF_WORST = 5;

    private static final String HINTED_JOIN = "EXPLAIN SELECT /*+ EVENJOIN */ * FROM range(1) JOIN range(2) USING (id)";

    @Parameters(description = "${COMPLETION-CANDIDATES}")
    private Suite suite;

    @Option(names = "--only", description = "A regular expression for the names of the queries.")
    private String only = ".*";

    @Option(
            names = "--executors",
            description = "Processes of one core each. By default, Spark runs in one process on --cores.")
    private Optional<Integer> executors = Optional.empty();

    @Option(names = "--baseline", description = "Another checkout, already built, whose jar the control gets.")
    private Optional<Path> baseline = Optional.empty();

    @Option(
            names = "--data",
            description = "A folder that keeps the tables for later runs. They are generated if it is missing.")
    private Optional<Path> data = Optional.empty();

    @Option(
            names = "--warm-up-data",
            description = "Smaller tables for the first round, which an earlier run has kept with --data.")
    private Optional<Path> warmUpData = Optional.empty();

    @Option(names = "--worst", description = "How many of the worst queries run again, five times each.")
    private int worst = 3;

    /**
     * Gains the noise: single queries of a second stock Spark took 0.60 to 1.57 times as long as the first's. It is off
     * because it runs everything once more. Turn it on before you believe a small difference. See
     * journal/leave-it-on.md.
     */
    @Option(names = "--twin", description = "Also runs a second control, whose ratio to the first is the noise.")
    private boolean twin;

    @Mixin
    private RunOptions options;

    private Scratch scratch;
    private DuckDb duckDb;
    private Map<String, String> statements;

    /** One application, with all that it answered. */
    private final class Application implements AutoCloseable {
        private final WarmSession spark;
        private final Map<String, List<Double>> seconds = new LinkedHashMap<>();
        private final Map<String, Set<List<String>>> answers = new LinkedHashMap<>();
        private final Set<String> onOurOperator = new TreeSet<>();

        Application(String name, Optional<Path> checkout, Peers peers) throws IOException, InterruptedException {
            spark = new WarmSession(
                    Commands.session(options, scratch, peers, checkout, master(peers)),
                    scratch.root().resolve(name + ".log"));
            // Spark only warns of an extension that it cannot load.
            if (spark.ask(HINTED_JOIN).rows().toString().contains("EvenJoin ") != checkout.isPresent()) {
                throw new IllegalStateException("The " + name + " application did not load the jar of " + checkout);
            }
        }

        /** Forgets the answers that other tables gave. */
        void use(Path tables) throws IOException {
            answers.clear();
            onOurOperator.clear();
            try (Stream<Path> folders = Files.list(tables)) {
                for (Path table : folders.filter(Files::isDirectory).toList()) {
                    spark.run("CREATE OR REPLACE TEMP VIEW %s USING parquet OPTIONS (path '%s')"
                            .formatted(table.getFileName(), table));
                }
            }
        }

        void run(String query) throws IOException, SQLException {
            Path out = scratch.root().resolve("out");
            WarmSession.Reply reply = spark.ask(statements.get(query).replace("${OUT}", out.toString()));
            seconds.computeIfAbsent(query, any -> new ArrayList<>()).add(reply.seconds());
            List<String> rows = statements.get(query).startsWith(Suite.WRITE) ? fingerprint(out) : reply.rows();
            answers.computeIfAbsent(query, any -> new HashSet<>())
                    .add(rows.stream().map(QueriesCommand::rounded).sorted().toList());
            if (reply.usedEvenJoin() || Files.exists(out.resolve("_manifest.json"))) {
                onOurOperator.add(query);
            }
            Scratch.delete(out);
        }

        /** The median of some of a query's runs. */
        double median(String query, int from, int to) {
            return Results.median(seconds.get(query).subList(from, to), Double::doubleValue);
        }

        double total(int round) {
            return seconds.values().stream()
                    .mapToDouble(runs -> runs.get(round))
                    .sum();
        }

        @Override
        public void close() throws IOException {
            spark.close();
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        try (Scratch folder = Scratch.in(options.dir)) {
            scratch = folder;
            duckDb = new DuckDb(scratch.spill());
            Shell shell = new Shell(scratch.root().resolve("log"));
            Peers peers = new Peers(shell);
            shell.require(List.of(Shell.EVENJOIN, "--help")); // Builds the jar.
            Path tables = data.orElse(scratch.root().resolve("data")).toAbsolutePath();
            if (!Files.exists(tables)) {
                suite.generate(tables, options, shell, peers, duckDb);
            }
            statements = suite.statements(peers);
            statements.keySet().removeIf(name -> !name.matches(only));
            if (statements.isEmpty()) {
                return 0;
            }
            try (Application control = new Application("control", baseline, peers);
                    Application ours = new Application("second", Optional.of(Shell.HOME), peers);
                    Application same = twin ? new Application("twin", baseline, peers) : null) {
                List<Application> applications = twin ? List.of(control, ours, same) : List.of(control, ours);
                time(applications, tables);
                compareRows(control, ours);
                timeWorstAgain(applications);
                return compareRows(control, ours);
            }
        }
    }

    /** @param applications the control first */
    private void time(List<Application> applications, Path tables) throws IOException, SQLException {
        int rounds = 1 + options.repeats;
        List<String> queries = List.copyOf(statements.keySet());
        for (Application application : applications) {
            application.use(warmUpData.map(Path::toAbsolutePath).orElse(tables));
        }
        takeTurns(queries, 0, 1, applications);
        if (warmUpData.isPresent()) {
            for (Application application : applications) {
                application.use(tables);
            }
        }
        takeTurns(queries, 1, rounds, applications);
        for (String query : queries) {
            print(query, applications, each -> each.median(query, 1, rounds));
        }
        System.out.printf(
                "%s %s, seed %d: the control's seconds, then ours and their ratio%s%n",
                suite, options.scale, options.seed, twin ? ", then the twin's" : "");
        for (int round = 0; round < rounds; round++) {
            int each = round;
            print(round == 0 ? "all, cold" : "all", applications, application -> application.total(each));
        }
    }

    private void timeWorstAgain(List<Application> applications) throws IOException, SQLException {
        int rounds = 1 + options.repeats;
        List<String> again = applications.stream()
                .skip(1)
                .flatMap(application -> statements.keySet().stream()
                        .sorted(Comparator.comparing(query ->
                                applications.get(0).median(query, 1, rounds) / application.median(query, 1, rounds)))
                        .limit(worst))
                .distinct()
                .toList();
        for (String query : again) {
            takeTurns(List.of(query), rounds, rounds + REPEATS_OF_WORST, applications);
            print(query + ", again", applications, each -> each.median(query, rounds, rounds + REPEATS_OF_WORST));
        }
    }

    private int compareRows(Application control, Application ours) {
        Set<String> queries = statements.keySet();
        // A query with ties under its limit has several right answers, and the control itself may give more than one.
        List<String> different = queries.stream()
                .filter(query -> control.answers.get(query).size() == 1
                        ? !control.answers.get(query).equals(ours.answers.get(query))
                        : Collections.disjoint(control.answers.get(query), ours.answers.get(query)))
                .toList();
        for (String query : different) {
            Stream.of(control, ours)
                    .flatMap(each -> each.answers.get(query).stream().flatMap(List::stream))
                    .filter(row -> Stream.of(control, ours)
                            .flatMap(each -> each.answers.get(query).stream())
                            .anyMatch(answer -> !answer.contains(row)))
                    .limit(4)
                    .forEach(row -> System.out.printf("%s, not in every answer: %s%n", query, row));
        }
        System.out.printf(
                "of %d, on our operator: %s; with other rows: %s%n", queries.size(), ours.onOurOperator, different);
        return different.isEmpty() ? 0 : 1;
    }

    private static void takeTurns(List<String> queries, int fromRound, int toRound, List<Application> applications)
            throws IOException, SQLException {
        for (int round = fromRound; round < toRound; round++) {
            for (int query = 0; query < queries.size(); query++) {
                for (int turn = 0; turn < applications.size(); turn++) {
                    applications
                            .get((round + query + turn) % applications.size())
                            .run(queries.get(query));
                }
            }
        }
    }

    /** Spark's local cluster starts real executors, from a home that needs no more than an empty folder of jars. */
    private List<String> master(Peers peers) throws IOException, InterruptedException {
        if (executors.isEmpty()) {
            return List.of("-Dspark.master=local[" + options.cores + "]");
        }
        Files.createDirectories(scratch.sparkHome().resolve("jars"));
        return List.of(
                "-Dspark.master=local-cluster[" + executors.get() + ",1,2048]",
                "-Dspark.executor.memory=2g",
                "-Dspark.executor.extraClassPath=" + peers.classPath(Engine.SPARK),
                "-Dspark.executor.extraJavaOptions=-XX:ActiveProcessorCount=2",
                "-Dspark.executorEnv.SPARK_SCALA_VERSION=2.13",
                "-Dspark.scheduler.minRegisteredResourcesRatio=1",
                "-Dspark.cores.max=" + executors.get());
    }

    /** The rows of a written result, and a hash of those of one click in a hundred. */
    private List<String> fingerprint(Path out) throws SQLException {
        String digest = RowDigest.of(duckDb.describe(out).fields().stream().map(field -> '"' + field.name() + '"'));
        return duckDb.rows("SELECT (SELECT count(*) FROM %1$s), sum(%2$s) FROM %1$s WHERE click_id %% 101 = 0"
                        .formatted(DuckDb.scan(out), digest))
                .get(0);
    }

    private static String rounded(String row) {
        return LONG_FRACTION
                .matcher(row)
                .replaceAll(number -> new BigDecimal(number.group())
                        .round(new MathContext(9))
                        .stripTrailingZeros()
                        .toPlainString());
    }

    private static void print(String name, List<Application> applications, ToDoubleFunction<Application> seconds) {
        double control = seconds.applyAsDouble(applications.get(0));
        System.out.printf(Locale.ROOT, "%-18s %6.2f", name, control);
        for (Application other : applications.subList(1, applications.size())) {
            double own = seconds.applyAsDouble(other);
            System.out.printf(Locale.ROOT, " %6.2f %5.3f", own, own / control);
        }
        System.out.println();
    }
}
