package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.explain;
import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.LongType;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.storage.commit.Manifest;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.rdd.EmptyRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.resource.ResourceProfile;
import org.apache.spark.resource.ResourceProfileBuilder;
import org.apache.spark.resource.TaskResourceRequests;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.expressions.DistributedSequenceID;
import org.apache.spark.sql.expressions.UserDefinedFunction;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sides and joins that a query, or a program, uses twice. The view {@code numbered} has other ids each time that it is computed. */
class ComputedTwiceTest {
    private static final AtomicLong NEXT_ID = new AtomicLong();

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void declareView() {
        UDF1<Long, Long> nextId = any -> NEXT_ID.incrementAndGet();
        spark.udf().register("next_id", udf(nextId, LongType).asNondeterministic());
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.sql("SELECT a, k, next_id(a) id FROM l WHERE k IS NOT NULL").createOrReplaceTempView("numbered");
    }

    @ParameterizedTest
    @CsvSource({"auto, true", "auto, false", "always, true"})
    void aSelfJoinComputesItsSideOnceAndStaysOurWrite(String mode, boolean adaptive) {
        spark.conf().set(Setting.MODE.key(), mode);
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);

        Dataset<Row> pairs = written("""
                SELECT least(x.a, y.a) p, greatest(x.a, y.a) q FROM numbered x JOIN numbered y ON x.k = y.k AND x.id < y.id""");

