package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.settings.Setting;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Function1;
import scala.collection.Iterator;
import scala.reflect.ClassTag;

/** Sides whose size Spark does not know, that run as a barrier stage, or that fail. */
class UnusualSidesTest {
    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @Test
    void aTableWithoutStatisticsIsPlannedFromItsFiles() {
        spark.table("l").write().partitionBy("day").saveAsTable("unanalysed");

        Dataset<Row> byName = written("SELECT * FROM unanalysed JOIN r USING (k)", "by-name");
        Dataset<Row> byPath = written("SELECT * FROM l JOIN r USING (k)", "by-path");

        assertThat(byName.count()).isEqualTo(byPath.count());
        assertThat(byName.inputFiles()).hasSizeLessThan(2 * byPath.inputFiles().length);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void aBarrierSideFallsBack(boolean cached) {
        Function1<Iterator<Row>, Iterator<Row>> same =
                (Function1<Iterator<Row>, Iterator<Row>> & Serializable) rows -> rows;
        RDD<Row> rows = spark.table("r").rdd().barrier().mapPartitions(same, false, ClassTag.apply(Row.class));
        Dataset<Row> side = spark.createDataFrame(rows, spark.table("r").schema());
        (cached ? side.cache() : side).createOrReplaceTempView("together");
        String query = "SELECT * FROM l FULL JOIN together USING (k)";

        assertThat(sorted(written(query, "out"))).isEqualTo(sessions.sparksRows(query.replace("together", "r")));
        assertThat(TestSessions.explain(spark, query)).contains("a side runs as a barrier stage");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT k, 1 div (a - 7) AS q FROM l) FULL JOIN r USING (k)",
                "SELECT * FROM (SELECT k, refuse(a) AS q FROM l) FULL JOIN r USING (k)",
                "SELECT * FROM (SELECT k, assert_true(a <> 7) IS NULL AS q FROM l) FULL JOIN r USING (k)",
                "SELECT * FROM l FULL JOIN mapped ON k = value",
                "SELECT refuse(a) AS q FROM l FULL JOIN r USING (k)",
                "SELECT a, b FROM l FULL JOIN r ON l.k = r.k AND a div (b - 20) > 0"
            })
    void anErrorOfTheQueryIsSparksOwnAndIsNotTriedAgain(String query) {
        spark.udf().register("refuse", (UDF1<Long, Long>) UnusualSidesTest::refuse, DataTypes.LongType);
        spark.range(1000)
                .map((MapFunction<Long, Long>) UnusualSidesTest::refuse, Encoders.LONG())
                .createOrReplaceTempView("mapped");

        Throwable ours = catchThrowable(() -> written(query, "ours"));
        spark.conf().set(Setting.MODE.key(), "never");
        Throwable sparks = catchThrowable(() -> written(query, "sparks"));

        assertThat(types(ours)).isEqualTo(types(sparks));
        assertThat(folder.resolve("ours")).doesNotExist();
        assertThat(JobFailures.of(ours).code().kind()).isEqualTo(ErrorKind.USER);
    }

    private static Long refuse(Long value) {
        if (value != null && value == 7) {
            throw new IllegalStateException("not seven");
        }
        return value;
    }

    private static List<String> types(Throwable failure) {
        Stream<String> types = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .map(cause -> cause.getClass().getName());
        // The writer of Spark 3.5 wraps a task's error in one more SparkException.
        return (SparkLine.isAtLeast("4.0") ? types : types.distinct()).toList();
    }

    private Dataset<Row> written(String query, String name) {
        String path = folder.resolve(name).toString();
        spark.sql(query).write().parquet(path);
        return spark.read().parquet(path);
    }
}
