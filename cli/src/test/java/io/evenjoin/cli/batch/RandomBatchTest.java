package io.evenjoin.cli.batch;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableBiConsumer;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random batch that is disturbed and run again leaves the rows that its lines give one by one in stock Spark.
 * {@code -Dcases=N -DfirstSeed=N} runs other cases, and {@code -Dlines=N} makes those with processes longer.
 */
@Tag("slow")
class RandomBatchTest {
    private static final int LINES = 16;
    private static final int DISTURBED_RUNS = 2;

    private static final AtomicInteger JOBS_UNTIL_FAULT = new AtomicInteger();
    private static volatile Runnable fault;

    /** Strikes as one of Spark's jobs ends, which is often just before a commit. */
    public static final class Faults extends SparkListener {
        @Override
        public void onJobEnd(SparkListenerJobEnd end) {
            if (JOBS_UNTIL_FAULT.decrementAndGet() == 0) {
                fault.run();
            }
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("cases", 2)).map(i -> Long.getLong("firstSeed", 0) + i);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void leavesWhatSparkWould(long seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed * 7919);
        assertAsInSpark(new RandomBatch(random, LINES), folder, (ours, lines) -> {
            for (int run = 0; run < DISTURBED_RUNS; run++) {
                String checkpoint = ours.work().path("checkpoint").toString();
                fault = random.nextBoolean()
                        ? RandomBatchTest::dropApplication
                        : () -> Failable.call(() -> StatementsTest.Rival.takeOver(checkpoint, 0));
                JOBS_UNTIL_FAULT.set(3 + random.nextInt(12));
                ours.run(lines, "--conf=spark.extraListeners=" + Faults.class.getName());
            }
        });
    }

    static LongStream processSeeds() {
        return LongStream.range(0, Integer.getInteger("cases", 1)).map(i -> Long.getLong("firstSeed", 0) + i);
    }

    /** One driver is killed. The next is paused until a third has run the whole batch, and then goes on. */
    @ParameterizedTest
    @MethodSource("processSeeds")
    void soDoesOneWhoseDriversAreKilledAndPaused(long seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed * 7919 + 1);
        assertAsInSpark(new RandomBatch(random, Integer.getInteger("lines", 9)), folder, (ours, lines) -> {
            try (DriverProcess killed = new DriverProcess(ours, lines)) {
                killed.awaitACommit(random);
            }
            try (DriverProcess paused = new DriverProcess(ours, lines)) {
                paused.awaitACommit(random);
                paused.pauseUntilItsLeasesExpire();
                assertThat(ours.run(lines)).as(lines).satisfies(second -> second.succeeded());
                paused.resumeAndAwaitItsEnd();
            }
        });
    }

    private static void assertAsInSpark(
            RandomBatch batch, Path folder, FailableBiConsumer<Night, String, Exception> disturbedRuns)
            throws Exception {
        String lines = batch.lines().stream().map(line -> line.text() + "\n").collect(joining());
        String report = batch.results().stream()
                .map(result -> "SELECT '%s' name, v, day FROM %s".formatted(result.replace("DIR/", ""), result))
                .collect(joining(" UNION ALL ", "INSERT OVERWRITE DIRECTORY 'DIR/report' USING parquet ", ""));
        Night stock = Night.in(Files.createDirectory(folder.resolve("stock")));
        runInSpark(stock.work().folder(), batch, report);

        Night ours = Night.in(Files.createDirectory(folder.resolve("ours")));
        disturbedRuns.accept(ours, lines);
        assertThat(ours.run(lines + report)).as(lines).satisfies(last -> last.succeeded());

        String all = "FROM 'DIR/report/*.parquet'";
        assertThat(ours.rows(all)).as(lines).isNotEmpty().isEqualTo(stock.rows(all));
    }

    private static void runInSpark(Path folder, RandomBatch batch, String report) {
        SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", "false")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.shuffle.partitions", "2")
                .config("spark.sql.warehouse.dir", folder + "/warehouse")
                .getOrCreate();
        try {
            batch.lines().forEach(line -> spark.sql(line.inSpark().replace("DIR/", folder + "/")));
            spark.sql(report.replace("DIR/", folder + "/"));
        } finally {
            spark.stop();
        }
    }

    private static void dropApplication() {
        // Spark refuses to be stopped by a thread that has inherited the values of a listener's.
        new Thread(null, SparkContext.getOrCreate()::stop, "drop", 0, false).start();
    }
}
