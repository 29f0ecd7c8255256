package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.ui.SQLAppStatusStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** Filters and computed columns under the join, on a table of 20 row groups with 100 rows each, sorted by id. */
class FilteredSideTest {
    private static TestSessions sessions;
    private static String table;
    private final SparkSession spark = sessions.newSession();

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
        table = tables.resolve("sorted").toString();
        sessions.newSession()
                .range(0, 2000, 1, 2)
                .selectExpr(
                        "id",
                        "IF(id % 10 = 0, 0, id) AS k",
                        "date_add(DATE '2027-01-01', int(id div 100)) AS day",
                        "IF(id = 1234, double('NaN'), id - 1000) AS real",
                        "IF(id div 100 = 7, NULL, concat(IF(id < 1900, 'a', 'é'), id)) AS text",
                        "decimal(id - 1000) AS exact",
                        "named_struct('inner', id) AS nested",
                        "id div 1000 AS half")
                .write()
                // A row group ends at the first check of its size.
                .option("parquet.block.size", 1)
                .option("parquet.page.size.row.check.min", 100)
                .option("parquet.page.size.row.check.max", 100)
                .partitionBy("half")
                .parquet(table);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            id BETWEEN 250 AND 349                     | 200
            id IN (5, 777, 1999) OR id IS NULL         | 300
            id < 150 OR id > 1890                      | 400
            id > 5000                                  | 0
            day = DATE '2027-01-04'                    | 100
            NOT (day <= DATE '2027-01-18')             | 200
            text IS NULL                               | 100
            text > 'b'                                 | 100
            exact < -950                               | 100
            real > 950                                 | 200
            nested.inner = 1500                        | 100
            id > (SELECT max(b) - 50 FROM r)           | 100
            1000 div (id - 1500) < 0 AND id < 100      | 100
            half = 1 AND id % 2 = 0                    | 1000
            half + id < 3                              | 2000
            """)
    void readsOnlyTheRowGroupsThatMayPass(String filter, long rowsRead) throws TimeoutException {
        if (filter.contains("SELECT")) {
            SparkLine.assumeAtLeast("4.0", "Giving a scan the value of a subquery");
        }
        String query = "SELECT /*+ EVENJOIN */ * FROM (SELECT * FROM parquet.`%s` WHERE %s) FULL JOIN r USING (k)"
                .formatted(table, filter);
        spark.sql(query).write().parquet(folder.resolve("out").toString());

        assertThat(metric("FileScan", "number of output rows")).isEqualTo(rowsRead);
        assertThat(metric("ColumnarToRow", "number of input batches"))
                .as("read by Spark")
                .isZero();
        assertThat(written()).isEqualTo(sessions.sparksRows(query));
    }

    /** The constant does not fit the 64 bits in which the file has the column. */
    @Test
    void skipsNothingByTheStatisticsOfANarrowerDecimal() {
        SparkLine.assumeAtLeast("4.0", "Reading a decimal as a wider one");
        spark.read().schema("k BIGINT, exact DECIMAL(30, 0)").parquet(table).createOrReplaceTempView("widened");
        String query = "SELECT /*+ EVENJOIN */ exact FROM (SELECT * FROM widened%s) LEFT JOIN r USING (k)";

        spark.sql(query.formatted(" WHERE exact < 10000000000000000000"))
                .write()
                .parquet(folder.resolve("out").toString());

        assertThat(spark.read().parquet(folder.resolve("out").toString()).count())
                .isEqualTo(spark.sql(query.formatted("")).count());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "int(k) AS k, string(id) AS name, day",
                "k + 1 AS k, k AS old, id AS one, id AS two, nested.inner",
                "k, repeat(text, 3000) AS wide",
                "id % 5 AS k"
            })
    void computesColumnsInBatchesOfAnySize(String columns) throws TimeoutException {
        for (String filter : List.of("true", "id % 7 <> 0 AND id < 600")) {
            spark.conf().set(Setting.BATCH_ROWS.key(), filter.equals("true") ? 4096 : 5);
            String query =
                    "SELECT /*+ EVENJOIN */ * FROM (SELECT %s FROM parquet.`%s` WHERE %s) LEFT JOIN (SELECT * FROM r WHERE b > 1900) USING (k)"
                            .formatted(columns, table, filter);
            spark.sql(query)
                    .write()
                    .mode("overwrite")
                    .parquet(folder.resolve("out").toString());

            assertThat(metric("ColumnarToRow", "number of input batches"))
                    .as("read by Spark")
                    .isZero();
            assertThat(written().equals(sessions.sparksRows(query))).isTrue();
        }
    }

    /** The large side is never routed. The small one is filtered too, or computed by Spark. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT * FROM r WHERE b > 1995 AND k > 0", "SELECT k, max(b) b FROM r WHERE k < 9 GROUP BY k"})
    void aFilteredSideIsSparedItsShuffle(String small) {
        spark.conf().set(Setting.SHARED_TABLE.key(), "right");
        spark.conf().set(Setting.CORES.key(), 2);
        spark.conf().set(Setting.BATCH_ROWS.key(), 16);
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 64);
        String query =
                "SELECT /*+ EVENJOIN */ * FROM (SELECT *, id + 1 next FROM parquet.`%s` WHERE id %% 7 <> 0) FULL JOIN (%s) USING (k)"
                        .formatted(table, small);
        spark.sql(query).write().parquet(folder.resolve("out").toString());

        JoinReport report = Manifest.read(new Configuration(), new org.apache.hadoop.fs.Path(folder + "/out"))
                .report();
        assertThat(report.shuffledBytes()).isLessThan(10_000);
        assertThat(written()).isEqualTo(sessions.sparksRows(query));
    }

    /** Whole batches of the large side fail its filter. */
    @Test
    void aFilteredSideIsScannedBesideABroadcastOne() throws IOException {
        spark.conf().set(Setting.SHARED_TABLE.key(), "right");
        spark.conf().set(Setting.BATCH_ROWS.key(), 5);
        spark.conf().set(Setting.CORES.key(), 2);
        String query =
                "SELECT /*+ EVENJOIN */ id, b, id - b AS gap FROM (SELECT * FROM parquet.`%s` WHERE id %% 100 < 80) FULL JOIN (SELECT * FROM r WHERE b BETWEEN 1 AND 9) USING (k)"
                        .formatted(table);
        spark.sql(query).write().parquet(folder.resolve("out").toString());

        assertThat(Files.readString(folder.resolve("out/_manifest.json"))).contains("right table");
        assertThat(written()).isEqualTo(sessions.sparksRows(query));
    }

    private List<String> written() {
        return sorted(spark.read().parquet(folder.resolve("out").toString()));
    }

    /** What the SQL tab shows for the first node of the last query that has this text and this metric. */
    private long metric(String text, String name) throws TimeoutException {
        spark.sparkContext().listenerBus().waitUntilEmpty();
        SQLAppStatusStore store = spark.sharedState().statusStore();
        long execution = store.executionsList().last().executionId();
        return CollectionConverters.asJava(store.planGraph(execution).allNodes()).stream()
                .filter(node -> node.desc().contains(text))
                .flatMap(node -> CollectionConverters.asJava(node.metrics()).stream())
                .filter(metric -> metric.name().equals(name))
                .map(metric -> store.executionMetrics(execution).get(metric.accumulatorId()))
                .map(value -> value.isEmpty() ? 0 : Long.parseLong(value.get().replace(",", "")))
                .findFirst()
                .orElseThrow();
    }
}
