package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.commit.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet writes over a join. Only ours leaves a manifest. */
class WriteTest {
    private static final String JOIN = "SELECT * FROM l FULL JOIN r USING (k)";

    private static TestSessions sessions;
    private final SparkSession spark = sessions.newSession();
    private Path out;

    @BeforeAll
    static void start(@TempDir Path folder) {
        sessions = new TestSessions(folder);
    }

    @BeforeEach
    void chooseFolder(@TempDir Path folder) {
        out = folder.resolve("out");
    }

    @AfterAll
    static void stop() {
        sessions.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                JOIN,
                "SELECT b AS renamed, text, b FROM l RIGHT JOIN r ON l.k = r.k AND a > b",
                "SELECT r.k AS rk, coalesce(l.k, r.k) AS k FROM l FULL JOIN r ON r.k = l.k AND a > 50",
                "SELECT * FROM l ANTI JOIN r USING (k)",
                "SELECT a + b AS c FROM l JOIN r USING (k)",
                "SELECT coalesce(l.k, r.k) AS c, l.k FROM l FULL JOIN r ON l.k = r.k",
                "SELECT coalesce(l.k, b) AS c FROM l FULL JOIN r ON l.k = r.k",
                "SELECT * FROM l JOIN r USING (k) WHERE a + b < 0",
                "SELECT * FROM l JOIN r USING (k) WHERE a + b > (SELECT max(b) FROM r)",
                "SELECT * FROM l LEFT JOIN (SELECT b % 1500 AS k, collect_list(1) AS ones FROM r GROUP BY 1) USING (k)",
                "SELECT * FROM l JOIN r USING (k) FULL JOIN (SELECT b AS a FROM r) USING (a)"
            })
    void aWriteDirectlyOverTheJoinIsOurs(String query) {
        for (boolean adaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", adaptive);

            spark.sql(query).write().mode("overwrite").parquet(out.toString());

            assertThat(isOurs()).isTrue();
            assertThat(written().columns()).isEqualTo(spark.sql(query).columns());
            assertThat(sorted(written())).isEqualTo(sessions.sparksRows(query));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            its own compression        | USING parquet OPTIONS (compression 'gzip') SELECT * FROM l JOIN r USING (k)
            not plain Parquet          | USING json SELECT * FROM l JOIN r USING (k)
            """)
    void anyOtherWriteFallsBackAndSaysWhy(String reason, String clause) throws Exception {
        spark.sql("INSERT OVERWRITE DIRECTORY '" + out + "' " + clause);

        assertThat(isOurs()).isFalse();
        SparkLine.assumeAtLeast("4.0", "Adding text to the SQL tab");
        spark.sparkContext().listenerBus().waitUntilEmpty();
        assertThat(spark.sharedState().statusStore().executionsList().last().physicalPlanDescription())
                .contains("EvenJoin", "under evenjoin's commit", reason);
    }

    /** Spark's writer then misses the keys, where ours would write in the clear. */
    @Test
    void aSessionThatEncryptsKeepsSparksWriter() {
        spark.conf()
                .set(
                        "parquet.crypto.factory.class",
                        "org.apache.parquet.crypto.keytools.PropertiesDrivenCryptoFactory");
        spark.conf().set("parquet.encryption.uniform.key", "secret");

        assertThatThrownBy(() -> spark.sql(JOIN).write().parquet(out.toString()))
                .hasStackTraceContaining("parquet.encryption.kms.client.class");
    }

    @Test
    void saveModesMeanWhatTheyDoInSpark() {
        List<String> once = sessions.sparksRows(JOIN);
        spark.sql(JOIN).write().parquet(out.toString());
        assertThat(isOurs()).isTrue();

        assertThatThrownBy(() -> spark.sql(JOIN).write().parquet(out.toString()))
                .hasMessageContaining("PATH_ALREADY_EXISTS");
        spark.sql(JOIN).write().mode("ignore").parquet(out.toString());
        assertThat(sorted(written())).isEqualTo(once);

        spark.sql(JOIN).write().mode("append").parquet(out.toString());
        assertThat(written().count()).isEqualTo(2L * once.size());
        assertThat(written().inputFiles()).as("none is Spark's").noneMatch(file -> file.contains("snappy"));

        spark.sql(JOIN).write().mode("overwrite").parquet(out.toString());
        assertThat(sorted(written())).isEqualTo(once);
    }

    /**
     * Spark empties the folder before the write's last stage, and by then has shuffled the sides of its own joins. An
     * option leaves the write to Spark.
     */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM %s FULL JOIN r USING (k)",
                "SELECT b + 1 AS c FROM r WHERE k IN (SELECT k FROM %s)",
                "SELECT a + b AS c FROM l JOIN r USING (k) WHERE a < (SELECT avg(a) FROM %s)"
            })
    void aJoinMayOverwriteItsOwnInputAsInSpark(String query) {
        for (boolean sparkWrites : List.of(false, true)) {
            spark.table("l").write().mode("overwrite").parquet(out.toString());
            written().createOrReplaceTempView("own");
            spark.conf().set(Setting.MODE.key(), sparkWrites ? "always" : "auto");

            spark.sql(query.formatted("own"))
                    .write()
                    .options(sparkWrites ? TestSessions.SPARKS_COMMIT : Map.of())
                    .mode("overwrite")
                    .parquet(out.toString());

            assertThat(sparkWrites && isOurs()).isFalse();
            assertThat(sorted(written())).isEqualTo(sessions.sparksRows(query.formatted("l")));
        }
    }

    /** The other side is estimated large, and comes out of its shuffle small or empty. */
    @ParameterizedTest
    @CsvSource({"ANTI, 0, false", "FULL, 2000, false", "ANTI, 2000, true", "LEFT, 2000, true"})
    void andMayStillIfAdaptiveExecutionFindsASideSmall(String type, int remainder, boolean sparkWrites) {
        spark.table("l").write().parquet(out.toString());
        written().createOrReplaceTempView("own");
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 0);
        spark.conf().set(Setting.MIN_PAIRS.key(), 1);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.adaptive.autoBroadcastJoinThreshold", "1m");
        String query = "SELECT %s * FROM %%s %s JOIN (SELECT DISTINCT k, b FROM r WHERE b %%%% 1000 = %d) s USING (k)"
                .formatted(sparkWrites ? "/*+ EVENJOIN(s) */" : "", type, remainder);

        spark.sql(query.formatted("own"))
                .write()
                .options(sparkWrites ? TestSessions.SPARKS_COMMIT : Map.of())
                .mode("overwrite")
                .parquet(out.toString());

        assertThat(isOurs()).isEqualTo(!sparkWrites);
        assertThat(sorted(written())).isEqualTo(sessions.sparksRows(query.formatted("l")));
    }

    /** The new plan reads the cache as a stage, and would read the table in its place. */
    @Test
    void anUpsertOfCachedRowsMayOverwriteItsOwnInput() {
        spark.table("l").write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 0);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.adaptive.autoBroadcastJoinThreshold", "1m");
        Dataset<Row> changed =
                spark.sql("SELECT DISTINCT * FROM l WHERE a % 1000 = 7").cache();
        Dataset<Row> upsert =
                written().join(changed, "a", "anti").unionByName(changed).selectExpr("*", "uuid() id");

        upsert.write().mode("overwrite").parquet(out.toString());

        assertThat(written().count()).isEqualTo(spark.table("l").count());
    }

    @Test
    void aCacheThatIsNotYetFilledIsReadBeforeItsInputIsDeleted() {
        spark.table("l").write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> both =
                written().join(spark.table("r"), "k", "semi").union(written()).cache();
        long rows = spark.sql("SELECT * FROM l SEMI JOIN r USING (k) UNION ALL TABLE l")
                .count();

        both.write().mode("overwrite").parquet(out.toString());

        both.unpersist();
        assertThat(written().count()).isEqualTo(rows);
    }

    @Test
    void aJoinThatFailsBehindALazyCheckpointKeepsTheOldResult() {
        spark.range(5).write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> failing = spark.sql("""
                SELECT * FROM (SELECT k, if(a >= 0, raise_error('bad'), a) a FROM l)
                FULL JOIN (SELECT * FROM r WHERE b % 1000 = 2000) USING (k)""");

        assertThatThrownBy(() ->
                        failing.localCheckpoint(false).write().mode("overwrite").parquet(out.toString()))
                .hasStackTraceContaining("bad");

        assertThat(written().count()).isEqualTo(5);
    }

    /** No overwrite that follows, of whatever kind, gets as far as deleting. */
    @Test
    void itFailsAsSoonAsItsRddIsAskedFor() {
        spark.conf().set(Setting.MODE.key(), "always");
        String failing = "SELECT * FROM (SELECT k, if(a >= 0, raise_error('bad'), a) a FROM l) FULL JOIN r USING (k)";

        assertThatThrownBy(() -> spark.sql(failing).localCheckpoint(false)).hasStackTraceContaining("bad");
        assertThatThrownBy(() -> spark.sql(failing).rdd()).hasStackTraceContaining("bad");
        Dataset<Row> tried = spark.sql(failing);
        assertThatThrownBy(tried::collectAsList).hasStackTraceContaining("bad");
        assertThatThrownBy(() -> tried.localCheckpoint(false)).hasStackTraceContaining("bad");
    }

    /** The side turns out small or empty, and the plan that Spark would then choose scans the table last. */
    @ParameterizedTest
    @CsvSource({"7, true, false", "7, false, false", "2000, true, false", "7, true, true"})
    void aLazyCheckpointOrAnRddMayOverwriteItsOwnInput(int remainder, boolean checkpoints, boolean collectsFirst) {
        spark.table("l").write().parquet(out.toString());
        written().createOrReplaceTempView("own");
        spark.conf().set(Setting.MODE.key(), "auto");
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), 0);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.adaptive.autoBroadcastJoinThreshold", "1m");
        String query = "SELECT %s FROM %s LEFT JOIN (SELECT DISTINCT k, b FROM r WHERE b %% 1000 = %d) USING (k)";
        Dataset<Row> joined = spark.sql(query.formatted("*, monotonically_increasing_id() id", "own", remainder));
        assertThat(joined.queryExecution().executedPlan().toString()).contains("EvenJoin");
        if (collectsFirst) {
            joined.collectAsList();
        }

        (checkpoints ? joined.localCheckpoint(false) : spark.createDataFrame(joined.rdd(), joined.schema()))
                .write()
                .mode("overwrite")
                .parquet(out.toString());

        assertThat(sorted(written().drop("id"))).isEqualTo(sessions.sparksRows(query.formatted("*", "l", remainder)));
        assertThat(spark.table("l").rdd().count()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soMayOneThatReadsItThroughAnUnfilledCache(boolean cachesTheJoinToo) {
        spark.table("l").write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        String semi = "SELECT * FROM l SEMI JOIN r USING (k) WHERE a > " + (cachesTheJoinToo ? 1 : 2);
        Dataset<Row> both = cachesTheJoinToo
                ? written().union(spark.sql(semi)).cache()
                : written().cache().union(spark.sql(semi));

        both.localCheckpoint(false).write().mode("overwrite").parquet(out.toString());

        assertThat(sorted(written())).isEqualTo(sessions.sparksRows(semi + " UNION ALL TABLE l"));
    }

    /** A checkpoint that is not complete would read the files that have been replaced. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void ourWriteCompletesALazyCheckpoint(boolean cached, boolean overwritesItsInput, @TempDir Path checkpoints) {
        spark.table("l").write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        spark.sparkContext().setCheckpointDir(checkpoints.toString());
        Dataset<Row> saved = written().checkpoint(false);
        Dataset<Row> side = saved.where("a IS NOT NULL");
        Path result = overwritesItsInput ? out : out.resolveSibling("result");

        (cached ? side.cache() : side)
                .join(spark.table("r"), "k")
                .write()
                .mode("overwrite")
                .parquet(result.toString());

        assertThat(result.resolve(Manifest.FILE_NAME)).exists();
        side.unpersist();
        spark.range(1).write().mode("overwrite").parquet(out.toString());
        assertThat(sorted(saved)).isEqualTo(sessions.sparksRows("TABLE l"));
    }

    @Test
    void aCacheThatFailsAboveTheJoinKeepsTheOldResultBehindALazyCheckpoint() {
        spark.range(5).write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> failing = spark.sql("SELECT if(a + b >= 0, raise_error('bad'), a) a FROM l FULL JOIN r USING (k)")
                .cache();

        assertThatThrownBy(() ->
                        failing.localCheckpoint(false).write().mode("overwrite").parquet(out.toString()))
                .hasStackTraceContaining("bad");

        assertThat(written().count()).isEqualTo(5);
    }

    /** Beside an empty side, Spark's second run is a mere scan. */
    @Test
    void sparksOwnOverwriteKeepsTheOldResultIfThatScanFails() {
        spark.range(5).write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        Dataset<Row> failing = spark.sql("""
                SELECT * FROM (SELECT k, if(a >= 0, raise_error('bad'), a) a FROM l)
                FULL JOIN (SELECT * FROM r WHERE b % 1000 = 2000) USING (k)""");

        assertThatThrownBy(() -> failing.write()
                        .options(TestSessions.SPARKS_COMMIT)
                        .mode("overwrite")
                        .parquet(out.toString()))
                .hasStackTraceContaining("bad");

        assertThat(written().count()).isEqualTo(5);
    }

    /** Spark runs the chain again after our error, and meets the same one in a side that it shuffles. */
    @Test
    void sparksOwnOverwriteKeepsTheOldResultIfASideFails() {
        spark.range(5).write().parquet(out.toString());
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        Dataset<Row> failing = spark.sql("""
                SELECT x.*, r.b, s.b c FROM (SELECT k, if(a >= 0, raise_error('bad'), a) a FROM l) x
                JOIN r ON x.k = r.k JOIN r s ON s.k = r.k""");

        assertThatThrownBy(() -> failing.write()
                        .options(TestSessions.SPARKS_COMMIT)
                        .mode("overwrite")
                        .parquet(out.toString()))
                .hasStackTraceContaining("bad");

        assertThat(written().count()).isEqualTo(5);
    }

    @Test
    void aCachedJoinMayOverwriteItsOwnInputToo() {
        spark.table("l").write().parquet(out.toString());
        Dataset<Row> cached = written().join(spark.table("r"), "k", "full").cache();

        cached.write().mode("overwrite").parquet(out.toString());

        assertThat(sorted(written())).isEqualTo(sessions.sparksRows(JOIN));
    }

    @Test
    void aFailedOverwriteKeepsTheOldResult() {
        spark.range(5).write().parquet(out.toString());
        Dataset<Row> failing = spark.sql("SELECT a, b FROM l JOIN r ON l.k = r.k AND 1 / (a - b) > 0");

        assertThatThrownBy(() -> failing.write().mode("overwrite").parquet(out.toString()))
                .hasMessageContaining("Division by zero");

        assertThat(written().count()).isEqualTo(5);
    }

    /** Any other failure of a job is worth starting over. */
    @Test
    void aCancelledWriteStaysCancelled() throws ReflectiveOperationException {
        SparkLine.assumeAtLeast("4.0", "Cancelling future jobs");
        spark.sparkContext().setJobGroup("cancelled", "", false);
        MethodUtils.invokeMethod(spark.sparkContext(), "cancelJobGroupAndFutureJobs", "cancelled");

        assertThatThrownBy(() -> spark.sql(JOIN).write().parquet(out.toString()))
                .hasMessageStartingWith("[INTERRUPTED]");

        spark.sparkContext().clearJobGroup();
        assertThat(out).doesNotExist();
    }

    /** Spark 3.5 gives this error no name, so there it is known by its text. */
    @Test
    void aWriteThatIsCancelledWhileItRunsIsNotStartedOver() {
        spark.udf().register("cancel", (UDF1<Long, Long>) WriteTest::cancelOwnJob, DataTypes.LongType);
        spark.sparkContext().setJobGroup("running", "", false);

        assertThatThrownBy(() -> spark.sql("SELECT /*+ EVENJOIN */ cancel(a) FROM l FULL JOIN r USING (k)")
                        .write()
                        .parquet(out.toString()))
                .hasMessageStartingWith("[INTERRUPTED]");

        spark.sparkContext().clearJobGroup();
        assertThat(out).doesNotExist();
    }

    private static Long cancelOwnJob(Long value) throws InterruptedException {
        SparkContext.getOrCreate().cancelJobGroup("running");
        while (!TaskContext.get().isInterrupted()) {
            Thread.sleep(10);
        }
        return value;
    }

    @Test
    void anOverwriteRefreshesWhatWasCached() {
        spark.sql(JOIN + " LIMIT 1").write().parquet(out.toString());
        Dataset<Row> cached = written().cache();
        assertThat(cached.count()).isOne();

        spark.sql(JOIN).write().mode("overwrite").parquet(out.toString());

        assertThat(cached.count()).isEqualTo(sessions.sparksRows(JOIN).size());
    }

    @Test
    void aNewTableCanBeCreatedFromAJoin() {
        spark.sql("CREATE TABLE joined USING parquet LOCATION '" + out + "' AS " + JOIN);

        assertThat(isOurs()).isTrue();
        assertThat(sorted(spark.table("joined"))).isEqualTo(sessions.sparksRows(JOIN));
    }

    private boolean isOurs() {
        return Files.exists(out.resolve(Manifest.FILE_NAME));
    }

    private Dataset<Row> written() {
        return spark.read().parquet(out.toString());
    }
}
