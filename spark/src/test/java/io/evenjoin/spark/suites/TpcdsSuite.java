package io.evenjoin.spark.suites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.sun.management.OperatingSystemMXBean;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** All TPC-DS queries at scale 1, against a session without the extension. {@code -Dquery=q72} picks one. */
class TpcdsSuite {
    private static final int QUERIES_AT_ONCE = 4;

    private static SparkSession stock;
    private static SparkSession extended;
    private static List<Path> queries;

    /** @param rows sorted, and rounded where the order of a sum may show */
    private record Run(List<String> rows, boolean ours, double seconds, double cpuSeconds) {}

    @BeforeAll
    static void start() throws IOException {
        stock = SparkSession.builder()
                .master("local[*]")
                .config("spark.log.level", "OFF")
                .create();
        extended =
                SparkSession.builder().withExtensions(new EvenJoinExtensions()).create();
        TpcdsTables.register(stock);
        TpcdsTables.register(extended);
        try (Stream<Path> files = Files.list(Suites.FILES.resolve("tpcds"))) {
            queries = files.filter(file -> file.toString().contains(System.getProperty("query", "")))
                    .sorted()
                    .toList();
        }
    }

    @AfterAll
    static void stop() {
        stock.stop();
    }

    @Test
    void forcedOnItGivesSparksAnswers() {
        ExecutorService pool = Executors.newFixedThreadPool(QUERIES_AT_ONCE);
        List<CompletableFuture<Run>> runs = queries.stream()
                .map(query -> CompletableFuture.supplyAsync(() -> forced(query), pool))
                .toList();
        pool.shutdown();

        assertAll(runs.stream().map(run -> run::join));
        long ours = runs.stream().filter(run -> run.join().ours()).count();
        System.out.printf("TPC-DS forced on: %d of %d queries ran on our operator%n", ours, runs.size());
        assertThat(ours).isGreaterThan(9L * runs.size() / 10);
    }

    /** Prints the times, which only a quiet machine can judge. Each session runs each query twice: A B B A, or B A A B. */
    @Test
    void byDefaultItGivesSparksAnswers() {
        Map<SparkSession, List<Run>> runs = Map.of(stock, new ArrayList<>(), extended, new ArrayList<>());
        List<SparkSession> order = new ArrayList<>(List.of(stock, extended, extended, stock));
        for (Path query : queries) {
            // The first run pays for compiling what both share.
            List<String> expected = run(stock, query).rows();
            Collections.rotate(order, 2);
            for (SparkSession session : order) {
                Run run = run(session, query);
                assertThat(run.rows()).as("%s", query).isEqualTo(expected);
                runs.get(session).add(run);
            }
            System.out.printf(
                    "%s: so far %.1f s without, %.1f s with%n",
                    query.getFileName(), seconds(runs.get(stock)), seconds(runs.get(extended)));
        }
        print("without the extension", runs.get(stock), runs.get(extended));
        print("with the extension", runs.get(extended), runs.get(extended));
    }

    private static Run forced(Path query) {
        SparkSession session = ((org.apache.spark.sql.classic.SparkSession) extended).cloneSession();
        session.conf().set(Setting.MODE.key(), "always");
        Run run = run(session, query);
        assertThat(run.rows()).as("%s", query).isEqualTo(run(stock, query).rows());
        return run;
    }

    private static Run run(SparkSession session, Path query) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long start = System.nanoTime();
        long cpuStart = system.getProcessCpuTime();
        Dataset<Row> result = session.sql(Suites.read(query));
        List<String> rows = result.collectAsList().stream()
                .map(TpcdsSuite::rounded)
                .sorted()
                .toList();
        return new Run(
                rows,
                Suites.total("rounds", result.queryExecution().executedPlan()) > 0,
                (System.nanoTime() - start) / 1e9,
                (system.getProcessCpuTime() - cpuStart) / 1e9);
    }

    private static String rounded(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> row.get(column) instanceof Double real
                        ? "%.9g".formatted(real)
                        : String.valueOf(row.get(column)))
                .collect(Collectors.joining("\t"));
    }

    private static double seconds(List<Run> runs) {
        return runs.stream().mapToDouble(Run::seconds).sum();
    }

    /** @param withExtension the same queries' runs, which tell those that we plan differently */
    private static void print(String label, List<Run> runs, List<Run> withExtension) {
        int[] ours = IntStream.range(0, runs.size())
                .filter(i -> withExtension.get(i).ours())
                .toArray();
        System.out.printf(
                "TPC-DS %s: %d runs, %.1f s, %.1f s of CPU; the %d that our operator takes: %.1f s%n",
                label,
                runs.size(),
                seconds(runs),
                runs.stream().mapToDouble(Run::cpuSeconds).sum(),
                ours.length,
                IntStream.of(ours).mapToDouble(i -> runs.get(i).seconds()).sum());
    }
}
