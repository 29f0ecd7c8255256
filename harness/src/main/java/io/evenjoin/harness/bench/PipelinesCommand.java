package io.evenjoin.harness.bench;

import io.evenjoin.harness.digest.RowDigest;
import io.evenjoin.harness.s3.S3Proxy;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pipelines",
        description =
                "Times the main job as pipelines write it, in turn with the bare write, in one warm stock Spark with the jar.",
        footer = "%nExample:%n  harness/run pipelines --scale 5 one-sided lookup")
public final class PipelinesCommand implements Callable<Integer> {
    private static final List<String> TABLES = List.of("clicks", "impressions", "campaigns");
    private static final String CAMPAIGNS =
            "SELECT i::INTEGER AS campaign, 'advertiser ' || i % 900 AS advertiser FROM range(45000) t(i)";

    @Parameters(
            paramLabel = "FORM",
            description =
                    "Names from pipelines.sql; by default, all but MERGE. With the jar, the bare write is one, unless a MERGE is.")
    private List<String> names = List.of();

    @Option(
            names = "--check-one-in",
            description =
                    "Each form's first result is counted, and compared with DuckDB's for one click in this many. 1 compares all rows, and 0 checks nothing.")
    private int checkOneIn = 101;

    @Option(names = "--workload", description = "One with the columns of nightly, such as uniform.")
    private String workload = "nightly";

    @Option(
            names = "--engine",
            converter = BenchOptions.EngineByLabel.class,
            description = "Another Spark to compare with, such as spark-tuned.")
    private Engine engine = Engine.EVENJOIN_SQL;

    @Option(
            names = "--format",
            description =
                    "Gives Spark a table format, delta or iceberg, or the object store s3, and runs the forms for such tables.")
    private Optional<TableFormat> format = Optional.empty();

    @Option(
            names = "--tables",
            paramLabel = "DIR",
            description = "Uses what `evenjoin generate` has written there, whatever the workload, scale and seed.")
    private Optional<Path> tables = Optional.empty();

    @Mixin
    private RunOptions options;

    private record Timing(double seconds, double cpuSeconds, long bytes) {}

    private final Map<String, List<Timing>> timings = new LinkedHashMap<>();
    private Scratch scratch;
    private Shell shell;
    private DuckDb duckDb;

