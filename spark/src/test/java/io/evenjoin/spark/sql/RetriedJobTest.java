package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs of several statements that a scheduler tries again under the same run id, each time in a new session. */
class RetriedJobTest {
    /** 100 rows, in each of which v is 1. */
    private static final String WITHOUT_JOIN = " SELECT id AS k, 1L AS v FROM range(100)";

    private static final String ROWS = WITHOUT_JOIN + " JOIN r ON id = b";

    private static final String CREATE = "CREATE TABLE IF NOT EXISTS $t (k LONG, v LONG) USING parquet";
    private static final String BY_DAY = CREATE + " PARTITIONED BY (day INT)";
    private static final String DYNAMIC = "SET spark.sql.sources.partitionOverwriteMode=dynamic";
    private static final AtomicReference<Runnable> MEANWHILE = new AtomicReference<>();

    @AutoClose
    private static TestSessions sessions;

    private final String table = "t" + UUID.randomUUID().toString().replace("-", "");

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @Test
    void rowsThatAnotherRunHasTruncatedDoNotComeBack() {
        run("monday", CREATE, "INSERT INTO $t" + ROWS);
        run("", "TRUNCATE TABLE $t");

        assertAsks("INSERT INTO $t" + ROWS);
    }

    @Test
    void anOverwriteLeavesALaterLoad() {
        run("monday", CREATE, "INSERT OVERWRITE $t" + ROWS + " WHERE b > -1");
        run("tuesday", "INSERT INTO $t" + ROWS);

        run("monday", "INSERT OVERWRITE $t" + ROWS + " WHERE b > -2");

        assertThat(total()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"$t", "$t_input"})
    void anAppendIsSkippedAfterATableHasGainedAColumn(String changed) {
        String append = "INSERT INTO $t (k, v) SELECT i.k, v FROM (SELECT * FROM $t_input) i JOIN r ON i.k = b";
        run("", CREATE, "CREATE TABLE $t_input USING parquet AS" + ROWS);
        run("monday", append);
        run("", "ALTER TABLE " + changed + " ADD COLUMNS (note STRING)");

        run("monday", append);

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"INSERT OVERWRITE $t PARTITION (day = %d)" + ROWS, "INSERT INTO $t PARTITION (day = %d)" + ROWS})
    void aRetryMayFillOnlyTheMissingDays(String insert) {
        run("monday", BY_DAY, DYNAMIC, insert.formatted(0));

        run("monday", DYNAMIC, insert.formatted(1));

        assertThat(total()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "monday"})
    void aStreamRestartsAfterAnInterruptedOverwriteOfItsMicroBatch(String id) throws Exception {
        run("", BY_DAY, "INSERT OVERWRITE DIRECTORY '$f/in' USING parquet" + ROWS);
        String name = table;
        VoidFunction2<Dataset<Row>, Long> sink =
                (rows, batch) -> rows.join(rows.sparkSession().range(100).toDF("k"), "k")
                        .selectExpr("k", "v", "int(k % 3)")
                        .write()
                        .mode("overwrite")
                        .insertInto(name);
        ThrowingCallable stream = () -> {
            SparkSession spark = session(id);
            run(spark, DYNAMIC);
            spark.readStream()
                    .schema("k LONG, v LONG")
                    .parquet(folder + "/in")
                    .writeStream()
                    .option("checkpointLocation", folder + "/checkpoint")
                    .trigger(Trigger.AvailableNow())
                    .foreachBatch(sink)
                    .start()
                    .awaitTermination();
        };
        try (CatalogFaults faults = new CatalogFaults(session(""))) {
            faults.beforeFirst("createPartitions", () -> {
                throw new LinkageError("the driver dies");
            });
            assertThatThrownBy(stream).hasStackTraceContaining("the driver dies");
        }

        assertThat(catchThrowable(stream)).isNull();

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void aStreamIsNoRetryOfTheSessionThatHasStartedIt() throws Exception {
        String refresh = "INSERT OVERWRITE $t SELECT 0, sum(v) FROM parquet.`$f/in`";
        SparkSession spark = session("monday");
        session("").sql(ROWS).write().parquet(folder + "/in");
        run(spark, CREATE, refresh);
        session("").sql(ROWS).write().mode("append").parquet(folder + "/in");

        spark.readStream()
                .schema("k LONG, v LONG")
                .parquet(folder + "/in")
                .writeStream()
                .option("checkpointLocation", folder + "/checkpoint")
                .trigger(Trigger.AvailableNow())
                .foreachBatch((VoidFunction2<Dataset<Row>, Long>) (rows, batch) -> run(rows.sparkSession(), refresh))
                .start()
                .awaitTermination();

        assertThat(total()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamWithStateGoesOnAfterASkippedWrite(boolean persists) throws Exception {
        session("").range(0, 5, 1, 1).write().parquet(folder + "/in");
        String out = folder + "/t";
        AtomicBoolean fails = new AtomicBoolean(true);
        VoidFunction2<Dataset<Row>, Long> sink = (rows, batch) -> {
            (persists ? rows.persist() : rows).write().mode("append").parquet(out);
            rows.unpersist();
            if (fails.getAndSet(false)) {
                throw new IllegalStateException("a later step fails");
            }
        };
        ThrowingCallable stream = () -> session("monday")
                .readStream()
                .schema("id LONG")
                .parquet(folder + "/in")
                .dropDuplicates()
                .writeStream()
                .option("checkpointLocation", folder + "/checkpoint")
                .trigger(Trigger.AvailableNow())
                .foreachBatch(sink)
                .start()
                .awaitTermination();
        assertThatThrownBy(stream).hasStackTraceContaining("a later step fails");

        assertThat(catchThrowable(stream)).isNull();

        assertThat(session("").read().parquet(out).count()).isEqualTo(5);
    }

    @Test
    @KnownBug("small-bugs-of-retries")
    void theRetryOfACreationThatDiedAfterItsCommitDefinesItsExternalTable() throws IllegalAccessException {
        String create = "CREATE TABLE $t USING parquet LOCATION '$f/t' AS" + WITHOUT_JOIN;
        try (CatalogFaults faults = new CatalogFaults(session(""))) {
            faults.beforeFirst("createTable", () -> {
                throw new LinkageError("the driver dies");
            });
            Validate.validState(catchThrowable(() -> run("monday", create)) != null && faults.hasStruck());
        }

        assertThat(catchThrowable(() -> run("monday", create))).isNull();
    }

    @Test
    void aWriteOfAMissingTargetIsRetried() {
        for (int i = 0; i < 2; i++) {
            SparkSession spark = session("monday");
            spark.sql(ROWS).write().mode("ignore").parquet(folder + "/plain");
            run(spark, BY_DAY, "INSERT OVERWRITE $t PARTITION (day = 1) IF NOT EXISTS" + ROWS);
        }

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AS" + WITHOUT_JOIN, "PARTITIONED BY (v) AS" + ROWS})
    void theRetryOfACreationThatDiedAfterItsCommitDefinesItsTable(String rows) throws IllegalAccessException {
        String create = "CREATE TABLE $t USING parquet " + rows;
        try (CatalogFaults faults = new CatalogFaults(session(""))) {
            faults.beforeFirst("createTable", () -> {
                throw new LinkageError("the driver dies");
            });
            assertThatThrownBy(() -> run("monday", create)).hasStackTraceContaining("the driver dies");
        }
        assertThatThrownBy(() -> run("tuesday", create)).hasMessageContaining("LOCATION_ALREADY_EXISTS");

        run("monday", create);

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {WITHOUT_JOIN, ROWS})
    void aSkippedWriteIsObserved(String rows) throws InterruptedException {
        for (int i = 0; i < 2; i++) {
            Observation seen = new Observation();
            session("monday")
                    .sql(rows)
                    .observe(seen, functions.count("*").as("rows"))
                    .write()
                    .mode("append")
                    .parquet(folder + "/t");

            assertThat(seen.getAsJava()).containsEntry("rows", 100L);
        }

        assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(100);
    }

    @Test
    void aFailureJustAfterTheCommitHasACode() throws IllegalAccessException {
        run("", CREATE);
        try (CatalogFaults faults = new CatalogFaults(session(""))) {
            faults.beforeFirst("alterTableStats", () -> {
                throw new UncheckedIOException(new IOException("the disk fails"));
            });

            assertThatThrownBy(() -> run(
                            "monday",
                            "SET spark.sql.statistics.size.autoUpdate.enabled=true",
                            "INSERT OVERWRITE $t" + WITHOUT_JOIN))
                    .hasMessageContainingAll("[COMMIT_UNKNOWN]", "the disk fails");
        }
    }

    @Test
    void theThreadsOfOneSessionDoNotStopEachOther() {
        SparkSession spark = session("monday");
        run(spark, BY_DAY);
        ExecutorService threads = Executors.newFixedThreadPool(8);
        try {
            CompletableFuture.allOf(IntStream.range(0, 24)
                            .mapToObj(day -> CompletableFuture.runAsync(
                                    () -> run(spark, "INSERT OVERWRITE $t PARTITION (day = " + day + ") VALUES (1, 1)"),
                                    threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            threads.shutdown();
        }

        assertThat(total()).isEqualTo(24);
    }

    @Test
    void aRetryGoesOnWhereTheFirstTryHasStopped() {
        String[] job = {
            BY_DAY,
            "INSERT OVERWRITE DIRECTORY '$f/stage' USING parquet" + ROWS,
            "INSERT OVERWRITE $t PARTITION (day = 1) SELECT * FROM parquet.`$f/stage`",
            "INSERT INTO $t PARTITION (day = 2)" + ROWS,
            "INSERT INTO $t PARTITION (day = 3) VALUES (1, 7)"
        };

        for (int reached = 2; reached <= job.length; reached++) {
            run("monday", Arrays.copyOf(job, reached));
        }
        run("monday", job);

        assertThat(total()).isEqualTo(207);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO $t PARTITION (day = 1) VALUES (1, 7)",
                "INSERT INTO $t VALUES (1, 7, 2)",
                "INSERT OVERWRITE $t VALUES (1, 7, 2)",
                "INSERT OVERWRITE DIRECTORY '$f/t/day=1' USING parquet SELECT 1L k, 7L v",
                "TRUNCATE TABLE $t",
                "DROP TABLE $t",
                "DROP TABLE IF EXISTS $t_missing",
                "ALTER TABLE $t DROP PARTITION (day = 1)",
                "ALTER TABLE $t PARTITION (day = 1) RENAME TO PARTITION (day = 2)",
                "ALTER TABLE $t RENAME TO $t_old",
                "ALTER TABLE $t SET LOCATION '$f/other'",
                "DROP DATABASE IF EXISTS $t CASCADE",
                "INSERT OVERWRITE DIRECTORY '$f/other' USING parquet OPTIONS (parquet.summary.metadata.level 'ALL') SELECT 1"
            })
    void everyTryRefusesWhatItsIdCannotName(String statement) {
        run("", BY_DAY + " LOCATION '$f/t'");

        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> run("monday", "INSERT INTO $t PARTITION (day = 1)" + ROWS, statement))
                    .hasMessageContaining("[UNSUPPORTED_WRITE]");
            assertThat(total()).isEqualTo(100);
        }
        assertThat(folder.resolve("other")).doesNotExist();
    }

    @Test
    void statementsThatChangeNoRowRunUnderAnId() {
        run(
                "monday",
                BY_DAY,
                "ALTER TABLE $t ADD PARTITION (day = 1)",
                "CREATE VIEW $t_view AS TABLE $t",
                "DROP VIEW $t_view");
        run(
                "monday",
                "CREATE TEMP VIEW v AS" + ROWS,
                "CACHE TABLE v",
                "INSERT INTO $t SELECT *, 1 FROM v",
                "DROP VIEW v");
        run("monday", "MSCK REPAIR TABLE $t", "ANALYZE TABLE $t COMPUTE STATISTICS", "REFRESH TABLE $t");

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE $t PARTITION (day = 1)" + ROWS,
                "INSERT INTO $t PARTITION (day = 1) SELECT a, 1 FROM l",
                "INSERT INTO $t SELECT *, 1 FROM (" + ROWS + ")",
                "INSERT OVERWRITE DIRECTORY '$f/t/day=1' USING parquet" + ROWS
            })
    void anotherSessionsWriteOfAnotherKindIsNotTakenForARetry(String statement) {
        run("monday", BY_DAY + " LOCATION '$f/t'", "INSERT INTO $t PARTITION (day = 1)" + ROWS);

        assertAsks(statement);
    }

    @ParameterizedTest
    @CsvSource({"complete, 0", "keep, 100"})
    void theUserDecidesAboutAWriteWhoseFilesAreGone(String choice, long total) {
        String append = "INSERT INTO $t" + ROWS;
        run("monday", CREATE, append);
        run("", "TRUNCATE TABLE $t");

        run("monday", "SET spark.evenjoin.ambiguousRerun=" + choice, append);
        run("monday", "SET spark.evenjoin.ambiguousRerun=" + choice, append);

        assertThat(total()).isEqualTo(total);
    }

    @Test
    void aSessionMayRepeatAWriteThatHasFailed() throws IllegalAccessException {
        SparkSession spark = session("monday");
        String append = "INSERT INTO $t SELECT *, int(k % 3) FROM (" + ROWS + ")";
        run(spark, BY_DAY);
        try (CatalogFaults faults = new CatalogFaults(spark)) {
            faults.beforeFirst("createPartitions", () -> {
                throw new LinkageError("the commit fails");
            });
            assertThatThrownBy(() -> run(spark, append)).hasStackTraceContaining("the commit fails");
        }

        run(spark, append);

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void eachMicroBatchIsAWriteOfItsOwn() throws Exception {
        session("").range(0, 6, 1, 3).write().parquet(folder + "/in");
        String out = folder + "/t";
        VoidFunction2<Dataset<Row>, Long> sink =
                (rows, batch) -> rows.write().mode("append").parquet(out);

        session("monday")
                .readStream()
                .schema("id LONG")
                .option("maxFilesPerTrigger", 1)
                .parquet(folder + "/in")
                .writeStream()
                .option("checkpointLocation", folder + "/checkpoint")
                .trigger(Trigger.AvailableNow())
                .foreachBatch(sink)
                .start()
                .awaitTermination();

        assertThat(session("").read().parquet(out).count()).isEqualTo(6);
    }

    @Test
    void anAppendAsksAfterAnotherJobHasCompactedItsTable() {
        run("monday", CREATE, "INSERT INTO $t" + ROWS);
        run("", "CREATE TABLE $t_copy USING parquet AS SELECT * FROM $t", "INSERT OVERWRITE $t SELECT * FROM $t_copy");

        assertAsks("INSERT INTO $t" + ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b > -2", "b + 1 > 0"})
    void aDriverThatWakesAfterItsChangedRetryAddsNothing(String ofRetry) {
        String append = "INSERT INTO $t SELECT pausing(id), 1 FROM range(100) JOIN r ON id = b WHERE ";
        MEANWHILE.set(() -> run("monday", append + ofRetry));

        run("monday", CREATE, append + "b > -1");

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAppendCreatesItsFolderInOneStepUnlessAnotherIsFirst(boolean isOvertaken) {
        AtomicBoolean wasVisible = new AtomicBoolean(true);
        MEANWHILE.set(() -> {
            wasVisible.set(Files.exists(folder.resolve("t")));
            if (isOvertaken) {
                session("tuesday").sql(ROWS).write().mode("append").parquet(folder + "/t");
            }
        });
        for (int i = 0; i < 2; i++) {
            session("monday")
                    .sql(ROWS.replace("id AS k", "pausing(id) AS k"))
                    .write()
                    .mode("append")
                    .parquet(folder + "/t");
        }

        assertThat(wasVisible).isFalse();
        assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(isOvertaken ? 200 : 100);
    }

    @Test
    void aSubqueryUnderOrDoesNotFailTheWrite() {
        run(
                "",
                "SET " + Setting.MODE.key() + "=always",
                CREATE,
                "INSERT INTO $t" + ROWS + " WHERE id = 99 OR id IN (SELECT day FROM l)");

        assertThat(total()).isEqualTo(4);
    }

    @Test
    void aGlobOverTheTargetsParentDoesNotReadTheRecord() {
        run("monday", CREATE + " LOCATION '$f/t'", "INSERT INTO $t" + ROWS);

        assertThat(folder.toFile().list()).hasSize(2);
        for (String glob : new String[] {"/*", "/*/*"}) {
            assertThat(sessions.newSession().read().parquet(folder + glob).count())
                    .isEqualTo(100);
        }
    }

    private void assertAsks(String statement) {
        long before = total();
        assertThatThrownBy(() -> run("monday", statement)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(total()).isEqualTo(before);
    }

    private void run(String id, String... statements) {
        run(session(id), statements);
    }

    private static SparkSession session(String id) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.RUN_ID.key(), id);
        spark.udf().register("pausing", (UDF1<Long, Long>) RetriedJobTest::pausing, DataTypes.LongType);
        return spark;
    }

    private void run(SparkSession spark, String... statements) {
        for (String statement : statements) {
            spark.sql(statement.replace("$t", table).replace("$f", folder.toString()));
        }
    }

    private static Long pausing(Long value) {
        Stream.ofNullable(MEANWHILE.getAndSet(null))
                .forEach(retry -> CompletableFuture.runAsync(
                                retry, task -> new Thread(null, task, "retry", 0, false).start())
                        .join());
        return value;
    }

    private long total() {
        return sessions.newSession()
                .sql("SELECT coalesce(sum(v), 0) FROM " + table)
                .first()
                .getLong(0);
    }
}