        assertSameRows(pairs, "SELECT x.a, y.a FROM l x JOIN l y ON x.k = y.k AND x.a < y.a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*)", "count(DISTINCT x.a, y.a)"})
    void soDoesOneUnderAnAggregate(String count) {
        spark.conf().set(Setting.MODE.key(), "always");
        String query =
                "SELECT " + count + " FROM %1$s x JOIN %1$s y ON x.k = y.k AND x.%2$s = y.%2$s + 0 * y.a + 0 * x.a";

        assertSameRows(spark.sql(query.formatted("numbered", "id")), query.formatted("l", "a"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EVENJOIN", "MERGE"})
    void twoJoinsShareASideWhoeverRunsThem(String second) {
        Dataset<Row> both = spark.sql("""
                SELECT /*+ EVENJOIN(n) */ a, id FROM numbered n LEFT JOIN r USING (k) UNION ALL
                SELECT /*+ %s(n) */ a, id FROM numbered n LEFT JOIN (SELECT * FROM r WHERE b > 9) r USING (k)""".formatted(second));

        assertThat(both.collectAsList().stream().distinct().map(row -> row.get(0)))
                .doesNotHaveDuplicates();
        assertThat(both.queryExecution().executedPlan().toString()).contains("EvenJoin LEFT");
    }

    /** Spark broadcasts such a side once. Alone, the lower join would be ours, since it writes all of a table. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoLookupsShareASmallSide(boolean adaptive) {
        spark.conf().set("spark.sql.adaptive.enabled", adaptive);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        spark.sql("SELECT id day, next_id(id) id FROM range(3)").createOrReplaceTempView("days");

        spark.sql("SELECT x.id p, y.id q FROM l LEFT JOIN days x USING (day) LEFT JOIN days y ON a % 3 = y.day")
                .write()
                .parquet(path("out"));

        assertThat(spark.read().parquet(path("out")).where("p = q").count()).isEqualTo(2000);
    }

    @ParameterizedTest
    @CsvSource({"always, BROADCAST(y)", "auto, EVENJOIN(x)"})
    void evenIfTheModeOrAHintAsksForOneOfThem(String mode, String hint) {
        spark.conf().set(Setting.MODE.key(), mode);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", 1000);
        spark.sql("SELECT id day, next_id(id) id FROM range(3)").createOrReplaceTempView("days");
        Dataset<Row> ids = spark.sql("""
                SELECT /*+ %s */ x.id p, y.id q FROM l LEFT JOIN days x USING (day) LEFT JOIN days y ON a %% 3 = y.day""".formatted(hint));
        assertThat(ids.collectAsList()).hasSize(2000).allMatch(row -> row.get(0).equals(row.get(1)));
    }

    /** The last lookup has a key twice, so the write is planned anew. */
    @Test
    void aNewPlanOfOurWriteStillComputesASharedSideOnce() {
        spark.sql("SELECT /*+ REPARTITION(3, a) */ id a, next_id(id) id FROM range(2000)")
                .createOrReplaceTempView("n");

        Dataset<Row> ids = written("""
                SELECT /*+ EVENJOIN(r), BROADCAST(y, twice) */ x.id p, y.id q, tag FROM n x LEFT JOIN r ON x.a = b
                LEFT JOIN n y ON x.a = y.a LEFT JOIN (SELECT id % 5 a, id tag FROM range(6)) twice ON x.a = twice.a""");

        assertThat(ids.count()).isEqualTo(2001);
        assertThat(ids.where("p = q").count()).isEqualTo(2001);
    }

    @Test
    void aLimitThatIsJoinedWithItselfIsTakenOnce() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.sql("SELECT k, next_id(a) id FROM (SELECT * FROM l LIMIT 500)").createOrReplaceTempView("few");

        assertThat(written("SELECT x.id FROM few x JOIN few y ON x.id = y.id AND x.k <=> y.k")
                        .count())
                .isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"l", "(SELECT k, max(a) a FROM l GROUP BY k, day)"})
    void aSideThatRepeatsIsNotShuffledFirst(String side) {
        spark.conf().set(Setting.MODE.key(), "always");

        assertThat(explain(spark, "SELECT * FROM %1$s x JOIN %1$s y ON x.k = y.k".formatted(side)))
                .contains("EvenJoin")
                .doesNotContain("SharedSide");
    }

    /** A local master cannot show the two computations, since its tasks wait for each other's blocks. */
    @ParameterizedTest
    @CsvSource({"numbered, true", "l, false"})
    void aCacheRepeatsOnlyIfItsQueryDoes(String view, boolean isShared) {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.catalog().cacheTable(view);
        try {
            String plan = explain(spark, "SELECT * FROM %1$s x JOIN %1$s y ON x.k = y.k".formatted(view));

            assertThat(plan).contains("EvenJoin INNER");
            assertThat(plan.contains("SharedSide")).as(plan).isEqualTo(isShared);
        } finally {
            spark.catalog().uncacheTable(view);
        }
    }

    @Test
    void aJoinKeepsWhatWasReadOfACacheOverAnother() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.adaptive.enabled", false);
        UserDefinedFunction draw =
                udf(() -> UUID.randomUUID().toString(), DataTypes.StringType).asNondeterministic();
        try {
            Dataset<Row> lower =
                    spark.range(0, 40, 1, 4).withColumn("first", draw.apply()).cache();
            lower.join(spark.range(40), "id").collectAsList();
            Dataset<Row> upper = lower.withColumn("second", draw.apply()).cache();
            List<Row> seen = upper.takeAsList(5);

            assertThat(upper.join(spark.range(40), "id").collectAsList()).containsAll(seen);
        } finally {
            spark.catalog().clearCache();
        }
    }

    @Test
    void twoWritesSplitAJoinByASeededRand() {
        spark.sql("SELECT a, b, rand(42) chance FROM l FULL JOIN r USING (k)").createOrReplaceTempView("joined");

        Dataset<Row> train = written("SELECT a, b FROM joined WHERE chance < 0.8");
        Dataset<Row> test = written("SELECT a, b FROM joined WHERE chance >= 0.8");

        assertSameRows(train.union(test), "SELECT a, b FROM l FULL JOIN r USING (k)");
        var out = new org.apache.hadoop.fs.Path(train.inputFiles()[0]).getParent();
        assertThat(Manifest.read(new Configuration(), out).report().seed())
                .as("the application's seed stays secret")
                .isZero();
    }

    /** The join has no skew, so only its size makes it ours. */
    @Test
    void soDoAWriteAndAnotherQuery() {
        spark.sql("SELECT a, b, rand(42) chance FROM l JOIN r ON a = b").createOrReplaceTempView("joined");

        Dataset<Row> train = written("SELECT a, b FROM joined WHERE chance < 0.8");
        Dataset<Row> test = spark.sql("SELECT a, b FROM joined WHERE chance >= 0.8");

        assertSameRows(
                train.union(spark.createDataFrame(test.collectAsList(), test.schema())),
                "SELECT a, b FROM l JOIN r ON a = b");
    }

    /** The hot key's pairs come as tiles, which a writer would list in another order than a query. */
    @ParameterizedTest
    @ValueSource(strings = {"l JOIN r", "r JOIN l"})
    void aWriteAndAQueryAgreeOnThePairsOfAHotKey(String join) {
        spark.conf().set(Setting.MIN_TASK_ROWS.key(), 100_000);
        String pairs = " FROM " + join + " ON if(a < 1500, 0, a) = if(b < 9, 0, b)";

        for (String query : List.of(
                "SELECT a, b, monotonically_increasing_id() id" + pairs,
                "SELECT a, b FROM (SELECT a, b, rand(42) chance" + pairs + ") WHERE chance < 0.5")) {
            assertThat(sorted(written(query)).equals(sorted(spark.sql(query))))
                    .as(query)
                    .isTrue();
        }
    }

    @Test
    void alsoOnRowsWithNestedColumns() {
        String table = folder.resolve("nested").toString();
        spark.sql("SELECT a, k, named_struct('a', a, 'text', string(a)) pair, array(a, k) items FROM l")
                .write()
                .parquet(table);
        spark.read().parquet(table).createOrReplaceTempView("nested");
        String query = "SELECT a, b, pair, items, rand(42) chance FROM nested FULL JOIN r USING (k)";

        assertThat(sorted(written(query)).equals(sorted(spark.sql(query)))).isTrue();
    }

    @Test
    void theFirstRowsHaveTheIdsThatAreWritten() {
        assertFirstRowsAreWritten("a = b");
    }

    @Test
    void evenIfTheConditionMightThrow() {
        assertFirstRowsAreWritten("a = b AND a + b >= 0");
    }

    /** The bad pair has the last key, which Spark's merge join does not reach. */
    @ParameterizedTest
    @ValueSource(strings = {"b <= a + 1 DIV (1999 - a)", "1 / (3998 - a - b) > 0"})
    void aLimitStillStopsBeforeThePairThatThrows(String condition) {
        spark.conf().set("spark.sql.ansi.enabled", true);
        Dataset<Row> first = spark.sql(
                        "SELECT a, b, monotonically_increasing_id() FROM l JOIN r ON a + 1 = b + 1 AND " + condition)
                .limit(1500);
        spark.conf().set("spark.sql.shuffle.partitions", 1);
        assertThat(first.collectAsList()).hasSize(1500);
        assertThat(first.queryExecution().executedPlan().toString()).contains("EvenJoin INNER");
    }

    /** Spark never runs the shuffle under a product that has no partitions, so that shuffle has not been lost. */
    @Test
    void aShuffleThatNoTaskReadsIsNotTakenForLost() {
        spark.conf().set("spark.sql.adaptive.enabled", false);
        spark.createDataFrame(
                        spark.sparkContext().emptyRDD(MappedRdd.<Row>anyTag()),
                        spark.table("r").select("b").schema())
                .createOrReplaceTempView("nothing");
        String query =
                "SELECT a, n FROM l LEFT JOIN (SELECT * FROM (SELECT k, count(*) n FROM r GROUP BY k) CROSS JOIN nothing) USING (k)";

        assertThat(written(query).count()).isEqualTo(2000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"generated", "generated after a local sort", "row number", "ties", "running count", "index"})
    void idsOverAJoinThatSparkWouldBroadcastDoNotDependOnTheColumnsRead(String ids) {
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", "1m");
        spark.sql("SELECT IF(a % 10 = 0, a, 0) k, a, repeat(text, 100) text FROM l")
                .write()
                .parquet(path("wide"));
        spark.sql("SELECT IF(b < 200, 0, b) k, b FROM r WHERE b < 400").write().parquet(path("small"));
        String join = "SELECT * FROM parquet.`%s` JOIN parquet.`%s` USING (k)".formatted(path("wide"), path("small"));
        assertThat(explain(spark, join)).contains("EvenJoin INNER");
        Dataset<Row> numbered = withIds(spark.sql(join), ids);
        String digest = "sum(hash(id, a, b))";

        assertThat(numbered.selectExpr(digest, "max(text)").head().get(0))
                .isEqualTo(numbered.selectExpr(digest).head().get(0));
        assertThat(numbered.queryExecution().executedPlan().toString()).doesNotContain("EvenJoin INNER");
    }

    private static Dataset<Row> withIds(Dataset<Row> rows, String ids) {
        return switch (ids) {
            case "generated" -> rows.selectExpr("*", "monotonically_increasing_id() id");
            case "generated after a local sort" -> withIds(rows.sortWithinPartitions("k"), "generated");
            case "row number" -> rows.coalesce(1).selectExpr("*", "row_number() OVER (ORDER BY 1 + 1) id");
            case "ties" -> rows.coalesce(1).selectExpr("*", "row_number() OVER (ORDER BY k) id");
            case "running count" -> rows.coalesce(1).selectExpr("*", "count(*) OVER (ROWS UNBOUNDED PRECEDING) id");
            // The default index of the pandas API has no function in SQL.
            default -> {
                rows.sparkSession()
                        .sessionState()
                        .functionRegistry()
                        .createOrReplaceTempFunction("pandas_index", none -> new DistributedSequenceID(), "scala_udf");
                yield rows.selectExpr("pandas_index() id", "*");
            }
        };
    }

    /** Spark 3.5 runs each insert as a statement of its own, and so has another answer than Spark 4. */
    @Test
    void aStatementWithSeveralWritesReadsWhatSparksWould() {
        assertThat(logAfterTwoInserts("always")).isEqualTo(logAfterTwoInserts("never"));
    }

    @Test
    void sidesThatAskForDifferentResourcesStaySparks() {
        spark.conf().set(Setting.MODE.key(), "always");
        for (int cpus = 1; cpus <= 2; cpus++) {
            ResourceProfile profile = new ResourceProfileBuilder()
                    .require(new TaskResourceRequests().cpus(cpus))
                    .build();
            // A local master refuses withResources.
            RDD<Row> rows = new EmptyRDD<>(spark.sparkContext(), MappedRdd.<Row>anyTag()) {
                private static final long serialVersionUID = 1;

                @Override
                public ResourceProfile getResourceProfile() {
                    return profile;
                }
            };
            spark.createDataFrame(rows, spark.table("r").schema()).createOrReplaceTempView("with" + cpus);
        }

        assertThat(explain(spark, "SELECT * FROM with1 JOIN with2 USING (b)")).doesNotContain("EvenJoin INNER");
        assertThat(explain(spark, "SELECT * FROM with1 JOIN r USING (b)")).contains("EvenJoin INNER");
    }

    private List<String> logAfterTwoInserts(String mode) {
        spark.conf().set(Setting.MODE.key(), mode);
        spark.sql("CREATE TABLE t_%s USING parquet AS SELECT a FROM l".formatted(mode));
        spark.sql("CREATE TABLE log_%s (a BIGINT) USING parquet".formatted(mode));
        spark.sql("FROM t_%1$s JOIN r ON a = b INSERT INTO t_%1$s SELECT b INSERT INTO log_%1$s SELECT a"
                .formatted(mode));
        return List.of(
                spark.table("log_" + mode).count() + " in log",
                spark.table("t_" + mode).count() + " in t");
    }

    private void assertFirstRowsAreWritten(String condition) {
        String query = "SELECT a, b, monotonically_increasing_id() id FROM l JOIN r ON " + condition;

        assertThat(sorted(written(query))).containsAll(sorted(spark.sql(query).limit(100)));
    }

    private void assertSameRows(Dataset<Row> rows, String query) {
        assertThat(sorted(rows).equals(sessions.sparksRows(query)))
                .as("the rows of " + query)
                .isTrue();
    }

    private Dataset<Row> written(String query) {
        Path out = folder.resolve("out" + query.hashCode());
        spark.sql(query).write().parquet(out.toString());
        assertThat(out.resolve("_manifest.json")).exists();
        return spark.read().parquet(out.toString());
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
