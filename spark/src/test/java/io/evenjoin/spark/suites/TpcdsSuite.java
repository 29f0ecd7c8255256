package io.evenjoin.spark.suites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.sun.management.OperatingSystemMXBean;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
    private static final int WARM_UP_QUERIES = 3;

    private static SparkSession stock;
    private static SparkSession extended;
    private static List<Path> queries;

    /** @param rows sorted, and rounded where the order of a sum may show */
    private record Run(List<String> rows, boolean ours, double seconds, double cpuSeconds) {}

    @BeforeAll
    static void start() throws IOException {
        stock = SparkLine.create(SparkSession.builder().master("local[*]").config("spark.log.level", "OFF"));
        extended = SparkLine.create(SparkSession.builder().withExtensions(new EvenJoinExtensions()));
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

    /**
     * Prints the times, which only a quiet machine can judge. Each session runs each query once, and they take turns to go
     * first; {@code -Drounds=2} adds a round in the other order. Spark compiles a query anew in each session.
     */
    @Test
    void byDefaultItGivesSparksAnswers() {
        List<Run> without = new ArrayList<>();
        List<Run> with = new ArrayList<>();
        // Whoever came first would else pay for starting up.
        List.of(stock, extended)
                .forEach(session -> queries.stream().limit(WARM_UP_QUERIES).forEach(query -> run(session, query)));
        for (int round = 0; round < Integer.getInteger("rounds", 1); round++) {
            for (int i = 0; i < queries.size(); i++) {
                Path query = queries.get(i);
                boolean stockFirst = (round + i) % 2 == 0;
                Run first = run(stockFirst ? stock : extended, query);
                Run second = run(stockFirst ? extended : stock, query);
                assertThat(second.rows()).as("%s", query).isEqualTo(first.rows());
                without.add(stockFirst ? first : second);
                with.add(stockFirst ? second : first);
                System.out.printf(
                        "%s: so far %.2f s without, %.2f s with%n",
                        query.getFileName(), seconds(without), seconds(with));
            }
        }
        print("without the extension", without, with);
        print("with the extension", with, with);
    }

    private static Run forced(Path query) {
        SparkSession session = withFewTasks(extended);
        session.conf().set(Setting.MODE.key(), "always");
        Run run = run(session, query);
        assertThat(run.rows())
                .as("%s", query)
                .isEqualTo(run(withFewTasks(stock), query).rows());
        System.out.println(query.getFileName() + " agrees");
        return run;
    }

    /** Several queries run at once, and only their answers count. */
    private static SparkSession withFewTasks(SparkSession original) {
        SparkSession session = SparkLine.cloneOf(original);
        session.conf().set("spark.sql.shuffle.partitions", Suites.THREADS);
        session.conf().set(Setting.CORES.key(), Suites.THREADS);
        return session;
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