    /** Null unless the forms write there. */
    private S3Proxy s3;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        try (Scratch folder = Scratch.in(options.dir)) {
            scratch = folder;
            shell = new Shell(scratch.root().resolve("log"));
            duckDb = new DuckDb(scratch.spill());
            try (S3Proxy server = format.equals(Optional.of(TableFormat.S3)) ? startS3(shell, scratch.root()) : null) {
                s3 = server;
                if (s3 != null) {
                    s3.settings().forEach(options.settings::putIfAbsent);
                }
                compare(forms());
            }
        }
        String input = tables.map(Path::toString).orElse(workload + " " + options.scale + ", seed " + options.seed);
        System.out.printf("%s, %s: seconds, their ratio, CPU seconds, MB%n", input, engine);
        timings.forEach(this::print);
        return 0;
    }

    private List<Form> forms() throws IOException {
        List<Form> all = Form.all(out(), format);
        List<String> known = all.stream().map(Form::name).toList();
        if (!known.containsAll(names)) {
            throw new IllegalArgumentException("The forms are " + known);
        }
        boolean merges = all.stream().anyMatch(form -> form.isMerge() && names.contains(form.name()));
        return all.stream()
                .filter(form -> (names.isEmpty() && !form.isMerge())
                        || names.contains(form.name())
                        || (form.equals(all.get(0)) && !engine.isPeer() && !merges))
                .toList();
    }

    /** The first round warms the session up, and is checked but not timed. */
    private void compare(List<Form> forms) throws IOException, InterruptedException, SQLException {
        generate();
        format.ifPresent(chosen -> chosen.settings(engine, out()).forEach(options.settings::putIfAbsent));
        List<String> command = Commands.session(options, scratch, new Peers(shell, format), engine);
        try (WarmSession spark = new WarmSession(command, scratch.root().resolve("spark.log"))) {
            for (String table : TABLES) {
                spark.run("CREATE TEMP VIEW %s USING parquet OPTIONS (path '%s')".formatted(table, folderOf(table)));
            }
            for (Form form : forms) {
                write(form, spark);
                if (checkOneIn > 0 && form.isMerge()) {
                    keepOnlyLiveRows(spark);
                }
                if (checkOneIn > 0) {
                    check(form);
                }
            }
            for (int repeat = 0; repeat < options.repeats; repeat++) {
                for (Form form : forms) {
                    timings.computeIfAbsent(form.name(), any -> new ArrayList<>())
                            .add(write(form, spark));
                }
            }
        }
    }

    private void generate() throws IOException, InterruptedException, SQLException {
        if (tables.isEmpty()) {
            shell.generate(
                    workload,
                    options.scale.toString(),
                    options.seed,
                    scratch.root().resolve("data"));
        }
        duckDb.rows("COPY (%s) TO '%s/1.parquet'".formatted(CAMPAIGNS, Files.createDirectories(folderOf("campaigns"))));
    }

    private Timing write(Form form, WarmSession spark) throws IOException, InterruptedException {
        Scratch.delete(out());
        for (String statement : form.before()) {
            spark.run(statement);
        }
        shell.sync();
        double cpuSecondsBefore = spark.cpuSeconds();
        double seconds = spark.run(form.statement());
        System.out.printf(Locale.ROOT, "%s: %.1f s%n", form.name(), seconds);
        double cpuSeconds = spark.cpuSeconds() - cpuSecondsBefore;
        if (form.write().contains("s3a://")) {
            s3.download(out());
        }
        try (Stream<Path> files = Files.walk(out())) {
            return new Timing(
                    seconds,
                    cpuSeconds,
                    files.mapToLong(file -> file.toFile().length()).sum());
        }
    }

    /** The table's folder also has the files that a MERGE has replaced. */
    private void keepOnlyLiveRows(WarmSession spark) throws IOException {
        Path live = scratch.root().resolve("live");
        spark.run("INSERT OVERWRITE DIRECTORY '%s' USING parquet SELECT * FROM %s"
                .formatted(live, format.orElseThrow().table()));
        Scratch.delete(out());
        Files.move(live, out());
    }

    private void check(Form form) throws SQLException {
        String views = TABLES.stream()
                .map(table -> "CREATE VIEW %s AS FROM %s;".formatted(table, DuckDb.scan(folderOf(table))))
                .collect(Collectors.joining("", "CREATE MACRO costly(id) AS 0;", ""));
        String digest = RowDigest.of(duckDb.rows(views + "DESCRIBE " + form.query()).stream()
                .map(column -> column.get(0) + "::" + column.get(1)));
        String sums = views + "WITH result AS NOT MATERIALIZED (%s) SELECT (SELECT count(*) FROM result), sum(" + digest
                + ") FROM result" + (checkOneIn == 1 ? "" : " WHERE click_id %% " + checkOneIn + " = 0");
        List<List<String>> expected = duckDb.rows(sums.formatted(form.query()));
        List<List<String>> found = duckDb.rows(sums.formatted("FROM " + DuckDb.scan(out() + "/**")));
        if (!found.equals(expected)) {
            throw new IllegalStateException(
                    "%s has the rows and fingerprint %s, and DuckDB's %s".formatted(form.name(), found, expected));
        }
    }

    private void print(String name, List<Timing> runs) {
        List<Double> seconds = runs.stream().map(Timing::seconds).toList();
        double median = Results.median(runs, Timing::seconds);
        System.out.printf(
                Locale.ROOT,
                "%-16s %5.1f (%.1f-%.1f) %5.2f %5.0f %6.0f%n",
                name,
                median,
                Collections.min(seconds),
                Collections.max(seconds),
                median / Results.median(timings.values().iterator().next(), Timing::seconds),
                Results.median(runs, Timing::cpuSeconds),
                Results.median(runs, Timing::bytes) / 1e6);
    }

    private Path folderOf(String table) {
        Path data = scratch.root().resolve("data");
        return table.equals("campaigns")
                ? data.resolve(table)
                : tables.orElse(data).toAbsolutePath().resolve(table.equals("clicks") ? "left" : "right");
    }

    private Path out() {
        return scratch.root().resolve("out");
    }

    private static S3Proxy startS3(Shell shell, Path root) throws IOException, InterruptedException {
        shell.require(
                List.of("mvn", "-B", "-q", "-f", Peers.PROJECT + "/pom.xml", "-Dpeer=s3", "dependency:copy@s3proxy"));
        return new S3Proxy(Peers.PROJECT.resolve("target/s3"), root, InetAddress.getLoopbackAddress());
    }
}
