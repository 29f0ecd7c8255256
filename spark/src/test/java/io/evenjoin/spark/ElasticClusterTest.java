package io.evenjoin.spark;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.Manifest;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.server.TransportServer;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dynamic allocation from no executor at all, with none of our settings for it, on machines that may be taken away. */
@Timeout(600)
@Tag("slow")
class ElasticClusterTest {
    private static final int WORKERS = 5;
    private static final String JOIN = "SELECT l.id a, r.id b FROM l FULL JOIN r ON l.k = r.k";
    private static final String WATCHED_JOIN = JOIN + " AND watched(l.id + r.id)";

    @TempDir
    static Path tables;

    private static Row expected;

    @TempDir
    Path folder;

    private final List<TransportServer> shuffleServices = new ArrayList<>();
    private LocalCluster cluster;

    @BeforeAll
    static void saveTables() throws IOException {
        try (SparkSession stock = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "ERROR")
                .getOrCreate()) {
            for (String table : List.of("l", "r")) {
                stock.range(0, 60_000, 1, 6)
                        .selectExpr("id", "if(id % 100 = 0, 0, id + " + (table.equals("l") ? 0 : 500) + ") k")
                        .write()
                        .parquet(tables.resolve(table).toString());
            }
            expected = digest(withTables(stock).sql(JOIN));
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
        shuffleServices.forEach(TransportServer::close);
    }

    /** No task of the join's stage goes on until every machine has one, so the stage must have enough of them. */
    @Test
    void asksForExecutorsAndUsesThoseThatComeLate() throws Exception {
        SparkSession spark = start(Map.of("spark.default.parallelism", 5000));
        File arrived = Files.createDirectory(folder.resolve("arrived")).toFile();
        watch(spark, () -> {
            new File(arrived, SparkEnv.get().executorId()).createNewFile();
            while (arrived.list().length < WORKERS) {
                Thread.sleep(100);
            }
        });

        JoinReport report = write(spark);

        assertThat(report.workers()).hasSize(WORKERS).allMatch(worker -> worker.rowsOut() > 0);
        assertThat(report.stages()).allMatch(stage -> stage.tasks() < 200);
    }

    /** The machine gets a signal, and is gone two seconds later. Spark moves its shuffle blocks meanwhile, if it is quick enough. */
    @Test
    void survivesMachinesThatLeaveWithNotice() throws Exception {
        SparkSession spark =
                start(Map.of("spark.decommission.enabled", true, "spark.storage.decommission.enabled", true));
        onTwoExecutors(spark, () -> {
            new ProcessBuilder(
                            "sh", "-c", "kill -PWR " + ProcessHandle.current().pid())
                    .start()
                    .waitFor();
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
                    .execute(() -> Runtime.getRuntime().halt(1));
            Thread.sleep(1000);
        });

        write(spark);

        assertThat(folder.resolve("left")).isDirectoryContaining("glob:**/1");
    }

    @ParameterizedTest(name = "with the external shuffle service: {0}")
    @ValueSource(booleans = {false, true})
    void survivesMachinesThatLeaveWithoutNotice(boolean hasShuffleService) throws Exception {
        SparkSession spark = start(hasShuffleService ? startShuffleServices() : Map.of());
        onTwoExecutors(spark, () -> Runtime.getRuntime().halt(1));

        JoinReport report = write(spark);

        assertThat(folder.resolve("left")).isDirectoryContaining("glob:**/1");
        assertThat(report.stages()).anyMatch(stage -> stage.retries() > 0);
    }

    /** Spark keeps an executor for as long as it has the blocks of a shuffle that the cleaner has not removed. */
    @Test
    @Timeout(180)
    void releasesItsExecutorsAfterAWrite() throws Exception {
        SparkSession spark = start(Map.of(
                "spark.dynamicAllocation.maxExecutors", 1,
                "spark.dynamicAllocation.executorIdleTimeout", "1s",
                "spark.evenjoin.reportedMatchBytes", 1));

        spark.sql(JOIN).write().parquet(folder.resolve("out").toString());

        assertThat(folder.resolve("out/_manifest.json")).exists();
        cluster.awaitExecutors(0);
    }

    private interface Action extends java.io.Serializable {
        void run() throws Exception;
    }

    private SparkSession start(Map<String, Object> more) throws IOException, InterruptedException {
        Map<String, Object> settings = new HashMap<>(more);
        settings.put("spark.dynamicAllocation.enabled", true);
        settings.put("spark.executor.cores", 1);
        // Only so that a fetch from a machine that has left fails soon.
        settings.put("spark.shuffle.io.maxRetries", 0);
        cluster = new LocalCluster(WORKERS, settings);
        assertThat(cluster.spark().sparkContext().getExecutorIds().size()).isZero();
        return withTables(cluster.spark());
    }

    /** Starts Spark's own service on each worker's address. Only the driver is told of it, or each worker would start one on all. */
    private Map<String, Object> startShuffleServices() throws IOException {
        TransportConf conf = new TransportConf("shuffle", MapConfigProvider.EMPTY);
        int port;
        // A port that is free on one address may be taken on the next, so ask for one that is free on all.
        try (Socket unconnected = new Socket()) {
            unconnected.bind(null);
            port = unconnected.getLocalPort();
        }
        for (int worker = 1; worker <= WORKERS; worker++) {
            TransportContext context = new TransportContext(conf, new ExternalBlockHandler(conf, null));
            shuffleServices.add(context.createServer("127.0.0." + (worker + 1), port, List.of()));
        }
        return Map.of("spark.shuffle.service.enabled", true, "spark.shuffle.service.port", port);
    }

    /** The first two executors that test a pair leave, and no other task goes on until they have been chosen. */
    private void onTwoExecutors(SparkSession spark, Action leave) throws IOException {
        File left = Files.createDirectory(folder.resolve("left")).toFile();
        watch(spark, () -> {
            if (!new File(left, "1").exists()
                    && new File(left, "executor-" + SparkEnv.get().executorId()).createNewFile()
                    && (new File(left, "0").createNewFile() || new File(left, "1").createNewFile())) {
                leave.run();
            }
            while (!new File(left, "1").exists()) {
                Thread.sleep(100);
            }
        });
    }

    private static void watch(SparkSession spark, Action onPair) {
        UDF1<Long, Boolean> watched = sum -> {
            if (sum % 16 == 4) {
                onPair.run();
            }
            return true;
        };
        spark.udf().register("watched", udf(watched, BooleanType));
    }

    private JoinReport write(SparkSession spark) {
        String out = folder.resolve("out").toString();
        spark.sql(WATCHED_JOIN).write().parquet(out);
        assertThat(digest(spark.read().parquet(out))).isEqualTo(expected);
        return Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(out))
                .report();
    }

    /** With the schema given, no job runs before the join. */
    private static SparkSession withTables(SparkSession spark) {
        for (String table : List.of("l", "r")) {
            spark.read()
                    .schema("id LONG, k LONG")
                    .parquet(tables.resolve(table).toString())
                    .createOrReplaceTempView(table);
        }
        return spark;
    }

    private static Row digest(Dataset<Row> rows) {
        return rows.selectExpr("count(*)", "sum(hash(nvl(a, -1), nvl(b, -1)))").head();
    }
}
