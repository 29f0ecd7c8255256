package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No join is left to Spark in a form that would exhaust its heap. */
class HeapOfSparksJoinsTest {
    private static final long THRESHOLD = 1 << 20;

    private static TestSessions sessions;
    private static String product;
    private static String small;

    private final SparkSession spark = sessions.newSession();

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
        product = folder.resolve("product").toString();
        small = folder.resolve("small").toString();
        SparkSession writer = sessions.newSession();
        writer.conf().set(Setting.MODE.key(), "always");
        writer.sql(
                        "SELECT a, b FROM (SELECT id div 9999 AS k, id AS a FROM range(3000)) JOIN (SELECT id div 9999 AS k, id AS b FROM range(3000)) USING (k)")
                .write()
                .parquet(product);
        writer.sql("SELECT a, b FROM l JOIN r ON a = b").write().parquet(small);
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "evenjoin"})
    void aResultOfFewBytesAndManyRowsIsNotBroadcast(String format) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", THRESHOLD);
        spark.read().format(format).load(product).createOrReplaceTempView("product");
        spark.read().format(format).load(small).createOrReplaceTempView("small");

        assertThat(FileUtils.sizeOfDirectory(new File(product))).isLessThan(THRESHOLD);
        assertThat(explain(spark, "SELECT id, a FROM range(1000000) LEFT JOIN product ON id = a"))
                .doesNotContain("Broadcast");
        assertThat(explain(spark, "SELECT id, a FROM product JOIN range(100000) ON id < a"))
                .contains("BuildRight");
        assertThat(explain(spark, "SELECT id, a FROM range(1000000) LEFT JOIN small ON id = a"))
                .contains("BroadcastHashJoin");
    }

    /** Adaptive execution plans the outer join again once the aggregate's stage has run. */
    @Test
    void norIsItWhenTheQueryIsPlannedAgain() {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", THRESHOLD);
        spark.read().parquet(product).createOrReplaceTempView("product");
        var query = spark.sql(
                "SELECT n, b FROM (SELECT max(id) AS n FROM range(100) GROUP BY id % 2) LEFT JOIN (SELECT * FROM product WHERE b = 1) ON n = a");

        assertThat(TestSessions.sorted(query)).containsExactly("[98,1]", "[99,1]");
        // Spark may broadcast what is left after the filter, once its shuffle has counted that.
        assertThat(query.queryExecution().executedPlan().toString()).containsPattern("Exchange hashpartitioning\\(a#");
    }

    @Test
    void aFullJoinIsOursOnceAKeysPairsExceedATasksHeap() {
        spark.conf().set(Setting.MIN_PAIRS.key(), Long.MAX_VALUE);
        String side = "(SELECT if(id < %d, -1, id) AS k, id FROM range(100000))";
        String query = "SELECT * FROM " + side + " %s JOIN " + side + " USING (k)";

        assertThat(explain(spark, query.formatted(20_000, "FULL", 20_000))).contains("would hold in a task's heap");
        assertThat(explain(spark, query.formatted(100, "FULL", 100))).contains("SortMergeJoin");
        assertThat(explain(spark, query.formatted(20_000, "LEFT", 20_000))).contains("SortMergeJoin");
    }
}
