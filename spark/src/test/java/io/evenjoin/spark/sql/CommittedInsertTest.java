package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write of a join that evenjoin's writer does not take has evenjoin's commit, and is otherwise as in Spark. */
class CommittedInsertTest {
    private static final String FROM = " FROM l JOIN r ON a = b";
    private static final String JOIN = "SELECT a, text, day" + FROM;
    private static final String FAILING = "SELECT a, IF(a + b = 14, raise_error('a bad value'), text) text, day" + FROM;

    private static final AtomicInteger FIRST_STAGE = new AtomicInteger();
    private static volatile SparkSession running;

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession spark = sessions.newSession();
    private final SparkSession sparkAlone = sessions.newSession();
    private final String table = "t" + UUID.randomUUID().toString().replace("-", "");

    @TempDir
    private Path folder;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void makeTheJoinSmall() {
        spark.conf().set(Setting.MIN_JOIN_BYTES.key(), "1000000000");
        sparkAlone.conf().set(Setting.MODE.key(), "never");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "parquet",
                "parquet OPTIONS (compression 'gzip') PARTITIONED BY (day)",
                "parquet CLUSTERED BY (a) SORTED BY (a) INTO 4 BUCKETS",
                "csv",
                "json PARTITIONED BY (day)",
                "orc"
            })
    void aFailedOverwriteKeepsTheOldRows(String format) {
        spark.sql("CREATE TABLE %s (a BIGINT, text STRING, day BIGINT) USING %s".formatted(table, format));
        spark.sql("INSERT INTO " + table + " VALUES (-1, 'old', 9)");
        assertThatThrownBy(() -> spark.sql("INSERT OVERWRITE " + table + " " + FAILING))
                .hasStackTraceContaining("a bad value");
        spark.catalog().refreshTable(table);
        assertThat(sorted(spark.table(table))).containsExactly("[-1,old,9]");
        spark.sql("INSERT OVERWRITE " + table + " " + JOIN);
        assertThat(sorted(spark.table(table))).isEqualTo(sessions.sparksRows(JOIN));
        assertThat(sorted(spark.table(table).where("a = 7"))).containsExactly("[7,7,1]");
    }

    @ParameterizedTest
    @CsvSource({"overwrite, parquet", "overwrite, csv", "append, parquet"})
    void aLoadGoesOnInAFolderThatAnotherHasCreatedMeanwhile(String mode, String format) {
        String out = folder + "/out";
        String first = folder + "/first";
        spark.sql("SELECT 1L a, 9L day")
                .write()
                .partitionBy("day")
                .format(format)
                .save(first);
        UDF1<Long, Long> overtaken = a -> a == 14 && !new File(first).renameTo(new File(out)) ? -1 : a;
        spark.udf().register("overtaken", overtaken, DataTypes.LongType);

        spark.sql("SELECT overtaken(a + b) a, day" + FROM)
                .write()
                .mode(mode)
                .option("partitionOverwriteMode", "dynamic")
                .partitionBy("day")
                .format(format)
                .save(out);

        assertThat(spark.read().format(format).load(out).count()).isEqualTo(2001);
    }

    @Test
    void aWriteThatWasPlannedAgainAfterItsShuffleStartsOverAfterALoss() {
        FIRST_STAGE.set(-1);
        spark.udf().register("lost", (UDF1<Long, Long>) CommittedInsertTest::lostOnce, DataTypes.LongType);
        spark.conf().set("spark.sql.autoBroadcastJoinThreshold", -1);
        spark.conf().set("spark.sql.adaptive.autoBroadcastJoinThreshold", "1g");

        spark.sql("SELECT lost(a + b) v" + FROM).write().parquet(folder + "/out");

        assertThat(spark.read().parquet(folder + "/out").count()).isEqualTo(2000);
    }

    @Test
    void aNewPlanDoesNotHandTheCommitToSpark() {
        running = spark;
        spark.udf()
                .register("changing", (UDF1<Long, Long>) CommittedInsertTest::askForSparksCommit, DataTypes.LongType);
        spark.range(3).write().parquet(folder + "/out");
        String query = "SELECT IF(a + b = 14, raise_error('a bad value'), a) v FROM l FULL JOIN r ON changing(a) = b";

        assertThatThrownBy(() -> spark.sql(query).write().mode("overwrite").parquet(folder + "/out"))
                .hasStackTraceContaining("a bad value");

        assertThat(spark.read().parquet(folder + "/out").count()).isEqualTo(3);
    }

    private static Long lostOnce(Long value) {
        FIRST_STAGE.compareAndSet(-1, TaskContext.get().stageId());
        if (FIRST_STAGE.get() == TaskContext.get().stageId()) {
            throw new EvenJoinException(ErrorCode.NOT_REPEATABLE, "A side was lost.", "Run it again.");
        }
        return value;
    }

    private static Long askForSparksCommit(Long value) {
        TestSessions.SPARKS_COMMIT.forEach((key, setting) -> running.conf().set(key, setting));
        return value;
    }

    @Test
    void aFailedOverwriteOfMappedRowsKeepsTheOldOnesAndGivesSparksError() {
        List<Class<?>> errors = new ArrayList<>();
        both((session, out) -> {
            session.range(3).write().parquet(out);
            Dataset<Row> rows = session.sql(FAILING);
            Dataset<Row> mapped = rows.map((MapFunction<Row, Row>) row -> row, rows.encoder());
            errors.add(catchThrowable(() -> mapped.write().mode("overwrite").parquet(out))
                    .getClass());
        });
        assertThat(errors.get(0)).isEqualTo(errors.get(1));
        assertThat(spark.read().parquet(folder.resolve("ours").toString()).count())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void otherReadersFindTheFilesThatSparkWouldLeave(boolean isPlanned) throws IOException {
        both((session, out) -> {
            session.conf().set("spark.sql.optimizer.plannedWrite.enabled", isPlanned);
            Dataset<Row> rows = session.sql(JOIN);
            rows.repartition(12, rows.col("a"))
                    .sortWithinPartitions("text")
                    .write()
                    .option("maxRecordsPerFile", 14)
                    .json(out + "/flat");
            rows.repartition(1)
                    .sortWithinPartitions("day", "text")
                    .write()
                    .partitionBy("day")
                    .option("header", true)
                    .csv(out + "/days");
            rows.where("a < 0").write().option("header", true).csv(out + "/empty");
        });
        assertThat(filesIn("ours")).isEqualTo(filesIn("sparks"));
    }

    @Test
    void observationsAndMetricsCountEachRowOnce() throws InterruptedException {
        Observation seen = new Observation();
        spark.sql(JOIN)
                .observe(seen, functions.count("*").as("rows"))
                .write()
                .partitionBy("day")
                .format("csv")
                .saveAsTable(table);
        assertThat(seen.getAsJava()).containsEntry("rows", 2000L);
        SparkPlan write = ((CommandResultExec) spark.sql("INSERT INTO " + table + " " + JOIN)
                        .queryExecution()
                        .executedPlan())
                .commandPhysicalPlan();
        assertThat(write.metrics().apply("numOutputRows").value()).isEqualTo(2000);
        assertThat(write.metrics().apply("numParts").value()).isEqualTo(3);
    }

    @Test
    void eachOfSeveralInsertsHasTheCommit() {
        spark.sql(
                "CREATE TABLE " + table + " USING csv PARTITIONED BY (day) AS SELECT 'old' text, id day FROM range(2)");
        String statement = "FROM (%2$s) INSERT OVERWRITE %1$s PARTITION (day = 0) SELECT text WHERE day = 1"
                + " INSERT OVERWRITE %1$s PARTITION (day = 1) SELECT text WHERE day < 2";
        assertThatThrownBy(() -> spark.sql(statement.formatted(table, FAILING))).hasStackTraceContaining("a bad value");
        spark.catalog().refreshTable(table);
        assertThat(sorted(spark.table(table))).containsExactly("[old,0]", "[old,1]");
        spark.sql(statement.formatted(table, JOIN));
        assertThat(spark.table(table).count()).isEqualTo(3 * 667);
    }

    @Test
    void theRetryOfAnOverwriteWithoutAJoinKeepsWhatItsRunHasAddedSince() {
        String out = folder.resolve("out").toString();
        for (int attempt = 0; attempt < 2; attempt++) {
            SparkSession run = sessions.newSession();
            run.conf().set(Setting.RUN_ID.key(), "monday");
            run.sql("SELECT a, text, day FROM l")
                    .write()
                    .mode("overwrite")
                    .option("partitionOverwriteMode", "dynamic")
                    .partitionBy("day")
                    .parquet(out);
            run.conf().set(Setting.RUN_ID.key(), "monday-2");
            run.sql(JOIN).write().mode("append").partitionBy("day").parquet(out);
        }
        assertThat(spark.read().parquet(out).count()).isEqualTo(4000);
    }

    @Test
    void anOverwriteWithCollectedRowsIsNotAppliedTwice() {
        String out = folder.resolve("out").toString();
        spark.range(1).write().parquet(out);
        spark.conf().set(Setting.RUN_ID.key(), "monday");
        Runnable addOne = () -> spark.createDataFrame(
                        spark.read().parquet(out).collectAsList(),
                        spark.range(1).schema())
                .selectExpr("id + 1 id")
                .write()
                .mode("overwrite")
                .parquet(out);
        addOne.run();
        assertThatThrownBy(addOne::run).hasMessageContaining("UNSUPPORTED_WRITE");
        assertThat(sorted(spark.read().parquet(out))).containsExactly("[1]");
    }

    private void both(BiConsumer<SparkSession, String> write) {
        write.accept(spark, folder.resolve("ours").toString());
        write.accept(sparkAlone, folder.resolve("sparks").toString());
    }

    /** The name, rights and content of each file, in the order of the names. Hadoop's checksums and the job's id are left out. */
    private List<String> filesIn(String name) throws IOException {
        List<String> files = new ArrayList<>();
        try (Stream<Path> all = Files.walk(folder.resolve(name))) {
            for (Path file : all.filter(path -> !path.toString().matches(".*(\\.crc|/\\.evenjoin-manifest)"))
                    .sorted()
                    .toList()) {
                files.add(folder.resolve(name).relativize(file).toString().replaceAll("(part-\\d{5})-.*\\.", "$1.")
                        + PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                        + (Files.isDirectory(file) ? "" : Files.readString(file)));
            }
        }
        return files;
    }
}
