package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static io.evenjoin.spark.sql.TestSessions.tableFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A generator, a distinct count or a sort follows the join, and does not get all its pairs one by one. */
class LessAfterJoinTest {
    private static final String FROM = " FROM l FULL JOIN r USING (k)";

    private static TestSessions sessions;

    private SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @BeforeEach
    void open() {
        spark = sessions.newSession();
        spark.conf().set(Setting.LESS_AFTER_JOIN.key(), true);
    }

    /** Padding gives the first two no element, and the third and fourth some. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "b, explode(split(text, '1')) x",
                "k, a + 1 n, posexplode_outer(array_remove(split(text, ''), '0')) AS (i, x)",
                "a, text, explode(array(b, 7)) x",
                "a, inline(array(named_struct('x', b, 'y', array(b)), NULL))",
                "explode(map('a', a, 'b', b))"
            })
    void aGeneratorRunsInTheWrite(String columns) {
        String query = "SELECT " + columns + FROM;
        String table = tableFor(spark, query);

        assertThat(explain(spark, "INSERT INTO " + table + " " + query))
                .containsSubsequence("EvenJoinWrite ", "Generate");
        spark.sql("INSERT INTO " + table + " " + query);

        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(query));
    }

    @ParameterizedTest
    @ValueSource(strings = {"text, explode(split(text, '')) x", "explode(array(rand(), a)) x", "stack(2, a, b) x"})
    void otherGeneratorsStaySparks(String columns) {
        String query = "SELECT " + columns + FROM;

        assertThat(explain(spark, "INSERT INTO " + tableFor(spark, query) + " " + query))
                .contains("EvenJoinWriteRows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(DISTINCT text) n" + FROM,
                "SELECT day, day + 1, count(DISTINCT day + 1), count(DISTINCT a, text), count(*), sum(b)" + FROM
                        + " GROUP BY day",
                "SELECT day, count(DISTINCT coalesce(b > 500, true)), avg(a)" + FROM + " GROUP BY day",
                "SELECT DISTINCT day, b > 500" + FROM
            })
    void duplicatesAreDroppedBeforeAnyPairIsMade(String query) {
        assertThat(explain(spark, query)).containsPattern("(?s)EvenJoinAggregate|Join .*Aggregate");
        assertThat(sorted(spark.sql(query))).isEqualTo(sessions.sparksRows(query));
    }

    @Test
    void aSortComputesMostRowsOnceAndItsRangesAreEven() {
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        LongAccumulator calls = spark.sparkContext().longAccumulator();
        UDF1<Long, Long> counted = value -> {
            calls.add(1);
            return value;
        };
        spark.udf().register("counted", counted, DataTypes.LongType);
        String query = "SELECT a, b, counted(day) day" + FROM + " ORDER BY b DESC NULLS FIRST, a";
        String table = tableFor(spark, query);

        spark.sql("INSERT INTO " + table + " " + query);

        long computed = calls.value();
        List<Row> expected = spark.sql(query).collectAsList();
        List<List<Row>> files = Stream.of(spark.table(table).inputFiles())
                .sorted()
                .map(file -> spark.read().parquet(file).collectAsList())
                .toList();
        assertThat(files.stream().flatMap(List::stream).toList()).isEqualTo(expected);
        assertThat(files).hasSize(3).allMatch(rows -> rows.size() < expected.size() / 2);
        assertThat(computed).isLessThan(expected.size() * 3L / 2);
    }
}
