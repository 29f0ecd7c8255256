package io.evenjoin.spark.suites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.sun.management.OperatingSystemMXBean;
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

/** All TPC-DS queries at scale 1, against Spark's own joins. {@code -Dquery=q72} picks one. */
class TpcdsSuite {
    private static final int QUERIES_AT_ONCE = 4;

    private static SparkSession spark;
    private static List<Path> queries;

    /** @param rows sorted, and rounded where the order of a sum may show */
    private record Run(List<String> rows, boolean ours, double seconds, double cpuSeconds) {}

    @BeforeAll
    static void start() throws IOException {
        spark = Suites.session()
                .config("spark.sql.shuffle.partitions", Suites.THREADS)
                .getOrCreate();
        TpcdsTables.register(spark);
        try (Stream<Path> files = Files.list(Suites.FILES.resolve("tpcds"))) {
            queries = files.filter(file -> file.toString().contains(System.getProperty("query", "")))
                    .sorted()
                    .toList();
        }
    }

    @AfterAll
    static void stop() {
        spark.stop();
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

    /** Prints the times, which only a quiet machine can judge. */
    @Test
    void byDefaultItGivesSparksAnswers() {
        Map<String, List<Run>> runs = Map.of("never", new ArrayList<>(), "auto", new ArrayList<>());
        List<String> modes = new ArrayList<>(List.of("never", "auto"));
        for (Path query : queries) {
            // The first run pays for compiling what both share.
            List<String> expected = run("never", query).rows();
            Collections.reverse(modes);
            for (String mode : modes) {
                Run run = run(mode, query);
                assertThat(run.rows()).as("%s under %s", query, mode).isEqualTo(expected);
                runs.get(mode).add(run);
            }
        }
        runs.forEach(TpcdsSuite::print);
    }

    private static Run forced(Path query) {
        Run run = run("always", query);
        assertThat(run.rows()).as("%s", query).isEqualTo(run("never", query).rows());
        return run;
    }

    private static Run run(String mode, Path query) {
        SparkSession session = ((org.apache.spark.sql.classic.SparkSession) spark).cloneSession();
        session.conf().set(Setting.MODE.key(), mode);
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

    private static void print(String mode, List<Run> runs) {
        System.out.printf(
                "TPC-DS under %s: %d queries, %d on our operator, %.1f s, %.1f s of CPU%n",
                mode,
                runs.size(),
                runs.stream().filter(Run::ours).count(),
                runs.stream().mapToDouble(Run::seconds).sum(),
                runs.stream().mapToDouble(Run::cpuSeconds).sum());
    }
}
