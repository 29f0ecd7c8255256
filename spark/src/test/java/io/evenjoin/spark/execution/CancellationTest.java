package io.evenjoin.spark.execution;

import static org.apache.commons.lang3.Validate.validState;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.AccumulatorV2;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join that is cancelled or interrupted must leave the application as it found it. */
@Timeout(180)
class CancellationTest {
    private static final int ROWS = 100;

    private static final AtomicInteger CALLS = new AtomicInteger();
    private static final CountDownLatch JOINING = new CountDownLatch(1);
    private static final CountDownLatch SCHEDULER_BUSY = new CountDownLatch(1);
    private static final CountDownLatch SCHEDULER_MAY_GO_ON = new CountDownLatch(1);

    private static SparkSession spark;

    @TempDir
    Path folder;

    /** Spark merges accumulators on its scheduler's thread. */
    private static final class HoldsUpTheScheduler extends LongAccumulator {
        private static final long serialVersionUID = 1;

        @Override
        public void merge(AccumulatorV2<Long, Long> other) {
            SCHEDULER_BUSY.countDown();
            Failable.run(SCHEDULER_MAY_GO_ON::await);
        }
    }

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .config(Setting.CORES.key(), 1)
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aCacheIsFilledAlthoughTheFirstQueryToTryWasCancelled() {
        Dataset<Row> cached = joinThatIsCancelledOnce().cache();
        assertThatThrownBy(cached::count).hasStackTraceContaining("cancel");

        assertThat(cached.count()).isEqualTo(ROWS);
        assertThat(cached.collectAsList()).hasSize(ROWS);
        assertThat(cached.queryExecution().executedPlan().toString()).contains("EvenJoin");
    }

