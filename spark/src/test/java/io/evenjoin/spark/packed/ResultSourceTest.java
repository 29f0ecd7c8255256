package io.evenjoin.spark.packed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without the session extension, which the source does not need. */
class ResultSourceTest {
    private static final String JOIN = """
            SELECT a, l.k, b FROM (SELECT id a, if(id %% 2 = 0, 0, id) k FROM range(%1$d)) l
            FULL JOIN (SELECT id b, if(id %% 2 = 0, 0, id + 10) k FROM range(%1$d)) r ON l.k = r.k""";

    private static SparkSession spark;

    @TempDir
    static Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.ui.enabled", "false")
                .config("spark.sql.shuffle.partitions", "4")
                .getOrCreate();
        read(commit("small", 3000, Map.of(WriteRequest.PACKED, "true"))).createOrReplaceTempView("packed");
        read(commit("plain", 3000, Map.of())).createOrReplaceTempView("plain");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM %s",
                "SELECT b FROM %s WHERE a < 4",
                "SELECT k, a FROM %s WHERE b = 2 OR a IS NULL",
                "SELECT * FROM %s WHERE a BETWEEN b AND b + 10 AND a > 2900",
                "SELECT * FROM %s WHERE a = b AND b < (SELECT max(id) FROM range(9))",
                "SELECT x.a, y.b FROM %1$s x JOIN %1$s y ON x.b = y.a WHERE x.a = 2 AND y.b = 4"
            })
    void answersAsThePlainResultDoes(String query) {
        assertThat(sorted(query.formatted("packed"))).isNotEmpty().isEqualTo(sorted(query.formatted("plain")));
    }

    /** No a is less than a b of zero. */
    @ParameterizedTest
    @ValueSource(strings = {"a < b", "b > (SELECT min(id) FROM range(9))"})
    void aFilterSeesOnlyTheRowsThatPassThoseBeforeIt(String guard) {
        String query = "SELECT a, b FROM %s WHERE " + guard + " AND IF(b = 0, raise_error('zero'), 10 / b) > 3";

        assertThat(sorted(query.formatted("packed"))).isNotEmpty().isEqualTo(sorted(query.formatted("plain")));
    }

    /** Its product has 250 billion rows, so this ends only if the filters are applied to the chunks. */
    @Test
    @Timeout(120)
    void filtersBeforeItExpands() {
        Dataset<Row> giant = read(commit("giant", 1_000_000, Map.of(WriteRequest.PACKED, "true")));
        assertThat(giant.where("a < 20 AND b < 20 AND k = 0").count()).isEqualTo(100);
        assertThat(giant.where("a = b").count()).isEqualTo(500_000);
        assertThat(giant.limit(3).collectAsList()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRowHasOnePositionWhicheverColumnsAreRead(boolean packed) {
        Path out = folder.resolve("wide-" + packed);
        Dataset<Row> join = spark.sql("""
                SELECT a, b, text FROM (SELECT id a, id DIV 9999 k FROM range(1500)) l
                JOIN (SELECT id b, id DIV 9999 k, repeat(string(id), 20) text FROM range(700)) r ON l.k = r.k""");
        Map<String, String> options = packed ? Map.of(WriteRequest.PACKED, "true") : Map.of();
        CommittedJoin.run(join, new WriteRequest(out.toString(), false, "l", "r", options), JoinProgress.NONE);
        Dataset<Row> sample = read(out).sample(0.001, 7);
        Dataset<Row> numbered =
                read(out).selectExpr("*", "monotonically_increasing_id() id").where("id % 1000 = 1");

        for (Dataset<Row> rows : List.of(sample, numbered)) {
            List<Long> whole =
                    rows.collectAsList().stream().map(row -> row.getLong(0)).toList();
            assertThat(rows.select("a").collectAsList())
                    .map(row -> row.getLong(0))
                    .isNotEmpty()
                    .isEqualTo(whole);
            assertThat(rows.count()).isEqualTo(whole.size());
        }
    }

    @Test
    void spreadsAProductOverItsTasks() {
        List<Row> tasks = spark.sql("SELECT count(*) FROM packed GROUP BY spark_partition_id()")
                .collectAsList();
        assertThat(tasks).allMatch(task -> task.getLong(0) < 1500 * 1500 / 8);
    }

    @Test
    void neverReturnsAnIncompleteResult() throws Exception {
        Path damaged = commit("damaged", 3000, Map.of(WriteRequest.PACKED, "true"));
        assertThatThrownBy(() -> spark.read()
                        .schema("a LONG")
                        .parquet(damaged.toString())
                        .count())
                .hasMessageContaining("this-result-is-packed");
        try (Stream<Path> files = Files.list(damaged)) {
            Files.delete(files.filter(file -> file.toString().contains("_right-"))
                    .findAny()
                    .orElseThrow());
        }
        assertThatThrownBy(() -> read(damaged)).hasMessageContaining("lacks the file _right-");
    }

    @Test
    void neverLeavesOutWhatWasAppended() {
        Path grown = commit("grown", 10, Map.of());
        read(grown).write().mode("append").parquet(grown.toString());
        assertThatThrownBy(() -> read(grown)).hasMessageContaining("its manifest does not list");
    }

    private static Path commit(String name, int rows, Map<String, String> options) {
        Path out = folder.resolve(name);
        WriteRequest request = new WriteRequest(out.toString(), false, "l", "r", options);
        CommittedJoin.run(spark.sql(JOIN.formatted(rows)), request, JoinProgress.NONE);
        return out;
    }

    private static Dataset<Row> read(Path result) {
        return spark.read().format("evenjoin").load(result.toString());
    }

    private static List<String> sorted(String query) {
        return spark.sql(query).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .toList();
    }
}
