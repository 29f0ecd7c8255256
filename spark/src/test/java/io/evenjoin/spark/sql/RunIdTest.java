package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement takes effect once for each run id, even if its join is too small to be evenjoin's otherwise. */
class RunIdTest {
    private static final String JOIN = "SELECT a, b, now() AS at, day FROM source JOIN r USING (k)";
    private static final AtomicReference<Runnable> MEANWHILE = new AtomicReference<>();

    @AutoClose
    private static TestSessions sessions;

    @TempDir
    private Path folder;

    private Path out;
    private String mode = "auto";
    private long rows;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void writeInput() {
        out = folder.resolve("out");
        addInput();
        rows = session("").sql(JOIN).count();
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "overwrite", "dynamic", "errorifexists"})
    void aRetryAfterTheCommitDoesNothingEvenOnOtherInput(String how) throws IOException {
        SparkSession first = session("monday");
        write("monday", other -> first.sql(JOIN), how);
        List<Path> committed = files();
        addInput();
        first.catalog().refreshTable("source");

        write("monday", JOIN, how);

        assertThat(files()).isEqualTo(committed);
        assertThat(count()).isEqualTo(rows);
        assertThatThrownBy(() -> write("monday", other -> first.sql(JOIN), how))
                .hasMessageContainingAll("[UNSUPPORTED_WRITE]", "This session");
        assertThat(files()).isEqualTo(committed);
    }

    @Test
    void aSessionDoesNotApplyAnOverwriteTwiceWhoseRowsItHasReadElsewhere() {
        write("sunday", "SELECT 5L AS a, 1L AS b, 1 AS day", "overwrite");
        SparkSession spark = session("monday");
        Function<SparkSession, Dataset<Row>> raised = reader -> {
            Dataset<Row> old = reader.read().parquet(out.toString());
            return spark.createDataFrame(old.collectAsList(), old.schema())
                    .join(spark.table("r"), "b")
                    .selectExpr("a + 1 AS a", "b", "day");
        };
        write("", raised, "overwrite");

        assertThatThrownBy(() -> write("", raised, "overwrite")).hasMessageContaining("[UNSUPPORTED_WRITE]");

        assertThat(session("").read().parquet(out.toString()).first().getLong(0))
                .isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "overwrite"})
    void anotherIdIsAnotherLoad(String how) {
        write("monday", JOIN, how);
        addInput();
        write("tuesday", JOIN, how);

        assertThat(count()).isEqualTo((how.equals("append") ? 3 : 2) * rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"auto", "never"})
    void onlyItsOwnIdCompletesAnInterruptedAppend(String joins) throws IOException {
        mode = joins;
        Path obstacle = Files.createFile(Files.createDirectory(out).resolve("day=2"));
        assertThatThrownBy(() -> write("monday", JOIN, "append")).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
        addInput();

        assertThatThrownBy(() -> write("", JOIN, "append")).hasMessageContaining("[AMBIGUOUS_RERUN]");
        write("tuesday", JOIN, "append");
        write("monday", JOIN, "append");
        write("monday", JOIN, "append");

        assertThat(count()).isEqualTo(3 * rows);
    }

    @Test
    void neitherOtherConstantsNorSparksWriterAddRowsUnderAUsedId() {
        write("monday", JOIN + " WHERE a > -1", "append");

        write("monday", JOIN + " WHERE a > -2", "append");
        mode = "never";
        write("monday", JOIN + " WHERE a > -1", "append");

        assertThat(count()).isEqualTo(rows);
    }

    @Test
    void eachInsertOfAStatementIsAWriteOfItsOwn() {
        SparkSession spark = session("monday");
        String one = TestSessions.tableFor(spark, "SELECT 1L AS v");
        String other = TestSessions.tableFor(spark, "SELECT 1L AS v");
        String statement =
                "WITH j AS (SELECT a, b FROM l JOIN r USING (k)) FROM j INSERT INTO %s SELECT a INSERT INTO %s SELECT b + %d";
        spark.sql(statement.formatted(one, other, 1));

        session("monday").sql(statement.formatted(one, other, 2));

        assertThat(List.of(spark.table(one).count(), spark.table(other).count()))
                .containsOnly(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "json"})
    void anAppendWithoutAJoinTakesEffectOnce(String format) {
        SparkSession spark = session("sunday");
        String table = "plain_" + format;
        spark.sql("CREATE TABLE " + table + " USING " + format + " PARTITIONED BY (day) AS SELECT a, 7L AS day FROM l");
        for (String id : List.of("monday", "monday", "tuesday")) {
            session(id).sql("WITH s AS (SELECT a, day FROM l) INSERT INTO " + table + " SELECT * FROM s");
            session(id + "-2").sql("INSERT INTO " + table + " PARTITION (day = 9) VALUES (1)");
        }

        assertThat(session("").table(table).count()).isEqualTo(3 * 2000 + 2);
        assertThatThrownBy(() ->
                        spark.table("l").write().format(format).mode("append").saveAsTable("missing"))
                .hasMessageContaining("must be created first");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"id, id AS ID; [COLUMN_ALREADY_EXISTS]", "1 / (id - 1) AS v; [DIVIDE_BY_ZERO]"})
    void anAppendThatSparkWouldFailWritesNothing(String columns, String error) throws IOException {
        Files.createDirectory(out);
        SparkSession spark = session("monday");
        spark.conf().set("spark.sql.ansi.enabled", true);

        assertThatThrownBy(() -> spark.sql("SELECT " + columns + " FROM range(3)")
                        .write()
                        .mode("append")
                        .parquet(out.toString()))
                .hasMessageContaining(error)
                .hasMessageNotContaining("[BAD_CONDITION]");

        assertThat(out).isDirectoryNotContaining("glob:**.parquet");
    }

    @Test
    void sparksOverwriteOfItsOwnInputIsRefused() {
        write("monday", "SELECT 5L AS a, 1 AS day", "dynamic");
        Function<SparkSession, Dataset<Row>> raised =
                spark -> spark.read().parquet(out.toString()).selectExpr("a + 1 AS a", "day");

        Function<Dataset<Row>, Dataset<Row>> collected =
                rows -> rows.sparkSession().createDataFrame(rows.collectAsList(), rows.schema());
        for (var rows : List.of(raised, raised.andThen(Dataset::localCheckpoint), raised.andThen(collected))) {
            assertThatThrownBy(() -> rows.apply(session("monday"))
                            .write()
                            .mode("overwrite")
                            .options(TestSessions.SPARKS_COMMIT)
                            .option("partitionOverwriteMode", "dynamic")
                            .partitionBy("day")
                            .parquet(out.toString()))
                    .hasMessageContaining("[UNSUPPORTED_WRITE]");
        }
        write("", raised, "dynamic");

        assertThat(session("").read().parquet(out.toString()).first().getLong(0))
                .isEqualTo(6);
    }

    @Test
    void aRefusalNeverFollowsTheDropOfATable() {
        SparkSession spark = session("monday");
        spark.sql("CREATE TABLE replaced USING parquet LOCATION '" + out + "' AS SELECT 5L AS a");
        Runnable replace = () -> spark.table("replaced")
                .localCheckpoint()
                .write()
                .mode("overwrite")
                .options(TestSessions.SPARKS_COMMIT)
                .option("path", out.toString())
                .saveAsTable("replaced");

        assertThatThrownBy(replace::run).hasMessageContaining("[UNSUPPORTED_WRITE]");

        assertThat(spark.table("replaced").count()).isOne();
    }

    @Test
    void anOverwriteOfItsOwnCheckpointedRowsIsNotAppliedTwice() throws IOException {
        write("sunday", JOIN, "overwrite");
        Function<SparkSession, Dataset<Row>> raised = spark -> spark.read()
                .parquet(out.toString())
                .localCheckpoint()
                .join(spark.table("r"), "b")
                .selectExpr("a + 1 AS a", "b", "at", "day");
        write("monday", raised, "overwrite");

        List<Path> committed = files();
        write("monday", raised, "overwrite");

        assertThat(files()).isEqualTo(committed);
    }

    @Test
    void anOverwriteOfItsOwnRowsIsNotAppliedAgainAfterALaterAppend() throws IOException {
        write("sunday", JOIN, "overwrite");
        Function<SparkSession, Dataset<Row>> raised = spark -> spark.read()
                .parquet(out.toString())
                .join(spark.table("r"), "b")
                .selectExpr("a + 1 AS a", "b", "at", "day");
        write("monday", raised, "overwrite");
        write("tuesday", JOIN, "append");
        List<Path> committed = files();

        write("monday", raised, "overwrite");

        assertThat(files()).isEqualTo(committed);
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "dynamic"})
    void aRetryThatHasFirstDroppedItsPartitionIsNotSkipped(String how) throws IOException {
        write("monday", JOIN, how);
        Files.move(out.resolve("day=2"), folder.resolve("dropped"));

        assertThatThrownBy(() -> write("monday", JOIN, how)).hasMessageContainingAll("[AMBIGUOUS_RERUN]", "day=2/");
    }

    @Test
    void aDriverThatWakesAfterItsRetryHasCommittedAddsNothing() {
        String query = "SELECT pausing(a + b) AS c, day FROM source JOIN r USING (k)";
        MEANWHILE.set(() -> write("monday", query, "append"));

        write("monday", query, "append");

        assertThat(MEANWHILE).hasNullValue();
        assertThat(count()).isEqualTo(rows);
    }

    private void addInput() {
        sessions.newSession()
                .table("l")
                .write()
                .mode("append")
                .parquet(folder.resolve("source").toString());
    }

    private void write(String id, String query, String how) {
        write(id, spark -> spark.sql(query), how);
    }

    private void write(String id, Function<SparkSession, Dataset<Row>> query, String how) {
        query.apply(session(id))
                .write()
                .mode(how.replace("dynamic", "overwrite"))
                .option("partitionOverwriteMode", how.equals("dynamic") ? how : "static")
                .partitionBy("day")
                .parquet(out.toString());
    }

    private SparkSession session(String id) {
        SparkSession spark = sessions.newSession();
        spark.conf().set(Setting.MODE.key(), mode);
        Stream.of(Setting.MIN_JOIN_BYTES, Setting.MIN_PAIRS)
                .forEach(least -> spark.conf().set(least.key(), least.defaultValue()));
        spark.conf().set(Setting.RUN_ID.key(), id);
        spark.read().parquet(folder.resolve("source").toString()).createOrReplaceTempView("source");
        spark.udf().register("pausing", (UDF1<Long, Long>) RunIdTest::pausing, DataTypes.LongType);
        return spark;
    }

    private static Long pausing(Long value) {
        Stream.ofNullable(MEANWHILE.getAndSet(null))
                .forEach(retry -> CompletableFuture.runAsync(
                                retry, task -> new Thread(null, task, "retry", 0, false).start())
                        .join());
        return value;
    }

    private long count() {
        return sessions.newSession().read().parquet(out.toString()).count();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(out)) {
            return all.map(out::relativize).sorted().toList();
        }
    }
}