    /** An exchange and a coalesce ask for the join's partitions at once, and Spark 4 remembers what that has thrown. */
    @ParameterizedTest
    @CsvSource({"shuffle, false", "coalesce, false", "coalesce, true", "outer cache, false", "both, false", "both, true"
    })
    void soIsOneWithSparksOperatorsAboveTheJoin(String shape, boolean adaptive) {
        if (adaptive && shape.equals("both")) {
            SparkLine.assumeAtLeast("4.0", "A second try at a cache whose plan is adaptive");
        }
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            Dataset<Row> joined = joinThatIsCancelledOnce();
            Dataset<Row> cached = switch (shape) {
                case "shuffle" -> joined.repartition(2, col("b")).cache();
                case "coalesce" -> joined.coalesce(1).cache();
                case "outer cache" -> joined.cache().repartition(2, col("b")).cache();
                default -> joined.coalesce(1).cache().repartition(2, col("b")).cache();
            };
            assertThatThrownBy(cached::count).hasStackTraceContaining("cancel");

            assertThat(cached.count()).isEqualTo(ROWS);
            int calls = CALLS.get();
            assertThat(cached.collectAsList()).hasSize(ROWS).doesNotHaveDuplicates();
            assertThat(CALLS).as("rows computed once the cache was filled").hasValue(calls);
            assertThat(cached.queryExecution().executedPlan().toString()).contains("EvenJoin");
        } finally {
            spark.catalog().clearCache();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    @Test
    void soIsOneWhoseQueryFailedWhileItFilledAnotherBesideTheJoin() throws Exception {
        SparkLine.assumeAtLeast("4.0", "A second try at a cache whose plan is adaptive");
        Path table = folder.resolve("table");
        ids("a").write().parquet(table.toString());
        try {
            Dataset<Row> joined = ids("a").join(ids("b"), col("a").equalTo(col("b")), "full");
            Dataset<Row> cached = spark.read()
                    .parquet(table.toString())
                    .cache()
                    .union(joined.select("b"))
                    .cache();
            Path away = Files.move(table, folder.resolve("away"));
            assertThatThrownBy(cached::count).hasStackTraceContaining("does not exist");
            Files.move(away, table);

            assertThat(cached.count()).isEqualTo(2L * ROWS);
        } finally {
            spark.catalog().clearCache();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aCacheThatWasMadeFromItStillReadsIt(boolean adaptive, boolean shuffled) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        try {
            UDF0<String> fresh = () -> UUID.randomUUID().toString();
            Dataset<Row> base = joinThatIsCancelledOnce()
                    .withColumn(
                            "id",
                            udf(fresh, DataTypes.StringType)
                                    .asNondeterministic()
                                    .apply())
                    .cache();
            Dataset<Row> ids = base.select("id");
            Dataset<Row> derived = (shuffled ? ids.repartition(2) : ids).cache();
            assertThatThrownBy(base::count).hasStackTraceContaining("cancel");

            List<Row> all = base.select("id", "b").collectAsList();

            assertThat(derived.as(Encoders.STRING()).collectAsList())
                    .hasSize(ROWS)
                    .containsExactlyInAnyOrderElementsOf(
                            all.stream().map(row -> row.getString(0)).toList());
        } finally {
            spark.catalog().clearCache();
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    /** With Spark's own join, only an adaptive plan stays failed. */
    @Test
    @KnownBug("R4")
    void aCancelledDataFrameWithAShuffleAboveTheJoinCanBeCollected() {
        SparkLine.assumeAtLeast("4.0", "An operator that remembers its failure");
        spark.conf().set("spark.sql.adaptive.enabled", false);
        try {
            Dataset<Row> shuffled = joinThatIsCancelledOnce().repartition(2, col("b"));
            validState(catchThrowable(shuffled::collectAsList) != null);

            Throwable again = catchThrowable(shuffled::collectAsList);

            validState(
                    again == null || ExceptionUtils.getStackTrace(again).contains("cancellation of all jobs"),
                    "%s",
                    again);
            assertThat(again).doesNotThrowAnyException();
        } finally {
            spark.conf().unset("spark.sql.adaptive.enabled");
        }
    }

    private static Dataset<Row> joinThatIsCancelledOnce() {
        CALLS.set(0);
        UDF1<Long, Boolean> cancelsOnce = any -> {
            if (CALLS.getAndIncrement() == 0) {
                spark.sparkContext().cancelAllJobs();
                while (!TaskContext.get().isInterrupted()) {
                    Thread.sleep(10);
                }
                throw new TaskKilledException();
            }
            return true;
        };
        return ids("a").where(udf(cancelsOnce, BooleanType).apply(col("a")))
                .join(ids("b"), col("a").equalTo(col("b")), "full");
    }

    /** A fetch failure may be queued before the cancellation. Spark 3.5 stops if it then finds no such shuffle. */
    @Test
    void anInterruptedWriteKeepsItsShufflesUntilTheSchedulerHasSeenTheCancellation() throws Exception {
        UDF1<Long, Boolean> waits = any -> {
            JOINING.countDown();
            Thread.sleep(Long.MAX_VALUE);
            return true;
        };
        Dataset<Row> joined = ids("a").join(
                        ids("b"),
                        col("a").equalTo(col("b")).and(udf(waits, BooleanType).apply(col("a").plus(col("b")))));
        WriteRequest request = new WriteRequest(folder.resolve("out").toString(), false, "l", "r", Map.of());
        FutureTask<?> write = new FutureTask<>(() -> CommittedJoin.run(joined, request, JoinProgress.NONE));
        Thread writer = new Thread(write);
        writer.start();
        JOINING.await();
        int routed = spark.sparkContext().newShuffleId() - 1;
        var tracker = (MapOutputTrackerMaster) spark.sparkContext().env().mapOutputTracker();
        LongAccumulator slow = new HoldsUpTheScheduler();
        spark.sparkContext().register(slow);
        var other = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1), 1)
                .foreachAsync(any -> slow.add(1));
        SCHEDULER_BUSY.await();

        try {
            writer.interrupt();
            assertThatThrownBy(write::get).hasMessageContaining("INTERRUPTED");
            ForkJoinPool.commonPool().awaitQuiescence(1, TimeUnit.MINUTES);
            // Only the bug needs this time: a removal that has begun would end in it.
            Thread.sleep(1000);
            assertThat(tracker.containsShuffle(routed)).isTrue();
        } finally {
            SCHEDULER_MAY_GO_ON.countDown();
        }

        other.get();
        while (tracker.containsShuffle(routed)) {
            Thread.sleep(50);
        }
    }

    private static Dataset<Row> ids(String name) {
        return spark.range(0, ROWS, 1, 1).toDF(name);
    }
}
