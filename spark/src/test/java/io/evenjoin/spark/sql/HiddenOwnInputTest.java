package io.evenjoin.spark.sql;

import static io.evenjoin.spark.sql.TestSessions.sorted;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.api.java.function.FlatMapGroupsFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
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
import org.junit.jupiter.params.provider.ValueSource;

/** An overwrite that adds 1 to each of 40 rows is interrupted after two of its three partitions. Its plan has no scan of their folder. */
class HiddenOwnInputTest {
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
    void fill() {
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        rows().write().mode("append").partitionBy("day", "hour").parquet(folder.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"cache", "checkpoint", "collect"})
    void itsRerunAsksAndThenCompletesIt(String way) throws IOException {
        interrupt(read(way));
        // A cache or a checkpoint is filled by a query of its own, which is no rerun.
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);

        assertThatThrownBy(() -> addOne(read(way))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "complete");
        addOne(read(way));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void aRerunThatReadsThroughALinkCompletesIt(@TempDir Path links) throws IOException {
        String link = Files.createSymbolicLink(links.resolve("current"), folder).toString();
        interrupt(spark.read().parquet(link));
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);

        addOne(spark.read().parquet(link));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void soDoesOneThatReadsThroughAMountTable() throws IOException {
        spark.conf()
                .set(
                        "fs.viewfs.mounttable.own.link./data",
                        folder.getParent().toUri().toString());
        String alias = "viewfs://own/data/" + folder.getFileName();
        interrupt(spark.read().parquet(alias));
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);

