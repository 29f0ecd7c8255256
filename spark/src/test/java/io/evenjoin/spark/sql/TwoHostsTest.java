package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one executor cannot show: blocks of a shuffle that arrive in any order, and cached blocks on another host. */
@Tag("slow")
class TwoHostsTest {
    @AutoClose
    private static LocalCluster cluster;

    private final SparkSession spark = cluster.spark().newSession();

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        cluster = new LocalCluster(
                2,
                Map.of(
                        "spark.log.level", "OFF",
                        "spark.sql.shuffle.partitions", 6,
                        "spark.sql.autoBroadcastJoinThreshold", -1,
                        "spark.sql.adaptive.coalescePartitions.minPartitionSize", 1,
                        "spark.shuffle.reduceLocality.enabled", false));
    }

    /** If one use also reads e, each has a shuffle of its own. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            (sum(x), stddev(x), first(x), collect_list(x)) d, max(id) e FROM t GROUP BY k; 0; true
            (sum(x), stddev(x), first(x), collect_list(x)) d, max(id) e FROM t GROUP BY k; a.e; false
            sum(x) d, sum(id / 7D) e FROM t GROUP BY k; 0; false
            sum(x) d, sum(id / 7D) e FROM t GROUP BY k; a.e; true
            sum(x) d, max(id) e FROM (SELECT /*+ REPARTITION(5, id) */ * FROM t) GROUP BY k; a.e; true
            x d, id e FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY k) n FROM t) WHERE n = 1; a.e; true
            """)
    void twoUsesGetTheirRowsInOneOrder(String values, String alsoRead, boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        spark.sql("SELECT id, id % 100 k, tan(id) x FROM range(0, 6000, 1, 12)").createOrReplaceTempView("t");
        spark.sql("SELECT k, " + values).createOrReplaceTempView("side");

        Dataset<Row> both = spark.sql("""
                SELECT /*+ BROADCAST(b) */ a.d, b.d, %s FROM side a
                LEFT JOIN range(100) r ON a.k = r.id LEFT JOIN side b ON a.k <=> b.k""".formatted(alsoRead));

        assertThat(both.collectAsList()).hasSize(100).allMatch(row -> row.get(0).equals(row.get(1)));
        assertThat(both.queryExecution().executedPlan().toString()).contains("EvenJoin", "FetchInOrder");
    }

    /** The use that reads e has large blocks, which are streamed. The other's small ones are fetched together and sorted. */
    @Test
    void alsoIfOnlyOneUseHasLargeBlocks() {
        Dataset<Row> both = spark.sql("""
                WITH t AS (SELECT id, id % 100 k, transform(sequence(1, 20), i -> sha2(id || i, 512)) e FROM range(0, 6000, 1, 12)),
                side AS (SELECT id, e, lag(id, 1, -1) OVER (PARTITION BY k ORDER BY k) d FROM t)
                SELECT a.d, b.d, hash(a.e) FROM side a JOIN side b USING (id)""");

        assertThat(both.collectAsList())
                .hasSize(6000)
                .allMatch(row -> row.get(0).equals(row.get(1)));
    }

    @Test
    void alsoUnderAThirdAggregateOfTheSameTable() {
        Dataset<Row> total = spark.sql("""
                WITH side AS (SELECT id % 100 k, collect_list(id) d, max(id) e FROM range(0, 6000, 1, 12) GROUP BY k)
                SELECT count(*), avg(a.e) FROM side a JOIN side b USING (k, d)""");

        assertThat(total.collectAsList().get(0).getLong(0)).isEqualTo(100);
        assertThat(total.queryExecution().executedPlan().toString()).contains("FetchInOrder");
    }

    @Test
    void aTruncatedBlockUnderTheShuffleOfAnRddIsFoundOnEitherHost() throws IOException {
        JavaRDD<Long> ids = spark.range(0, 2000, 1, 4).javaRDD().persist(StorageLevel.DISK_ONLY());
        int cache = ids.id();
        List<String> files = ids.mapPartitionsWithIndex(
                        (partition, rows) -> List.of(SparkEnv.get()
                                        .blockManager()
                                        .diskBlockManager()
                                        .getFile(new RDDBlockId(cache, partition))
                                        .getPath())
                                .iterator(),
                        false)
                .collect();

        for (String name : files) {
            Path file = Path.of(name);
            byte[] whole = Files.readAllBytes(file);
            Files.write(file, new byte[0]);

            assertThatThrownBy(() -> joinedAfterAShuffle(ids))
                    .hasStackTraceContaining("[CORRUPT_INPUT] The cached block " + file.getFileName());
            Files.write(file, whole);
        }
        assertThat(joinedAfterAShuffle(ids)).hasSize(2000);
    }

    private List<Row> joinedAfterAShuffle(JavaRDD<Long> ids) {
        return spark.createDataset(ids.repartition(3).rdd(), Encoders.LONG())
                .toDF("id")
                .join(spark.range(2000), "id")
                .collectAsList();
    }
}
