package io.evenjoin.spark.property;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.DoubleType;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins under Spark's operators that are computed twice: after their map output is lost, or because the query is evaluated again. */
class RerunTest {
    private static SparkSession spark;

    /** Rotates the map tasks of the table {@code t}, so that their blocks arrive in another order, as they do on a cluster. */
    private static final AtomicInteger rotation = new AtomicInteger();

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[4]")
                .config("spark.log.level", "OFF")
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config("spark.sql.shuffle.partitions", 3)
                .config("spark.sql.adaptive.coalescePartitions.enabled", false)
                .config(Setting.MODE.key(), "always")
                .config(Setting.MIN_TASK_ROWS.key(), 16)
                .getOrCreate();
        spark.udf().register("undeclared_random", udf((Long any) -> Math.random(), DoubleType));
        spark.udf().register("rotated", udf((Long id) -> (id + 1000L * rotation.get()) % 3000, LongType));
        spark.range(0, 3000, 1, 3)
                .selectExpr("rotated(id) id")
                .selectExpr("id", "id % 600 g", "if(id % 3 = 0, 0, id % 600) k")
                .createOrReplaceTempView("t");
        spark.range(0, 600, 1, 2).selectExpr("id b", "if(id % 10 = 0, 0, id) k").createOrReplaceTempView("r");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    /** Nothing in their plans says that these sides differ, and a sum of doubles must not hide that they do. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT k, g, sum(undeclared_random(id)) v FROM t GROUP BY k, g",
                "SELECT k, g, max(undeclared_random(id)) m, sum(id / 7D) v FROM t GROUP BY k, g",
                "SELECT k, g, undeclared_random(id) v FROM t GROUP BY k, g, id",
                "SELECT *, row_number() OVER (PARTITION BY k, g ORDER BY id % 2) n FROM t",
                "SELECT k, g, first(id) v FROM t GROUP BY k, g"
            })
    void aSideThatDiffersFailsTheQueryAndIsNeverMixed(String side) {
        JavaRDD<String> rows = joinOf(side);
        rows.count();

        rotation.incrementAndGet();
        FaultInjector.loseMapOutput();

        assertThatThrownBy(rows::count)
                .satisfies(
                        failure -> assertThat(EvenJoinException.within(failure).map(EvenJoinException::code))
                                .contains(ErrorCode.NOT_REPEATABLE));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT k, g FROM t",
                "SELECT k, g, sum(1 / (id + 1D)) v, avg(id * 3000000000000001) w, count(*) n FROM t GROUP BY k, g",
                "SELECT k, g, first(g + 1) v, max_by(string(id), id) w FROM t GROUP BY k, g",
                "SELECT *, lag(id) OVER (PARTITION BY k, g ORDER BY id) v FROM t",
                "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY k, g ORDER BY id) n FROM t) WHERE n = 1"
            })
    void aSideWithTheSameRowsInAnotherOrderGivesTheSameResult(String side) {
        JavaRDD<String> rows = joinOf(side);
        List<List<String>> first = rows.glom().collect();

        rotation.incrementAndGet();
        FaultInjector.loseMapOutput();

        assertThat(rows.glom().collect()).isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, id k FROM range(3000)",
                "SELECT id, if(id % 3 = 0, 0, id) k FROM range(3000)",
                "SELECT /*+ REPARTITION(3, g) */ * FROM t"
            })
    void aQueryThatIsEvaluatedTwiceHasTheSamePartitionsAndOrder(String side) {
        List<List<String>> first = joinOf(side).glom().collect();

        rotation.incrementAndGet();

        assertThat(joinOf(side).glom().collect()).isEqualTo(first);
    }

    @Test
    void aSeededSampleAgreesWithItself() {
        Dataset<Row> joined = spark.sql("SELECT * FROM range(20000) JOIN range(20000) USING (id)");
        Dataset<Row> train = joined.sample(0.8, 1);

        assertThat(joined.except(train).intersect(train).count()).isZero();
    }

    private static JavaRDD<String> joinOf(String side) {
        Dataset<Row> joined = spark.sql("SELECT * FROM (" + side + ") l FULL JOIN r ON l.k = r.k");
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin FULL");
        return joined.javaRDD().map(row -> row.mkString(" "));
    }
}