        addOne(spark.read().parquet(alias));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    /** Spark lists a catalog's partitions ahead of the scan only if a filter prunes them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatReadsThePartitionsOfAnotherTable(boolean linked, @TempDir Path other) throws IOException {
        String table = "other_" + linked;
        spark.sql(
                "CREATE TABLE %s (k LONG, v LONG, day INT, hour INT) USING parquet PARTITIONED BY (day, hour) LOCATION '%s'"
                        .formatted(table, other));
        for (int day = 0; day < 2; day++) {
            Path target = folder.resolve("day=" + day);
            Path location = linked ? Files.createSymbolicLink(other.resolve("day=" + day), target) : target;
            spark.sql("ALTER TABLE %s ADD PARTITION (day = %d, hour = 0) LOCATION '%s/hour=0'"
                    .formatted(table, day, location));
        }
        interrupt(spark.table(table));
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);
        spark.catalog().refreshTable(table);

        addOne(spark.table(table));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    /** The scan of the first run has no paths. */
    @Test
    void andOneThatReadsPartitionsWhichTheFirstRunDidNotFind() throws IOException {
        spark.sql(
                "CREATE TABLE own (k LONG, v LONG, day INT, hour INT) USING parquet PARTITIONED BY (day, hour) LOCATION '%s'"
                        .formatted(folder));
        String query = """
                SELECT id AS k, coalesce(v, 0) AS v, int(id % 2) AS day, 0 AS hour
                FROM range(0, 40, 1, 1) LEFT JOIN (SELECT * FROM own WHERE hour = 0) ON id = k""";
        interrupt(spark.sql(query));
        spark.catalog().recoverPartitions("own");

        addOne(spark.sql(query));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    /** Nothing in the plan shows where a constant came from. */
    @Test
    void aRerunThatMayReadIncompleteRowsAsksWhateverItsInput() throws IOException {
        interrupt(rowsWithTheGreatestValue());
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);

        assertThatThrownBy(() -> addOne(rowsWithTheGreatestValue())).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.MODE.key(), "never");
        assertThatThrownBy(() -> addOne(rowsWithTheGreatestValue())).hasStackTraceContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.MODE.key(), "always");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        addOne(rows());

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void soDoesOneWhosePlanDependsOnThoseRows() throws IOException {
        interrupt(spark.read().parquet(folder.toString()));
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);

        assertThatThrownBy(() -> addOne(spark.read().parquet(folder.toString()).where("v IN (0, 1)")))
                .hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    /** To complete the first run would leave the rows that were appended since. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRerunWithRowsThatItsProgramMadeAsksEvenIfTheyAreTheSame(boolean inAFunction) throws IOException {
        MapPartitionsFunction<Row, Row> same = each -> each;
        Dataset<Row> input = inAFunction
                ? rows().mapPartitions(same, Encoders.row(rows().schema()))
                : spark.createDataFrame(rows().collectAsList(), rows().schema());
        interrupt(input);
        appendToAReplacedPartition();

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        addOne(input);

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void soDoesOneWithAFunctionOverGroups() throws IOException {
        MapFunction<Row, Long> key = row -> row.getLong(0);
        FlatMapGroupsFunction<Long, Row, Row> same = (ignored, group) -> group;
        Dataset<Row> input = rows().groupByKey(key, Encoders.LONG()).flatMapGroups(same, Encoders.row(rows().schema()));
        interrupt(input);

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void aRerunThatReadsAnotherPartitionAsksAndCanReplaceTheRowsThatWereAppendedSince() throws IOException {
        String other = folder.resolve("day=9/hour=0").toString();
        rows().selectExpr("k", "9L AS v").write().parquet(other);
        Dataset<Row> input = spark.read().parquet(other).selectExpr("k", "0L AS v", "int(k % 2) AS day", "0 AS hour");
        interrupt(input);
        appendToAReplacedPartition();

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        addOne(input);

        assertThat(counts()).isEqualTo("[[1,40], [9,40]]");
    }

    @Test
    void aRerunThatReadsAPartitionWithLaterRowsAsksAndCanKeepThem() throws IOException {
        interrupt(spark.read().parquet(folder.toString()));
        appendToAReplacedPartition();

        assertThatThrownBy(() -> addOne(spark.read().parquet(folder.toString())))
                .hasMessageContainingAll("[AMBIGUOUS_RERUN]", "day=0/hour=0/part-");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "complete");
        addOne(spark.read().parquet(folder.toString()));

        assertThat(counts()).isEqualTo("[[0,20], [1,40]]");
    }

    /** Only its paths count as proof that a query does not read a partition. */
    @Test
    void aRerunThatFiltersThatPartitionOutAsksAndCanReplaceThem() throws IOException {
        rows().selectExpr("k", "9L AS v")
                .write()
                .parquet(folder.resolve("day=9/hour=0").toString());
        String query = "SELECT k, 0L AS v, int(k %% 2) AS day, 0 AS hour FROM parquet.`%s` t WHERE t.day = 9"
                .formatted(folder);
        interrupt(spark.sql(query));
        appendToAReplacedPartition();

        assertThatThrownBy(() -> addOne(spark.sql(query)))
                .hasMessageContainingAll("[AMBIGUOUS_RERUN]", "day=0/hour=0/part-");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        addOne(spark.sql(query));

        assertThat(counts()).isEqualTo("[[1,40], [9,40]]");
    }

    @Test
    void aRerunAlsoAsksIfOnlyTheFirstRunFoundAFileThere(@TempDir Path other) throws IOException {
        rows().select("k", "v").write().mode("append").parquet(other.toString());
        try (DirectoryStream<Path> files = Files.newDirectoryStream(other, "part-*")) {
            Path file = Files.copy(files.iterator().next(), folder.resolve("day=0/hour=0/in.parquet"));
            Files.copy(
                    file,
                    Files.createDirectories(folder.resolve("day=9/hour=0")).resolve("in.parquet"));
        }
        String query =
                "SELECT k, v, int(k %% 2) AS day, 0 AS hour FROM parquet.`%s/day=*/hour=0/in.*`".formatted(folder);
        interrupt(spark.sql(query));
        appendToAReplacedPartition();

        assertThatThrownBy(() -> addOne(spark.sql(query)))
                .hasMessageContainingAll("[AMBIGUOUS_RERUN]", "day=0/hour=0/part-");
    }

    @Test
    void aRerunWithAnotherPlanAsksAndThenCompletesIt() throws IOException {
        interrupt(spark.read().parquet(folder.toString()));
        Runnable rerun = () -> addOne(spark.read().parquet(folder.toString()).where("k >= 0"));

        assertThatThrownBy(rerun::run).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "complete");
        rerun.run();

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void aFileThatReadersSkipHasNoLaterRows() throws IOException {
        interrupt(spark.read().parquet(folder.toString()));
        Files.createFile(folder.resolve("day=0/hour=0/_SUCCESS"));

        addOne(spark.read().parquet(folder.toString()));

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void soDoesOneWhoseConstantAnotherReaderHasTakenFromThePart() throws IOException {
        interrupt(rowsWithTheGreatestValue());
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);
        Dataset<Row> input = rowsWithTheGreatestValue();
        spark.conf().unset(Setting.READ_INCOMPLETE.key());

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    /** It reads the folder where evenjoin does not see it, and its value changes the plan. */
    @Test
    void soDoesOneWhosePlanThatConstantChanges() throws IOException {
        interrupt(rowsWithTheGreatestValue());
        spark.conf().set(Setting.READ_INCOMPLETE.key(), true);
        Dataset<Row> input = rowsWithTheGreatestValue().distinct();
        spark.conf().unset(Setting.READ_INCOMPLETE.key());

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
    }

    @Test
    void anOverwriteWithOtherValuesAsksAndCanRunAgain() throws IOException {
        String query =
                "SELECT id AS k, v, int(id %% 2) AS day, 0 AS hour FROM range(0, 40, 1, 1), VALUES (%dL) AS t(v)";
        interrupt(spark.sql(query.formatted(0)));

        assertThatThrownBy(() -> addOne(spark.sql(query.formatted(5)))).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        addOne(spark.sql(query.formatted(5)));

        assertThat(counts()).isEqualTo("[[6,40]]");
    }

    @Test
    void anOverwriteWithAFunctionAsks() throws IOException {
        spark.udf().register("lookup", (UDF1<Long, Long>) key -> 0L, DataTypes.LongType);
        Dataset<Row> input = rows().selectExpr("k", "lookup(k) AS v", "day", "hour");
        interrupt(input);

        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[AMBIGUOUS_RERUN]");
        spark.conf().set(Setting.AMBIGUOUS_RERUN.key(), "complete");
        addOne(input);

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    @Test
    void anOverwriteFromACacheOfOtherRowsSimplyRunsAgain() throws IOException {
        Dataset<Row> other = rows().cache();
        interrupt(other);

        addOne(other);

        assertThat(counts()).isEqualTo("[[1,40]]");
    }

    private Dataset<Row> rows() {
        return spark.sql("SELECT id AS k, 0L AS v, int(id % 2) AS day, 0 AS hour FROM range(0, 40, 1, 1)");
    }

    private void appendToAReplacedPartition() {
        rows().where("day = 0")
                .write()
                .mode("append")
                .partitionBy("day", "hour")
                .parquet(folder.toString());
    }

    private Dataset<Row> rowsWithTheGreatestValue() {
        Row greatest =
                spark.read().parquet(folder.toString()).selectExpr("max(v)").first();
        return rows().withColumn("v", lit(greatest.getLong(0)));
    }

    private Dataset<Row> read(String way) {
        spark.catalog().clearCache();
        Dataset<Row> table = spark.read().parquet(folder.toString());
        return switch (way) {
            case "cache" -> table.cache();
            case "checkpoint" -> table.localCheckpoint();
            default -> spark.createDataFrame(table.collectAsList(), table.schema());
        };
    }

    /** The third partition cannot move in, because a file has the name of its parent. */
    private void interrupt(Dataset<Row> input) throws IOException {
        Path obstacle = Files.createFile(folder.resolve("day=2"));
        assertThatThrownBy(() -> addOne(input)).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
    }

    private void addOne(Dataset<Row> input) {
        input.join(spark.sql("SELECT id AS k, 1L AS w FROM range(40)"), "k")
                .selectExpr("k", "v + w AS v", "IF(k = 0, 2, day) AS day", "hour")
                .write()
                .mode("overwrite")
                .partitionBy("day", "hour")
                .parquet(folder.toString());
    }

    private String counts() {
        spark.catalog().clearCache();
        return sorted(sessions.newSession()
                        .read()
                        .parquet(folder.toString())
                        .groupBy("v")
                        .count())
                .toString();
    }
}
