package io.evenjoin.harness.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** One comparison: new data, then the engines in turn as whole processes, with every answer checked. */
final class Benchmark {
    private static final int FAILURE_LINES_SHOWN = 25;

    /** One of the counters that Spark's console sink prints. */
    private static final Pattern READ_BYTES =
            Pattern.compile("\\.executor\\.filesystem\\.file\\.read_bytes\\s+value = (\\d+)");

    private final BenchOptions options;
    private final Scratch scratch;
    private final Tables tables;
    private final Shell shell;
    private final DuckDb duckDb;
    private final Peers peers;
    private final Store store;
    private final Commands commands;
    private long latestResultBytes;

    private Benchmark(BenchOptions options, Scratch scratch, Tables tables) throws IOException, InterruptedException {
        this.options = options;
        this.scratch = scratch;
        this.tables = tables;
        shell = new Shell(scratch.root().resolve("log"));
        duckDb = new DuckDb(scratch.spill());
        peers = new Peers(shell);
        Site site = Site.of(options, shell, scratch);
        store = site.storeUrl()
                .<Store>map(url -> new Store.Remote(url + "/" + scratch.root().getFileName(), site, peers, shell))
                .orElseGet(Store.Local::new);
        commands = new Commands(options, site, scratch, tables, store, peers);
    }

    static Results run(Workload workload, BenchOptions options) throws IOException, InterruptedException, SQLException {
        try (Scratch scratch = Scratch.in(options.dir)) {
            return new Benchmark(options, scratch, Tables.of(workload, options, scratch)).compare(workload);
        }
    }

    private Results compare(Workload workload) throws IOException, InterruptedException, SQLException {
        Answer answer = tables.prepare(workload, options, shell, peers, duckDb);
        Job job = answer.job();
        prepare(job);
        Results results = new Results(
                "%s %s, %s join, seed %d: %,d rows, %s"
                        .formatted(
                                workload.name(),
                                workload.scale(),
                                job.how(),
                                options.seed,
                                answer.rows(),
                                answer.whatIsChecked()),
                tables.bytes());
        System.err.println(results.title());
        RunRecord record = new RunRecord(options.runs.orElse(scratch.root().resolve("runs.jsonl")));
        record.addTo(results);
        for (int repeat = 0; repeat < options.repeats; repeat++) {
            for (Engine engine : options.engines) {
                if (results.failure(engine).isEmpty()) {
                    Run run = run(engine, answer, limitSeconds(engine, results));
                    results.add(engine, run);
                    record.append(results, engine, run);
                }
            }
        }
        store.clear();
        return results;
    }

    private long limitSeconds(Engine engine, Results soFar) {
        return soFar.fastestPeer()
                .filter(fastest -> engine.isPeer() && fastest != engine)
                .map(fastest -> (long) Math.ceil(soFar.medianSeconds(fastest) * options.peerLimit))
                .filter(seconds -> seconds < options.timeoutSeconds)
                .orElse(options.timeoutSeconds);
    }

    private void prepare(Job job) throws IOException, InterruptedException, SQLException {
        store.upload(tables.left());
        store.upload(tables.right());
        if (options.engines.contains(Engine.SPARK_SALTED)) {
            Path file = Files.createDirectory(scratch.heavyKeys()).resolve("keys.parquet");
            duckDb.rows("COPY (" + Salts.heavyKeys(job, options.cores) + ") TO '" + file + "'");
            store.upload(scratch.heavyKeys());
        }
        if (options.engines.contains(Engine.BASELINE)) {
            // Its launcher builds it on first use, which is not to be timed.
            shell.require(List.of(options.baseline + "/evenjoin", "--help"));
        }
    }

    private Run run(Engine engine, Answer answer, long limitSeconds)
            throws IOException, InterruptedException, SQLException {
        Path result = scratch.root().resolve("result-" + engine);
        shell.sync();
        Run run = engine == Engine.FLOOR ? floor(result) : join(engine, answer, result, limitSeconds);
        System.err.println(engine + ": " + run);
        Scratch.delete(result);
        Scratch.delete(scratch.spill());
        return run;
    }

    private Run floor(Path result) throws IOException, InterruptedException {
        double seconds = Floor.seconds(tables.files(), latestResultBytes, result);
        return new Run.Finished(seconds, CpuTime.NONE, latestResultBytes, 0, 0, List.of(), List.of());
    }

    private Run join(Engine engine, Answer answer, Path result, long limitSeconds)
            throws IOException, InterruptedException, SQLException {
        Shell.Exit exit = shell.time(commands.join(engine, answer.job(), result), Duration.ofSeconds(limitSeconds));
        if (exit.code().isEmpty()) {
            return new Run.TimedOut(limitSeconds);
        }
        if (exit.code().getAsInt() != 0) {
            showFailure();
            return new Run.Failed(exit.seconds(), exit.code().getAsInt());
        }
        List<Double> statementSeconds = statementSeconds();
        store.collect(result);
        if (!answer.matches(result, duckDb)) {
            return new Run.Wrong();
        }
        latestResultBytes = Scratch.dataBytes(result);
        return new Run.Finished(
                exit.seconds(),
                exit.cpu(),
                latestResultBytes,
                store instanceof Store.Local ? readBytes(exit) : 0,
                shuffleBytes(result),
                statementSeconds,
                readBack(result));
    }

    private static long shuffleBytes(Path result) throws IOException {
        Path manifest = result.resolve("_manifest.json");
        return Files.exists(manifest)
                ? new ObjectMapper()
                        .readTree(manifest.toFile())
                        .requiredAt("/report/shuffledBytes")
                        .asLong()
                : 0;
    }

    /** The larger of Hadoop's count and the kernel's, since each misses some reads. See journal/log-workloads.md. */
    private long readBytes(Shell.Exit exit) throws IOException {
        return READ_BYTES
                .matcher(String.join("\n", shell.output()))
                .results()
                .mapToLong(counter -> Long.parseLong(counter.group(1)))
                .reduce(exit.traffic().inputBytes(latestResultBytes), Math::max);
    }

    private List<Double> statementSeconds() throws IOException {
        return shell.output().stream()
                .filter(line -> line.startsWith(WarmSession.STATEMENT_SECONDS))
                .map(line -> Double.parseDouble(line.substring(WarmSession.STATEMENT_SECONDS.length())))
                .toList();
    }

    private List<Run.ReadBack> readBack(Path result) throws IOException, InterruptedException {
        if (!options.readBack) {
            return List.of();
        }
        return List.of(new Run.ReadBack(
                shell.require(commands.readInSpark(result)), shell.require(commands.readInDuckDb(result))));
    }

    private void showFailure() throws IOException {
        List<String> lines =
                shell.output().stream().filter(line -> !line.startsWith("\t")).toList();
        lines.subList(Math.max(0, lines.size() - FAILURE_LINES_SHOWN), lines.size())
                .forEach(System.err::println);
    }
}
