package io.evenjoin.resilience.shim;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.resilience.LocalCluster;
import io.evenjoin.resilience.ResiliencePlugin;
import io.evenjoin.resilience.fetch.FetchRoutes;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import scala.Tuple2;

/** Real executors whose own requests all fail. Every fetch needs a proxy, and is authenticated and encrypted. */
@Timeout(180)
@Tag("slow")
class ProxiedShuffleTest {
    private static final int ROWS = 6000;
    private static final int KEYS = 100;
    private static final int EXECUTORS = 3;

    private static JavaSparkContext spark;

    /** Named after the real plugin. A proxy gets Spark's own client; a reader gets this one. */
    public static final class BrokenLinks extends BlockStoreClient implements SparkPlugin, ExecutorPlugin {
        @Override
        public DriverPlugin driverPlugin() {
            return null;
        }

        @Override
        public ExecutorPlugin executorPlugin() {
            return this;
        }

        @Override
        public void onTaskStart() {
            try {
                Object executor = FieldUtils.readField(SparkEnv.get().shuffleManager(), "executor", true);
                FieldUtils.writeField(executor, "client", this, true);
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }

        /** Refuses, as a firewall may. */
        @Override
        public void fetchBlocks(
                String host,
                int port,
                String holder,
                String[] ids,
                BlockFetchingListener listener,
                DownloadFileManager files) {
            listener.onBlockFetchFailure(ids[0], new ConnectException("The link is broken"));
        }

        @Override
        public void close() {}
    }

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        spark = LocalCluster.start(
                EXECUTORS,
                Map.of(
                        "spark.plugins", ResiliencePlugin.class.getName() + "," + BrokenLinks.class.getName(),
                        "spark.authenticate", "true",
                        "spark.authenticate.secret", "of this test",
                        "spark.network.crypto.enabled", "true",
                        "spark.io.encryption.enabled", "true",
                        "spark.stage.maxConsecutiveAttempts", "1"));
        while (spark
                        .parallelize(List.of(1, 2, 3), EXECUTORS)
                        .filter(any -> knowsAllProxies())
                        .map(any -> SparkEnv.get().executorId())
                        .collect()
                        .stream()
                        .distinct()
                        .count()
                < EXECUTORS) {
            Thread.sleep(100);
        }
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void combines() {
        assertThat(rows().mapValues(any -> 1).reduceByKey(Integer::sum).values().collect())
                .hasSize(KEYS)
                .containsOnly(ROWS / KEYS);
    }

    @Test
    void groups() {
        assertThat(rows().groupByKey().values().collect())
                .hasSize(KEYS)
                .allSatisfy(group -> assertThat(group).hasSize(ROWS / KEYS));
    }

    @Test
    void sorts() {
        assertThat(rows().sortByKey().keys().collect()).hasSize(ROWS).isSorted();
    }

    /** The join has a serializer of its own, and fetches ranges of blocks from chosen mappers. */
    @Test
    void joins() {
        SparkSession session = SparkSession.builder()
                .withExtensions(new EvenJoinExtensions())
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 100)
                .getOrCreate();
        Dataset<Long> side = session.range(0, ROWS, 1, 2 * EXECUTORS);
        Dataset<Row> joined = side.join(side, "id");

        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        assertThat(joined.collectAsList().stream().map(row -> row.getLong(0)).sorted())
                .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
    }

    private static JavaPairRDD<Integer, Integer> rows() {
        return spark.parallelize(IntStream.range(0, ROWS).boxed().toList(), 2 * EXECUTORS)
                .mapToPair(row -> new Tuple2<>(row % KEYS, row));
    }

    private static boolean knowsAllProxies() throws IllegalAccessException {
        ExecutorServices executor =
                (ExecutorServices) FieldUtils.readField(SparkEnv.get().shuffleManager(), "executor", true);
        return ((FetchRoutes) FieldUtils.readField(executor.fetcher, "routes", true))
                        .others()
                        .size()
                == EXECUTORS;
    }
}
