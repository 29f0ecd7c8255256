package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.Validate;
import org.apache.hadoop.fs.FileUtil;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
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

    @ParameterizedTest
    @CsvSource({
        "true, ALTER TABLE $t DROP IF EXISTS PARTITION (day = 1), INTO",
        "true, ALTER TABLE $t DROP IF EXISTS PARTITION (day = 1), OVERWRITE",
        "true, DROP TABLE $t, OVERWRITE",
        "false, ALTER TABLE $t DROP IF EXISTS PARTITION (day = 1), INTO",
        "false, TRUNCATE TABLE $t, INTO",
        "false, DROP TABLE $t, INTO"
    })
    void aJobThatFirstDropsItsRowsHasThemOnce(boolean isExternal, String drop, String mode) {
        String create = BY_DAY + (isExternal ? " LOCATION '$f/t'" : "");
        for (int i = 0; i < 3; i++) {
            run("monday", create, drop, create, "INSERT " + mode + " $t PARTITION (day = 1)" + ROWS);

            assertThat(total()).isEqualTo(100);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soHasOneThatDropsItsDaysOneByOne(boolean insertsEach) {
        String drop = "ALTER TABLE $t DROP IF EXISTS PARTITION (day = %d)";
        String insert = "INSERT INTO $t PARTITION (day = %d)" + ROWS;
        String[] job = insertsEach
                ? new String[] {BY_DAY, drop.formatted(0), insert.formatted(0), drop.formatted(1), insert.formatted(1)}
                : new String[] {
                    BY_DAY,
                    drop.formatted(0),
                    drop.formatted(1),
                    "INSERT INTO $t SELECT k, 2, k % 2 FROM (" + ROWS + ")"
                };
        run("monday", job);

        run("monday", job);

        assertThat(total()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"true, v", "false, v + 1"})
    void aJobThatSwapsANewTableInIsNotAppliedTwice(boolean appends, String value) {
        run("", CREATE, "INSERT INTO $t" + ROWS);
        String[] job = {
            appends ? "INSERT INTO $t" + ROWS : CREATE,
            "CREATE TABLE $t_new USING parquet AS SELECT k, " + value + " AS v FROM $t",
            "DROP TABLE $t",
            "ALTER TABLE $t_new RENAME TO $t"
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void rowsThatAnotherRunHasTruncatedDoNotComeBack() {
        run("monday", CREATE, "INSERT INTO $t" + ROWS, "EXPLAIN TRUNCATE TABLE $t");
        run("tuesday", "TRUNCATE TABLE $t");

        assertAsks("INSERT INTO $t" + ROWS);
    }

    @Test
    void anOverwriteLeavesALaterLoad() {
        run("monday", CREATE, "INSERT OVERWRITE $t" + ROWS + " WHERE b > -1");
        run("tuesday", "INSERT INTO $t" + ROWS);

        run("monday", "INSERT OVERWRITE $t" + ROWS + " WHERE b > -1");

        assertThat(total()).isEqualTo(200);
        assertAsks("INSERT OVERWRITE $t" + ROWS + " WHERE b > -2");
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

    /** Spark 3.5 gives such aliases another order in each plan. */
    @Test
    void anAppendThatUsesItsOwnAliasesIsSkipped() {
        for (int i = 0; i < 4; i++) {
            run("monday", CREATE, """
                    INSERT INTO $t SELECT total, v FROM (
                      SELECT id + 1 AS p, id * 2 AS q, id % 7 AS s, abs(id) AS u, p + q + s + u AS total, 1L AS v
                      FROM range(100) JOIN r ON id = b)""");
        }

        assertThat(total()).isEqualTo(100);
    }

    /** The two use the same columns in the same operators. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT b, %s FROM (SELECT b, b AS x, b AS y FROM r UNION ALL SELECT a, k, day FROM l); x; y
            SELECT b, %s FROM (SELECT b, null AS x, null AS y FROM r UNION ALL SELECT a, k, day FROM l); x; y
            SELECT a, %s FROM l LEFT JOIN (SELECT b, 1L AS x FROM r) ON a = b + 9; x; 1L
            SELECT a, %s.k FROM l JOIN r ON a = b; l; r
            SELECT x.b, %s.b FROM r x JOIN r y ON x.b = y.b + 1; x; y
            SELECT 1, count(*) FROM (SELECT DISTINCT %s FROM l); a; day
            SELECT a, 1 FROM l WHERE a IN (SELECT %s FROM r); b; k
            WITH w AS (SELECT %s AS x FROM r) SELECT 1, x FROM w; b; k
            """)
    void anotherStatementIsNotSkipped(String query, String one, String other) {
        run("monday", CREATE, "INSERT INTO $t " + query.formatted(one));
        long first = total();

        assertAsks("INSERT INTO $t " + query.formatted(other));
        run("monday", "INSERT INTO $t " + query.formatted(one));

        assertThat(total()).isEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource({"complete, 100", "keep, 200"})
    void aStatementWithAnotherPlanAsks(String answer, long total) {
        run("monday", CREATE, "INSERT INTO $t" + ROWS);
        String changed = "INSERT INTO $t" + ROWS + " WHERE b >= 0";

        assertAsks(changed);
        run("monday", "SET " + Setting.AMBIGUOUS_RERUN.key() + "=" + answer, changed);

        assertThat(total()).isEqualTo(total);
    }

    /** Four steps may be the session's retry of the first two. */
    @ParameterizedTest
    @CsvSource({"3, 100", "4, 200"})
    void aFirstTryMayRepeatAnOverwrite(int steps, long total) {
        String[] job = IntStream.range(0, steps)
                .mapToObj(step -> (step % 2 == 0 ? "INSERT OVERWRITE $t" : "INSERT INTO $t") + ROWS)
                .toArray(String[]::new);
        run("", CREATE);
        for (int i = 0; i < 2; i++) {
            run("monday", job);

            assertThat(total()).isEqualTo(total);
        }
    }

    @Test
    void aRetryMakesOnlyTheRefreshesThatAreLeft() {
        String refresh = "INSERT OVERWRITE $t SELECT 0, sum(v) FROM $t_loads";
        String[] job = {"INSERT INTO $t_loads" + ROWS, refresh, "INSERT INTO $t_loads VALUES (1, 7)", refresh};
        run("", CREATE, CREATE.replace("$t", "$t_loads"));
        run("monday", job[0], job[1], job[2]);

        run("monday", job);
        run("tuesday", "INSERT INTO $t VALUES (1, 1000)");
        run("monday", job);

        assertThat(total()).isEqualTo(1107);
    }

    @Test
    void localRowsMayReplaceLocalRowsUntilTheSessionHasReadThem() {
        run("", CREATE);
        SparkSession spark = session("monday");
        LongConsumer status = value -> spark.createDataFrame(
                        List.of(RowFactory.create(0L, value)), StructType.fromDDL("k LONG, v LONG"))
                .write()
                .mode("overwrite")
                .insertInto(table);
        status.accept(1);
        status.accept(2);
        long read = spark.table(table).first().getLong(1);

        assertThatThrownBy(() -> status.accept(read + 1)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(total()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT OVERWRITE $t_input SELECT * FROM $t", "TRUNCATE TABLE $t_input"})
    void aSessionDoesNotRepeatAnOverwriteWhoseInputItHasFilledFromItOrEmptied(String between) {
        run("", CREATE, "CREATE TABLE $t_input USING parquet AS" + ROWS);
        String raise = copy("$t_input", "v + 1", "$t");

        assertThatThrownBy(() -> run("monday", raise, between, raise)).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void norOneThatWouldDeleteAnotherLoad() {
        SparkSession spark = session("monday");
        run(spark, CREATE, "INSERT OVERWRITE $t" + ROWS, "INSERT INTO $t" + ROWS);
        run("tuesday", "INSERT INTO $t" + ROWS);

        assertThatThrownBy(() -> run(spark, "INSERT OVERWRITE $t" + ROWS)).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(300);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE $t PARTITION (day = %d)" + ROWS,
                "INSERT INTO $t PARTITION (day = %d)" + ROWS,
                "INSERT OVERWRITE $t SELECT *, %d FROM (" + WITHOUT_JOIN + ")"
            })
    void aRetryMayFillOnlyTheMissingDays(String insert) {
        run("monday", BY_DAY, DYNAMIC, insert.formatted(0));

        run("monday", DYNAMIC, insert.formatted(1));

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void aMissingDayThatComesThroughAScratchTableIsNotTakenForAFinishedOne() {
        String stage = "INSERT OVERWRITE $t_scratch SELECT id, %d FROM range(100)";
        String load = "INSERT INTO $t SELECT * FROM $t_scratch";
        run("monday", CREATE, CREATE.replace("$t", "$t_scratch"), stage.formatted(1), load);

        assertThatThrownBy(() -> run("monday", stage.formatted(2), load)).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void aJobMayDropAPartOfItsOwnRowsButNotLoseOne() {
        String insert = "INSERT INTO $t SELECT *, k % 4 FROM (" + ROWS + ")";
        String drop = "ALTER TABLE $t DROP IF EXISTS PARTITION (day = %d)";
        for (int i = 0; i < 2; i++) {
            run("monday", BY_DAY, insert, drop.formatted(0));
        }

        assertThat(total()).isEqualTo(75);
        assertThatThrownBy(() -> run("monday", drop.formatted(1), insert)).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void aJobMayPublishItsTableByARename() {
        for (int i = 0; i < 2; i++) {
            run(
                    "monday",
                    CREATE.replace("$t", "$t_new"),
                    "INSERT INTO $t_new" + ROWS,
                    "DROP TABLE IF EXISTS $t",
                    "ALTER TABLE $t_new RENAME TO $t",
                    "INSERT INTO $t VALUES (1, 7)");

            assertThat(total()).isEqualTo(107);
        }
    }

    @Test
    void completeDoesNotTakeAnotherPartitionsWriteForThisOne() {
        String insert = "INSERT OVERWRITE $t SELECT *, %d FROM (" + WITHOUT_JOIN + ")";
        run("monday", BY_DAY, DYNAMIC, insert.formatted(0), insert.formatted(1));

        run(
                "monday",
                DYNAMIC,
                "SET spark.evenjoin.ambiguousRerun=complete",
                insert.formatted(1) + " WHERE k >= 0",
                insert.formatted(2));

        assertThat(total()).isEqualTo(300);
    }

    /** A join's overwrite asks beside one with the same operators, so the first try's have others. */
    @Test
    void norDoesItForAJoin() {
        String insert = "INSERT OVERWRITE $t SELECT *, %d FROM (%s)";
        String complete = "SET spark.evenjoin.ambiguousRerun=complete";
        run("monday", BY_DAY, DYNAMIC, insert.formatted(0, WITHOUT_JOIN), insert.formatted(1, WITHOUT_JOIN));

        run("monday", DYNAMIC, complete, insert.formatted(1, ROWS) + " WHERE k < 7", insert.formatted(2, ROWS));

        assertThat(total()).isEqualTo(300);
        assertThatThrownBy(() -> run("monday", DYNAMIC, complete, insert.formatted(3, ROWS)))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void anAppendWithAnotherLongSeedIsNotSkippedByItsSession() {
        String append = "INSERT INTO $t" + ROWS + " ORDER BY rand(20270109000%d) LIMIT 10";

        assertThatThrownBy(() -> run("monday", CREATE, append.formatted(1), append.formatted(2)))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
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
    void anEarlierRunThatFillsItsTableAgainHasNotReplacedALaterOne() {
        String first = "INSERT OVERWRITE $t" + ROWS;
        String second = first + " WHERE b < 7";
        run("sunday", CREATE + " LOCATION '$f/t'", first);
        run("monday", second);
        FileUtil.fullyDelete(folder.resolve("t").toFile());
        run("sunday", first);

        assertAsks(second);
    }

    @Test
    @KnownBug("query-sees-later-appends")
    void aQueryOfARetryDoesNotCountALaterAppend() {
        run("monday", CREATE, "INSERT INTO $t" + ROWS, "INSERT INTO $t VALUES (1, 7)");
        SparkSession retry = session("monday");

        run(retry, "INSERT INTO $t" + ROWS);

        assertThat(retry.table(table).count()).isEqualTo(100);
    }

    /** The statements before a bar are only in the first try. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO $t SELECT k, v FROM $t_in; TRUNCATE TABLE $t_in | TRUNCATE TABLE $t",
                "TRUNCATE TABLE $t; INSERT INTO $t SELECT k, v FROM $t_in; RESET spark.evenjoin.runId; TRUNCATE TABLE $t_in",
                "TRUNCATE TABLE $t; INSERT INTO $t SELECT k, v FROM $t_in; ALTER TABLE $t_in DROP IF EXISTS PARTITION (day = 1)",
                "TRUNCATE TABLE $t; CREATE DATABASE $t; CREATE TABLE $t.step USING parquet AS SELECT k, v FROM $t_in;"
                        + "INSERT INTO $t TABLE $t.step; DROP DATABASE $t CASCADE; TRUNCATE TABLE $t_in"
            })
    @KnownBug("retry-loses-rows-by-a-command")
    void aRetryKeepsRowsWhoseInputHasGoneUnnoticed(String statements) {
        String[] tries = statements.split("\\|", -1);
        String location = statements.contains("PARTITION") ? " LOCATION '$f/in'" : "";
        run("", CREATE, BY_DAY.replace("$t", "$t_in") + location, "INSERT INTO $t_in VALUES (1, 7, 1)");
        run("monday", tries[0].split(";", -1));
        Validate.validState(total() == 7);

        Throwable unused = catchThrowable(() -> run("monday", tries[tries.length - 1].split(";", -1)));

        assertThat(total()).isEqualTo(7);
    }

    @Test
    @KnownBug("retry-loses-rows-by-a-command")
    void aRetryWithinItsSessionDoesNotTruncateWhatItCannotFillAgain() {
        SparkSession spark = session("monday");
        run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        run(spark, "TRUNCATE TABLE $t", "INSERT INTO $t TABLE $t_in", "TRUNCATE TABLE $t_in");
        Validate.validState(total() == 100);

        Throwable unused = catchThrowable(() -> run(spark, "TRUNCATE TABLE $t", "INSERT INTO $t TABLE $t_in"));

        assertThat(total()).isEqualTo(100);
    }

    @Test
    @KnownBug("retry-loses-rows-by-a-command")
    void aRetryGoesOnAfterItsRunHasDroppedAPartitionThatItDidNotRead() {
        run("", CREATE, BY_DAY.replace("$t", "$t_in"), "INSERT INTO $t_in VALUES (1, 20, 0), (1, 7, 1)");
        String[] job = {
            "TRUNCATE TABLE $t",
            "INSERT INTO $t SELECT k, v FROM $t_in WHERE day = 1",
            "ALTER TABLE $t_in DROP IF EXISTS PARTITION (day = 0)"
        };
        run("monday", job);

        assertThat(catchThrowable(() -> run("monday", job))).isNull();
    }

    @Test
    @KnownBug("run-decision")
    void aLoopMayFeedAnOverwriteWithItsOwnResult() {
        run("", CREATE, CREATE.replace("$t", "$t_next"), "INSERT INTO $t VALUES (1, 1)");
        String raise = "INSERT OVERWRITE $t_next SELECT k, v + 1 FROM $t";
        String copy = "INSERT OVERWRITE $t TABLE $t_next";

        assertThat(catchThrowable(() -> run("monday", raise, copy, raise, copy)))
                .isNull();
    }

    @Test
    @KnownBug("long-seed")
    void aRetryWithAnotherLongSeedIsNotSkipped() {
        String append = "INSERT INTO $t" + WITHOUT_JOIN + " WHERE rand(20270109000%d) < 0.5";
        run("monday", CREATE, append.formatted(1));

        assertAsks(append.formatted(2));
    }

    @ParameterizedTest
    @CsvSource({"append, day=2, monday", "overwrite, day=2, tuesday", "append, day=2/hour=3, tuesday"})
    void aRetryDoesNotBringBackAPartitionThatWasWrittenByItsPath(String mode, String partition, String remover) {
        Consumer<SparkSession> load =
                spark -> spark.sql(ROWS).write().mode(mode).parquet(folder + "/t/" + partition);
        SparkSession first = session("monday");
        load.accept(first);
        first.conf().set(Setting.RUN_ID.key(), remover);
        overwriteWithDayOne(first);

        assertThatThrownBy(() -> load.accept(session("monday"))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        SparkSession told = session("monday");
        run(told, "SET spark.evenjoin.ambiguousRerun=complete");
        load.accept(told);

        assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(100);
        assertThat(folder.resolve("t/day=2")).doesNotExist();
    }

    @Test
    @KnownBug(value = "partition-written-by-its-path", symptom = "day=2")
    void norOneThatAnOverwriteWithoutAnIdHasRemoved() {
        appendDayTwo(session("monday"));
        overwriteWithDayOne(session(""));
        Validate.validState(Files.notExists(folder.resolve("t/day=2")));

        Throwable unused = catchThrowable(() -> appendDayTwo(session("monday")));

        assertThat(folder.resolve("t/day=2")).doesNotExist();
    }

    /** The job is retried in its session, or its driver has died just after the overwrite, before it wrote the receipt. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "partition-written-by-its-path", symptom = "day=2")
    void norInItsSessionOrAfterACrash(boolean hasDied) throws IOException {
        SparkSession first = session("monday");
        appendDayTwo(first);
        overwriteWithDayOne(first);
        Validate.validState(Files.notExists(folder.resolve("t/day=2")));
        for (String name :
                folder.resolve("t").toFile().list((parent, each) -> hasDied && each.startsWith(".evenjoin-write-"))) {
            Files.delete(folder.resolve("t").resolve(name));
        }

        Throwable unused = catchThrowable(() -> appendDayTwo(hasDied ? session("monday") : first));

        assertThat(folder.resolve("t/day=2")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"t", "t/day=2"})
    void suchAPartitionIsWrittenAgainOnceItWasDeletedByHand(String deleted) throws IOException {
        for (int i = 0; i < 2; i++) {
            FileUtils.deleteDirectory(folder.resolve(deleted).toFile());
            overwriteWithDayOne(session("monday-1"));
            appendDayTwo(session("monday-2"));

            assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(200);
        }
    }

    @Test
    @KnownBug(value = "partition-written-by-its-path", symptom = "AMBIGUOUS_RERUN")
    void soIsOneWhoseTableWasDeletedAndWrittenUnderANewId() throws IOException {
        overwriteWithDayOne(session("first"));
        appendDayTwo(session("monday"));
        FileUtils.deleteDirectory(folder.resolve("t").toFile());
        overwriteWithDayOne(session("second"));

        assertThatCode(() -> appendDayTwo(session("monday"))).doesNotThrowAnyException();
    }

    @Test
    void butNotOneWhoseRowsWereStagedAndLoadedAgain() throws IOException {
        appendDayTwo(session("monday"));
        SparkSession reload = session("tuesday");
        reload.read().parquet(folder + "/t/day=2").write().parquet(folder + "/staged");
        FileUtils.deleteDirectory(folder.resolve("t").toFile());
        reload.sql("SELECT *, 1 day FROM parquet.`" + folder + "/staged`")
                .write()
                .mode("overwrite")
                .partitionBy("day")
                .parquet(folder + "/t");

        assertThatThrownBy(() -> appendDayTwo(session("monday"))).hasMessageContaining("AMBIGUOUS_RERUN");
        assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(100);
    }

    @Test
    @KnownBug(value = "partition-written-by-its-path", symptom = "[AMBIGUOUS_RERUN]")
    void aJobThatTruncatesItsTableMayWriteAPartitionByItsPath() {
        run("", BY_DAY);
        Runnable job = () -> {
            SparkSession spark = session("monday");
            run(spark, "TRUNCATE TABLE $t", "INSERT OVERWRITE $t SELECT *, 1 FROM (" + ROWS + ")");
            spark.sql(ROWS)
                    .write()
                    .mode("append")
                    .parquet(spark.conf().get("spark.sql.warehouse.dir") + "/" + table + "/day=2");
            run(spark, "MSCK REPAIR TABLE $t");
        };
        job.run();
        Validate.validState(total() == 200);

        assertThat(catchThrowable(job::run)).isNull();
    }

    private void appendDayTwo(SparkSession spark) {
        spark.sql(ROWS).write().mode("append").parquet(folder + "/t/day=2");
    }

    private void overwriteWithDayOne(SparkSession spark) {
        spark.sql("SELECT *, 1 day FROM (" + ROWS + ")")
                .write()
                .mode("overwrite")
                .partitionBy("day")
                .parquet(folder + "/t");
    }

    /** A driver that dies just after its commit has not yet written the receipt. */
    @Test
    @KnownBug("moved-before-its-receipt")
    void aFolderThatIsMovedWithoutItsReceiptKeepsItsRun() throws IOException {
        session("monday").range(3).write().mode("append").parquet(folder + "/old");
        for (String name : folder.resolve("old").toFile().list((parent, each) -> each.startsWith(".evenjoin-write-"))) {
            Files.delete(folder.resolve("old").resolve(name));
        }
        Files.move(folder.resolve("old"), folder.resolve("t"));

        session("monday").range(3).write().mode("append").parquet(folder + "/t");

        assertThat(session("").read().parquet(folder + "/t").count()).isEqualTo(3);
    }

    @Test
    @KnownBug("changed-retry-in-one-session")
    void aRetryWithinItsSessionIsKnownAfterAViewWasRedefined() {
        String view = "CREATE OR REPLACE TEMPORARY VIEW source AS" + ROWS;
        String append = "INSERT INTO $t SELECT * FROM source";

        Throwable unused = catchThrowable(() -> run("monday", CREATE, view, append, view + " WHERE b >= 0", append));

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, true"})
    void aMissingDayIsNotSkippedIfItsScratchTableIsDroppedOrAlreadyHasIt(boolean isDropped, boolean wasStaged) {
        String create = CREATE.replace("$t", "$t_scratch");
        String clear = isDropped ? "DROP TABLE IF EXISTS $t_scratch" : create;
        String stage = "INSERT OVERWRITE $t_scratch SELECT id, %d FROM range(100)";
        String load = "INSERT INTO $t SELECT * FROM $t_scratch";
        run("monday", CREATE, create, stage.formatted(1), load, clear, create, wasStaged ? stage.formatted(2) : create);

        assertThatThrownBy(() -> run("monday", clear, create, stage.formatted(2), load))
                .hasMessageContaining("filled its input");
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
    void anInputThatARetryHasOnlyTrimmedIsStillEmptied() {
        run("", CREATE, BY_DAY.replace("$t", "$t_in"), "INSERT INTO $t_in VALUES (1, 7, 1)");
        String[] job = {
            "ALTER TABLE $t_in DROP IF EXISTS PARTITION (day = 0)",
            "TRUNCATE TABLE $t",
            "INSERT INTO $t SELECT k, v FROM $t_in",
            "TRUNCATE TABLE $t_in"
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void aLaterTaskOfARunMayDropWhatAnEarlierOneHasMade() {
        run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        run("monday", "CREATE TABLE $t_step USING parquet AS TABLE $t_in", "TRUNCATE TABLE $t_in");

        run("monday", "INSERT INTO $t TABLE $t_step", "DROP TABLE $t_step");

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void aRenamedTableKeepsItsRuns() {
        run("monday", CREATE.replace("$t", "$t_old"), "INSERT INTO $t_old" + ROWS);
        run("", "ALTER TABLE $t_old RENAME TO $t");

        run("monday", "INSERT INTO $t" + ROWS);

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"monday", "tuesday"})
    void anOverwriteThatARunHasReplacedIsSkippedAndItsTargetIsNotRead(String later) {
        String first = "INSERT OVERWRITE $t" + ROWS;
        run("monday", CREATE, first, "SET " + Setting.RUN_ID.key() + "=" + later, first + " WHERE b < 7");
        SparkSession retry = session("monday");

        run(retry, first);

        assertThat(total()).isEqualTo(7);
        assertThatThrownBy(() -> retry.table(table).count()).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void aRetryWithinItsSessionDoesNotBringBackAPartitionThatAnotherRunHasRemoved() {
        assertThat(repeatAfterAnOverwriteBy("tuesday")).hasMessageContaining("[AMBIGUOUS_RERUN]");
        assertThat(total()).isEqualTo(7);
    }

    @Test
    @KnownBug(value = "partition-written-by-its-path", symptom = "107L")
    void norDoesItAfterAnOverwriteWithoutAnId() {
        Throwable unused = repeatAfterAnOverwriteBy("");

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void itWritesThatPartitionAgainIfTheTableWasDeletedFirst() throws IOException {
        SparkSession spark = session("monday");
        run("", BY_DAY + " LOCATION '$f/t'");
        for (int i = 0; i < 2; i++) {
            FileUtils.deleteDirectory(folder.resolve("t").toFile());
            run("try-" + i, "INSERT OVERWRITE $t SELECT *, 4 FROM (" + ROWS + " WHERE b < 7)");
            run(spark, "INSERT OVERWRITE $t PARTITION (day = 3)" + ROWS);

            assertThat(total()).isEqualTo(107);
        }
    }

    private Throwable repeatAfterAnOverwriteBy(String id) {
        SparkSession spark = session("monday");
        String load = "INSERT OVERWRITE $t PARTITION (day = 3)" + ROWS;
        run(spark, BY_DAY, load);
        run(id, "INSERT OVERWRITE $t SELECT *, 4 FROM (" + ROWS + " WHERE b < 7)");
        Validate.validState(total() == 7);
        return catchThrowable(() -> run(spark, load));
    }

    @Test
    void aWriteInTheDefaultModeIsSkippedAfterItsRunHasReplacedIt() {
        for (int i = 0; i < 2; i++) {
            SparkSession spark = session("monday");
            spark.range(3).write().json(folder + "/plain");
            spark.sql(ROWS).write().parquet(folder + "/t");
            run(spark, CREATE + " LOCATION '$f/t'", "INSERT OVERWRITE $t VALUES (1, 200)");
        }

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void aWriteThatFindsItsTargetThereStandsForItsEarlierTry() {
        for (int i = 0; i < 2; i++) {
            SparkSession spark = session("monday");
            spark.range(3).write().mode("ignore").parquet(folder + "/plain");
            run(spark, BY_DAY, "INSERT OVERWRITE $t PARTITION (day = 1) IF NOT EXISTS" + WITHOUT_JOIN);
            if (i == 1) {
                spark.range(3).write().mode("append").parquet(folder + "/plain");
                run(spark, "INSERT INTO $t VALUES (1, 7, 1)");
            }
        }

        assertThat(total()).isEqualTo(107);
        assertThat(session("").read().parquet(folder + "/plain").count()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"false, INTO, 100", "true, INTO, 200", "false, OVERWRITE, 100"})
    void soDoesACreationThatFindsItsTable(boolean hasRows, String mode, long total) {
        String create = "CREATE TABLE IF NOT EXISTS $t USING parquet AS" + WITHOUT_JOIN + " WHERE " + hasRows;
        run("monday", create);

        for (int i = 0; i < 2; i++) {
            run("monday", create, "INSERT " + mode + " $t" + ROWS);
        }

        assertThat(total()).isEqualTo(total);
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
    void soDoesSuchAWriteOfAJoin() {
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
        ExecutorService threads = Executors.newFixedThreadPool(8);
        try {
            CompletableFuture.allOf(IntStream.range(0, 24)
                            .mapToObj(day -> CompletableFuture.runAsync(
                                    () -> spark.sql("SELECT 1L AS v, " + day + " AS day")
                                            .write()
                                            .mode("overwrite")
                                            .option("partitionOverwriteMode", "dynamic")
                                            .partitionBy("day")
                                            .parquet(folder + "/t"),
                                    threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            threads.shutdown();
        }

        assertThat(spark.read().parquet(folder + "/t").count()).isEqualTo(24);
    }

    @Test
    void aRetryGoesOnWhereTheFirstTryHasStopped() {
        String[] job = {CREATE, "INSERT OVERWRITE $t" + ROWS, "INSERT INTO $t" + ROWS, "INSERT INTO $t VALUES (1, 7)"};
        run("monday", job[0], job[1], job[2]);

        run("monday", job);
        run("monday", job);

        assertThat(total()).isEqualTo(207);
    }

    @Test
    void updatesThroughOneScratchTableApplyOnce() {
        run(
                "",
                Stream.of("$t", "$t_other", "$t_scratch")
                        .map(name -> "CREATE TABLE " + name + " USING parquet AS" + ROWS)
                        .toArray(String[]::new));
        for (int i = 0; i < 2; i++) {
            run(
                    "monday",
                    copy("$t", "v + 1", "$t_scratch"),
                    copy("$t_scratch", "v", "$t"),
                    copy("$t_other", "v + 1", "$t_scratch"),
                    copy("$t_scratch", "v", "$t_other"));
        }

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void aWriteThatRunsAgainDoesNotReadTheLaterRowsOfAScratchTable() {
        run("", CREATE, CREATE.replace("$t", "$t_scratch"));
        String[] job = {
            "INSERT OVERWRITE $t_scratch" + ROWS,
            "TRUNCATE TABLE $t",
            copy("$t_scratch", "v", "$t"),
            "INSERT OVERWRITE $t_scratch" + ROWS + " WHERE b < 7"
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "a later statement");
        assertThat(total()).isEqualTo(100);

        SparkSession retry = sessions.newSession();
        retry.conf().set(Setting.RUN_ID.key(), "monday");
        retry.sql(job[0].replace("$t", table));
        assertThatThrownBy(() -> retry.table(table + "_scratch")
                        .write()
                        .format("noop")
                        .mode("overwrite")
                        .save())
                .hasMessageContaining("a later statement");
    }

    @Test
    void aJobThatAppendsAndCompactsAddsItsRowsOnce() {
        run("", CREATE, CREATE.replace("$t", "$t_scratch"));
        for (int i = 0; i < 2; i++) {
            run("monday", "INSERT INTO $t" + ROWS, copy("$t", "v", "$t_scratch"), copy("$t_scratch", "v", "$t"));
        }

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void anAppendAsksAfterAnotherJobHasCompactedItsTable() {
        run("monday", CREATE, "INSERT INTO $t" + ROWS);
        run("", "CREATE TABLE $t_copy USING parquet AS SELECT * FROM $t", "INSERT OVERWRITE $t SELECT * FROM $t_copy");

        assertAsks("INSERT INTO $t" + ROWS);
    }

    @Test
    void aJobThatRenamesItsResultOverItsInputAppliesItOnce() {
        run("", "CREATE TABLE $t USING parquet AS" + ROWS);
        String[] job = {
            CREATE.replace("$t", "$t_new"),
            copy("$t", "v + 1", "$t_new"),
            "DROP TABLE $t",
            "ALTER TABLE $t_new RENAME TO $t"
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(200);
    }

    @Test
    void soDoesOneThatWasInterrupted() throws IOException {
        String append = "INSERT INTO $t SELECT *, k % 3 FROM (" + ROWS + ")";
        Path obstacle =
                Files.createFile(Files.createDirectory(folder.resolve("t")).resolve("day=2"));
        assertThatThrownBy(() -> run("monday", BY_DAY + " LOCATION '$f/t'", append))
                .hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
        run(
                "",
                "SET " + Setting.READ_INCOMPLETE.key() + "=true",
                "MSCK REPAIR TABLE $t",
                "CREATE TABLE $t_copy USING parquet AS SELECT * FROM $t",
                "INSERT OVERWRITE $t SELECT * FROM $t_copy");

        assertAsks(append);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b > -2", "b + 1 > 0"})
    void aDriverThatWakesAfterItsChangedRetryAddsNothing(String ofRetry) {
        String append = "INSERT INTO $t SELECT pausing(id), 1 FROM range(100) JOIN r ON id = b WHERE ";
        MEANWHILE.set(() -> run("monday", append + ofRetry));

        assertThatThrownBy(() -> run("monday", CREATE, append + "b > -1")).hasMessageContaining("[AMBIGUOUS_RERUN]");

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void aJobThatMovesItsResultOverItsInputAppliesItOnce() throws IOException {
        run("", CREATE + " LOCATION '$f/t'", "INSERT INTO $t" + ROWS);
        for (int i = 0; i < 2; i++) {
            if (catchThrowable(() -> run("monday", copy("$t", "v + 1 AS v", "DIRECTORY '$f/new' USING parquet")))
                    == null) {
                Files.move(folder.resolve("t"), folder.resolve("old" + i));
                Files.move(folder.resolve("new"), folder.resolve("t"));
            }
        }

        assertThat(total()).isEqualTo(200);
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE TABLE $t; INSERT INTO $t TABLE $t_in; TRUNCATE TABLE $t_in",
                "DROP TABLE $t; CREATE TABLE $t USING parquet AS TABLE $t_in; INSERT INTO $t_in VALUES (1, 7)",
                "DROP TABLE $t; CREATE TABLE $t USING parquet AS TABLE $t_in; DROP TABLE $t_in",
                "INSERT INTO $t_in VALUES (1, 0); TRUNCATE TABLE $t; INSERT INTO $t TABLE $t_in; TRUNCATE TABLE $t_in",
                "TRUNCATE TABLE $t; RESET spark.evenjoin.runId; INSERT INTO $t TABLE $t_in;"
                        + "SET spark.evenjoin.runId=monday; TRUNCATE TABLE $t_in",
                "TRUNCATE TABLE $t; CREATE TABLE $t_step USING parquet AS TABLE $t_in; INSERT INTO $t TABLE $t_step;"
                        + "DROP TABLE $t_step; TRUNCATE TABLE $t_in"
            })
    void aRetryThatCannotFillItsTableAgainDoesNotEmptyIt(String statements) {
        run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        String[] job = statements.split(";", -1);
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "their input");

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE TABLE $t; CREATE TABLE $t_step USING parquet AS TABLE $t_in; INSERT INTO $t TABLE $t_step; DROP TABLE $t_step",
                "TRUNCATE TABLE $t; RESET spark.evenjoin.runId; INSERT INTO $t TABLE $t_in"
            })
    void oneThatCanFillItAgainDoes(String statements) {
        run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        run("monday", statements.split(";", -1));
        run("", "INSERT INTO $t_in VALUES (1, 7)");

        run("monday", statements.split(";", -1));

        assertThat(total()).isEqualTo(107);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE IF EXISTS $t",
                "TRUNCATE TABLE $t",
                "ALTER TABLE $t DROP IF EXISTS PARTITION (DAY = 1)"
            })
    void aRetryDoesNotDeleteALaterLoad(String deletion) {
        String[] job = {deletion, BY_DAY, "INSERT INTO $t PARTITION (day = 1)" + WITHOUT_JOIN};
        run("", deletion.startsWith("DROP") ? deletion : BY_DAY);
        run("monday", job);
        if (deletion.contains("PARTITION")) {
            run("tuesday", "INSERT INTO $t VALUES (1, 7, 2)");
            run("monday", job);
        }
        run("", "INSERT INTO $t VALUES (1, 7, 1)");

        assertAsks(deletion);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARTITION (day = 1) SELECT k, v", "SELECT k, v, 1"})
    void norDoesAnOverwriteThatSparkCommits(String rows) {
        session("")
                .sql("SELECT 0L k, 1000L v, 1 day")
                .write()
                .options(TestSessions.SPARKS_COMMIT)
                .partitionBy("day")
                .saveAsTable(table);
        String[] job = {
            DYNAMIC, "INSERT OVERWRITE $t " + rows + " FROM (" + ROWS + ")", "INSERT INTO $t VALUES (1, 7, 1)"
        };
        run("monday", job);
        run("tuesday", "INSERT INTO $t VALUES (1, 20, 2)");
        run("monday", job);
        run("wednesday", "INSERT INTO $t VALUES (1, 300, 1)");

        assertThatThrownBy(() -> run("monday", job)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "another writer");

        assertThat(total()).isEqualTo(427);
    }

    /** The test puts the marker of the running command back, as if the disk had failed to delete it. */
    @Test
    void norDoesOneWhoseMarkerHasStayed() throws IOException {
        session("")
                .sql(WITHOUT_JOIN)
                .write()
                .options(TestSessions.SPARKS_COMMIT)
                .option("path", folder + "/t")
                .saveAsTable(table);
        List<Path> markers = new ArrayList<>();
        MEANWHILE.set(
                () -> FileUtils.listFiles(folder.resolve(".t.evenjoin-runs").toFile(), null, true).stream()
                        .filter(file -> file.getName().startsWith("_unrecorded-"))
                        .forEach(file -> markers.add(file.toPath())));
        String overwrite = "INSERT OVERWRITE $t SELECT pausing(id), 1 FROM range(0, 100, 1, 1)";
        run("monday", overwrite);
        assertThat(markers).hasSize(1);
        Files.createFile(markers.get(0));
        run("monday", overwrite);
        run("", "INSERT INTO $t VALUES (1, 7)");

        assertAsks(overwrite);
    }

    @Test
    void norDoesOneThatItsSessionRepeats() {
        createWithSparksCommit();
        SparkSession spark = session("monday");
        String overwrite = "INSERT OVERWRITE $t" + WITHOUT_JOIN;
        run(spark, overwrite, "INSERT INTO $t VALUES (1, 7)", overwrite);
        run("", "INSERT INTO $t VALUES (1, 7)");

        assertThatThrownBy(() -> run(spark, overwrite)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "another writer");

        assertThat(total()).isEqualTo(107);
    }

    /** The statements are those of the loop in the next test, so no rule can pass both. */
    @Test
    @KnownBug("retry-loses-rows-by-a-command")
    void aRetryWithinItsSessionDoesNotRepeatOneWhoseInputItHasEmptied() {
        createWithSparksCommit();
        SparkSession spark = session("monday");
        String load = "INSERT OVERWRITE $t TABLE $t_in";
        run(spark, CREATE.replace("$t", "$t_in"), "INSERT INTO $t_in VALUES (1, 7)", load, "TRUNCATE TABLE $t_in");
        Validate.validState(total() == 7);

        Throwable unused = catchThrowable(() -> run(spark, load));

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void aLoopRepeatsSuchAnOverwriteOnADayWithoutRows() {
        createWithSparksCommit();
        String load = "INSERT OVERWRITE $t TABLE $t_in";

        run(
                "monday",
                CREATE.replace("$t", "$t_in"),
                "INSERT INTO $t_in VALUES (1, 7)",
                load,
                "TRUNCATE TABLE $t_in",
                load);

        assertThat(total()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT OVERWRITE $t_in PARTITION (day = 1) VALUES (1, 7); TRUNCATE TABLE $t",
                "TRUNCATE TABLE $t; RESET spark.evenjoin.runId"
            })
    void aJobMayEndByDroppingAnOldDayOfItsInput(String start) {
        run("", CREATE, BY_DAY.replace("$t", "$t_in"), "INSERT INTO $t_in VALUES (1, 20, 0), (1, 7, 1)");
        String job = start + "; INSERT INTO $t SELECT k, v FROM $t_in WHERE day = 1; SET spark.evenjoin.runId=monday;"
                + "ALTER TABLE $t_in DROP IF EXISTS PARTITION (day = 0)";

        run("monday", job.split(";", -1));
        run("monday", job.split(";", -1));

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void eachInsertOfAStatementIsChecked() {
        createWithSparksCommit();
        run("", CREATE.replace("$t", "$t_other"), "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        String inserts = "FROM $t_in INSERT OVERWRITE $t_other SELECT k, v INSERT OVERWRITE $t SELECT k, v";
        run("monday", inserts);
        run("monday", inserts, "TRUNCATE TABLE $t_in");

        assertAsks(inserts);
    }

    @Test
    void aRunIsNotTakenForReplacedByTheEarlierOneThatABackupBringsBack() throws IOException {
        String overwrite = "INSERT OVERWRITE $t" + ROWS;
        run("sunday", CREATE + " LOCATION '$f/t'", overwrite + " WHERE b < 7");
        FileUtils.copyDirectory(
                folder.resolve("t").toFile(), folder.resolve("backup").toFile());
        run("monday", overwrite);
        FileUtils.deleteDirectory(folder.resolve("t").toFile());
        Files.move(folder.resolve("backup"), folder.resolve("t"));

        assertAsks(overwrite);
    }

    @Test
    @KnownBug(value = "last-finds", symptom = "the restored rows")
    void norIsAnOverwriteWithoutRowsSkippedAfterARestore() throws IOException {
        String overwrite = "INSERT OVERWRITE $t PARTITION (day = 1)" + ROWS + " WHERE id + b = 1";
        run("", BY_DAY + " LOCATION '$f/t'", "INSERT INTO $t VALUES (1, 7, 1)");
        FileUtils.copyDirectory(
                folder.resolve("t").toFile(), folder.resolve("backup").toFile());
        run("monday", overwrite);
        Validate.validState(total() == 0);
        FileUtils.deleteDirectory(folder.resolve("t").toFile());
        Files.move(folder.resolve("backup"), folder.resolve("t"));
        run("", "MSCK REPAIR TABLE $t");
        Validate.validState(total() == 7);

        Throwable refusal = catchThrowable(() -> run("monday", overwrite));

        assertThat(refusal != null || total() == 0)
                .as("refused, or the restored rows are gone")
                .isTrue();
    }

    @Test
    @KnownBug(value = "last-finds", symptom = "100L")
    void aRetryDoesNotTruncateWhatItsInsertWillPassOver() {
        String[] job = {"TRUNCATE TABLE $t", "INSERT OVERWRITE $t PARTITION (day = 1) IF NOT EXISTS" + ROWS};
        run("", BY_DAY);
        run("monday", job);
        Validate.validState(total() == 100);

        Throwable unused = catchThrowable(() -> run("monday", job));

        assertThat(total()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTO", "OVERWRITE"})
    void aRetryDoesNotDropOnePartitionOfAWriteOfSeveral(String mode) {
        String drop = "ALTER TABLE $t DROP IF EXISTS PARTITION (day = 1)";
        run("monday", BY_DAY, DYNAMIC, drop, "INSERT " + mode + " $t SELECT *, k % 2 FROM (" + ROWS + ")");

        assertAsks(drop);
    }

    @Test
    void itDoesIfTheOthersHaveNotArrived() throws IOException {
        String[] job = {
            "ALTER TABLE $t DROP IF EXISTS PARTITION (day = 1)",
            "INSERT INTO $t SELECT *, 1 + k % 2 FROM (" + ROWS + ")"
        };
        run("", BY_DAY, "INSERT INTO $t VALUES (1, 7, 0)");
        Path root = Path.of(URI.create(session("").table(table).inputFiles()[0]))
                .getParent()
                .getParent();
        Path obstacle = Files.createFile(root.resolve("day=2"));
        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);

        run("monday", job);

        assertThat(total()).isEqualTo(107);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTO", "OVERWRITE"})
    void aWriteWithoutRowsIsSkippedAlthoughItsJobDropsAPartition(String mode) {
        String[] job = {
            DYNAMIC,
            "INSERT " + mode + " $t SELECT *, 1 FROM $t_in",
            "ALTER TABLE $t DROP IF EXISTS PARTITION (day = 0)"
        };
        run("", BY_DAY, CREATE.replace("$t", "$t_in"), "INSERT INTO $t VALUES (1, 7, 1)");
        run("monday", job);
        run("", "INSERT INTO $t_in" + WITHOUT_JOIN);

        run("monday", job);

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void aJobMayTidyItsInputBeforeItReadsIt() {
        run("", CREATE, BY_DAY.replace("$t", "$t_in"), "INSERT INTO $t_in VALUES (1, 20, 0), (1, 7, 1)");
        for (int i = 0; i < 3; i++) {
            run(
                    "monday",
                    "ALTER TABLE $t_in DROP IF EXISTS PARTITION (day = 0)",
                    "TRUNCATE TABLE $t",
                    "INSERT INTO $t SELECT k, v FROM $t_in");
        }

        assertThat(total()).isEqualTo(7);
    }

    @Test
    void aRetryThatHasEmptiedAPartitionDoesNotTakeItForWritten() {
        String[] job = {
            BY_DAY, "TRUNCATE TABLE $t", "INSERT OVERWRITE $t PARTITION (day = 1) IF NOT EXISTS" + WITHOUT_JOIN
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        run("monday", "ALTER TABLE $t DROP PARTITION (day = 1)", job[2]);

        assertThat(total()).isEqualTo(100);
    }

    @Test
    void aRetryDoesNotDropWhatItHasRenamedIntoPlaceFromAnInputThatIsNowEmpty() {
        run("", CREATE, "CREATE TABLE $t_in USING parquet AS" + WITHOUT_JOIN);
        String[] job = {
            "CREATE TABLE $t_new USING parquet OPTIONS (parquet.summary.metadata.level 'COMMON_ONLY') AS TABLE $t_in",
            "DROP TABLE $t",
            "ALTER TABLE $t_new RENAME TO $t",
            "TRUNCATE TABLE $t_in"
        };
        run("monday", job);

        assertThatThrownBy(() -> run("monday", job)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "their input");

        assertThat(total()).isEqualTo(100);
    }

    @Test
    @KnownBug(value = "retry-loses-rows-by-a-command", symptom = "another writer")
    void aRetryMayTruncateWhatItHasWrittenBeforeItSetItsId() {
        String[] job = {CREATE, "INSERT INTO $t VALUES (1, 7)", "SET spark.evenjoin.runId=monday", "TRUNCATE TABLE $t"};
        run("", job);

        assertThat(catchThrowable(() -> run("", job))).isNull();
    }

    @Test
    void aWriteWithoutTheIdHidesNoLaterLoad() {
        run("", CREATE);
        run("monday", "TRUNCATE TABLE $t", "RESET spark.evenjoin.runId", "INSERT INTO $t" + WITHOUT_JOIN);
        run("", "INSERT INTO $t VALUES (1, 7)");

        assertAsks("TRUNCATE TABLE $t");
    }

    /** The second may be the session's retry of the first. */
    @ParameterizedTest
    @CsvSource({"OVERWRITE, 200", "INTO, 300"})
    void everyTryStopsAtTheRepeatOfAWriteThatReadsItsTarget(String mode, long total) {
        run("", BY_DAY, "INSERT INTO $t PARTITION (day = 1)" + ROWS);
        String change = copy("$t", "v + 1, day", "$t").replace("OVERWRITE", mode);
        String[] job = {DYNAMIC, change, "SET spark.evenjoin.ambiguousRerun=keep", change};

        for (int i = 0; i < 2; i++) {
            assertThatThrownBy(() -> run("monday", job)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "id of its own");
            assertThat(total()).isEqualTo(total);
        }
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

    private static String copy(String from, String value, String to) {
        return "INSERT OVERWRITE %s SELECT s.k, %s FROM %s s JOIN r ON s.k = b".formatted(to, value, from);
    }

    private void createWithSparksCommit() {
        session("")
                .sql(WITHOUT_JOIN)
                .limit(0)
                .write()
                .options(TestSessions.SPARKS_COMMIT)
                .saveAsTable(table);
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
