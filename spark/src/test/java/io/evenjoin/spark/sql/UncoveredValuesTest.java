package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No row is skipped by statistics that do not cover it. pyarrow 27 and Polars 2.2 wrote these row groups of four rows:
 *
 * <pre>
 *   id          0 1   2 3   4 to 7   8 to 11   12 to 15   16 17  18   19   20  21  22 23   24 to 27   28 to 31
 *   x, f, s.x   4 NaN 4 4   0.0      -0.0      NaN        1  NaN null 3    NaN NaN 1  2    10 to 13   null
 * </pre>
 *
 * The timestamp t, in milliseconds, is the row group's number of seconds, and the DECIMAL(9, 2) d is the id. Only
 * pyarrow's file has text, which is the byte E0 plus the row group's number.
 */
class UncoveredValuesTest {
    private static final List<String> FILTERS = List.of(
            "x <> 4",
            "f > 20",
            "s.x >= 20",
            "x = double('NaN')",
            "x IN (1, double('NaN'))",
            "x NOT IN (4, 5)",
            "x = 0",
            "x <= double('-0.0')",
            "x BETWEEN 0 AND 1",
            "x < 2",
            "x > 20 OR id = 5",
            "s = named_struct('x', double('NaN'))",
            "x = (SELECT max(x) FROM t)",
            "t < timestamp_micros(1000500)",
            "t <> timestamp_micros(1000500)");

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow", "polars"})
    void ourScanFindsThem(String writer) {
        spark.read().parquet(fileOf(writer)).createOrReplaceTempView("t");
        for (String filter : FILTERS) {
            String query = "SELECT /*+ EVENJOIN(r) */ 0, id FROM (SELECT id FROM t WHERE %s) JOIN r ON id = b";
            assertThat(sorted(spark.sql(query.formatted(filter)))).as(filter).isEqualTo(passing(List.of(filter)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow", "polars"})
    void sparksScanFindsThem(String writer) {
        assertSparkFinds(spark.read().parquet(fileOf(writer)), FILTERS);
    }

    @Test
    void theSecondVersionOfSparksSourceFindsThem() {
        spark.conf().set("spark.sql.sources.useV1SourceList", "");
        assertSparkFinds(spark.read().parquet(fileOf("pyarrow")), FILTERS);
    }

    @Test
    void aCacheHasThem() {
        Dataset<Row> cached = spark.read().parquet(fileOf("pyarrow")).cache();
        try {
            assertSparkFinds(cached, FILTERS);
        } finally {
            cached.unpersist();
        }
    }

    @Test
    void textThatIsNotUtf8IsFound() {
        assertSparkFinds(spark.read().parquet(fileOf("pyarrow")), List.of("text = string(X'E1')"));
    }

    @Test
    void nullsThatTheFooterDoesNotCountAreFound(@TempDir Path folder) throws IOException {
        String written = folder.resolve("written").toString();
        spark.range(0, 2, 1, 1).selectExpr("id", "nullif(id, 0) AS n").write().parquet(written);
        byte[] bytes = Files.readAllBytes(
                Path.of(URI.create(spark.read().parquet(written).inputFiles()[0])));
        int tail = bytes.length - 2 * Integer.BYTES;
        int start = tail - Integer.reverseBytes(ByteBuffer.wrap(bytes).getInt(tail));
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, tail - start));
        footer.getRow_groups()
                .get(0)
                .getColumns()
                .get(1)
                .getMeta_data()
                .getStatistics()
                .unsetNull_count();
        Path file = folder.resolve("uncounted.parquet");
        try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(file))) {
            out.write(bytes, 0, start);
            Util.writeFileMetaData(footer, out);
            out.writeInt(Integer.reverseBytes(out.size() - start));
            out.writeBytes("PAR1");
        }

        assertSparkFinds(spark.read().parquet(file.toString()), List.of("n IS DISTINCT FROM 1", "n IS NULL"));
    }

    @Test
    void aNarrowerDecimalIsFound() {
        SparkLine.assumeAtLeast("4.0", "Reading a decimal as a wider one");
        assertSparkFinds(
                spark.read().schema("id BIGINT, d DECIMAL(12, 2)").parquet(fileOf("pyarrow")), List.of("d < 25000000"));
    }

    @Test
    void aFilterThatSparkDerivesFromTheJoinsConditionFindsThem() {
        spark.read().parquet(fileOf("pyarrow")).selectExpr("id", "x AS y").createOrReplaceTempView("t");

        assertThat(sorted(spark.sql("SELECT id FROM t JOIN r ON id = b WHERE y > 20 AND b = 1 OR y > 30 AND b = 17")))
                .containsExactlyInAnyOrder("[1]", "[17]");
    }

    @Test
    void aConstantIsFoundInASubquery() {
        spark.read().parquet(fileOf("pyarrow")).createOrReplaceTempView("t");

        assertThat(sorted(spark.sql("SELECT 0, b FROM r WHERE (b, 0D) IN (SELECT id, x FROM t)")))
                .isEqualTo(passing(List.of("x = 0")));
        assertThat(sorted(spark.sql(
                        "SELECT 0, b FROM r WHERE double('NaN') IN (SELECT x FROM t WHERE id = b AND x > b)")))
                .isEqualTo(passing(List.of("isnan(x)")));
    }

    /** The second constant is folded one pass of the optimizer later than the first. */
    @Test
    void eachColumnOfASubqueryIsHiddenOnce() {
        spark.read().parquet(fileOf("pyarrow")).createOrReplaceTempView("t");
        Dataset<Row> found = spark.sql(
                "SELECT 0, b FROM r WHERE (b, 0D, float(if(b > 1 OR true, 0, 1))) IN (SELECT id, x, f FROM t)");

        assertThat(found.queryExecution().optimizedPlan().toString())
                .containsOnlyOnce("greatest(x")
                .containsOnlyOnce("greatest(f");
        assertThat(sorted(found)).isEqualTo(passing(List.of("x = 0")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cache", "checkpoint", "rdd"})
    void aFilterThatWasCachedBeforeTheJoinHasKeptThem(String kind) {
        for (String filter : List.of("x > 20", "x = 0")) {
            Dataset<Row> filtered = spark.read().parquet(fileOf("pyarrow")).where(filter);
            Dataset<Row> cached = switch (kind) {
                case "cache" -> filtered.cache();
                case "checkpoint" -> filtered.localCheckpoint();
                case "rdd" -> spark.createDataFrame(filtered.rdd(), filtered.schema());
                default -> throw new IllegalArgumentException(kind);
            };
            try {
                cached.createOrReplaceTempView("t");
                assertThat(sorted(spark.sql("SELECT id FROM t JOIN r ON id = b")))
                        .as(filter)
                        .hasSize(8);
            } finally {
                cached.unpersist();
            }
        }
    }

    @Test
    void whatIsSafeIsStillPushed() {
        spark.conf().set("spark.sql.maxMetadataStringLength", 1000);
        spark.read().parquet(fileOf("pyarrow")).createOrReplaceTempView("t");
        String query = "SELECT id FROM t JOIN r ON id = b WHERE ";

        assertThat(TestSessions.explain(spark, query + "x BETWEEN 1 AND 2 AND f = 3 AND t < timestamp_micros(1)"))
                .contains(
                        "GreaterThanOrEqual(x,1.0)", "LessThanOrEqual(x,2.0)", "EqualTo(f,3.0)", "LessThanOrEqual(t,");
        assertThat(TestSessions.explain(spark, "SELECT id FROM t WHERE x < 1 AND id > 2"))
                .contains("LessThan(x,1.0)", "GreaterThan(id,2)");
        spark.conf().set(Setting.MODE.key(), "never");
        assertThat(TestSessions.explain(spark, query + "x > 1")).contains("GreaterThan(x,1.0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x > 4 AND 10 / (id - 28) < 0", "10 / coalesce(x + 1, 0) > 0 AND x > 4"})
    void aRestatedFilterStillDropsNullsFirst(String filter) {
        spark.conf().set("spark.sql.ansi.enabled", true);
        spark.conf().set("spark.sql.codegen.wholeStage", false);

        Dataset<Row> rows = spark.read().parquet(fileOf("pyarrow")).where(filter);

        assertThat(rows.collectAsList()).hasSize(12);
        assertThat(rows.queryExecution().executedPlan().schema().apply("x").nullable())
                .isFalse();
    }

    /** A union is a side that Spark computes. */
    private void assertSparkFinds(Dataset<Row> table, List<String> filters) {
        table.createOrReplaceTempView("t");
        String side = IntStream.range(0, filters.size())
                .mapToObj(i -> "SELECT %d AS number, id FROM t WHERE %s".formatted(i, filters.get(i)))
                .collect(joining(" UNION ALL "));

        assertThat(sorted(spark.sql("SELECT /*+ EVENJOIN(r) */ number, id FROM (%s) JOIN r ON id = b".formatted(side))))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(passing(filters));
    }

    /** Each filter's number with the ids that pass it. The filters are computed as columns, so nothing is skipped. */
    private List<String> passing(List<String> filters) {
        return sorted(spark.sql("SELECT pos, id FROM (SELECT id, posexplode(array(%s)) FROM t) WHERE col"
                .formatted(String.join(", ", filters))));
    }

    private static String fileOf(String writer) {
        return UncoveredValuesTest.class
                .getResource("bounds-of-" + writer + ".parquet")
                .getPath();
    }
}
