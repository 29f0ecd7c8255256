package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableRunnable;
import org.apache.hadoop.fs.PathFilter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table t has a row of Spark's in each of two partitions. Our writes have 30 rows in three. */
class ReadWholeCommitsTest {
    private static final String ROWS = " t SELECT a, int(day) FROM l JOIN r ON a = b WHERE a < 30";
    static final AtomicReference<FailableRunnable<IOException>> WHILE_LISTING = new AtomicReference<>(() -> {});

    @AutoClose
    private static TestSessions sessions;

    private final SparkSession writer = sessions.newSession();
    private final SparkSession reader = sessions.newSession();

    @TempDir
    private Path folder;

    /** Spark asks it about the files of one partition before it lists the next. */
    public static final class Meanwhile implements PathFilter {
        @Override
        public boolean accept(org.apache.hadoop.fs.Path path) {
            if (path.getName().startsWith("part-")) {
                Failable.run(WHILE_LISTING.getAndSet(() -> {}));
            }
            return true;
        }
    }

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @BeforeEach
    void createTable() {
        writer.conf().set(Setting.MODE.key(), "always");
        writer.sql("DROP TABLE IF EXISTS t");
        writer.sql("CREATE TABLE t (a BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '" + folder + "'");
        writer.sql("INSERT INTO t VALUES (-1, 0), (-1, 1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet.`DIR`", "t", "t WHERE day < 5"})
    void aListingThatSpansAnAppendIsRepeated(String source) {
        appendAfterTheFirstPartitionIsListed();

        assertThat(count(source)).isEqualTo(32);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SQL", "V1", "V2", "paths", "name"})
    void aGlobThatLacksANewFolderOfAnAppendFailsAndThenFindsIt(String api) {
        reader.conf().set("spark.sql.sources.useV1SourceList", api.equals("V2") ? "" : "parquet");
        LongSupplier count = () -> switch (api) {
            case "SQL" -> count("parquet.`DIR/day=*` AS g");
            case "paths" -> read("day=0", "day=[1-9]").count();
            case "name" -> reader.table("parquet.`" + folder + "/day=*`").count();
            default -> read("day=*").count();
        };
        appendAfterTheFirstPartitionIsListed();

        assertThatThrownBy(count::getAsLong).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThat(count.getAsLong()).isEqualTo(32);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day={0,1}", "day=0 day=1"})
    void aReaderMayChooseSomeFoldersOfAnAppend(String paths) {
        appendAfterTheFirstPartitionIsListed();

        assertThat(read(paths.split(" ")).count()).isEqualTo(22);
        assertThat(read(paths.split(" ")).count()).isEqualTo(22);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day=*", "day=0 day=[1-9]"})
    void globsThatMatchedPartOfAnInterruptedAppendStayAnErrorAfterItsRerun(String paths) throws IOException {
        interruptAnAppend();
        Dataset<Row> part = read(paths.split(" "));

        writer.sql("INSERT INTO" + ROWS);

        assertThatThrownBy(part::count).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThatThrownBy(part::count).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThat(read(paths.split(" ")).count()).isEqualTo(32);
    }

    @Test
    void aCachedGlobDoesNotFailALaterAppend() {
        Dataset<Row> cached = read("day=*").cache();
        assertThat(cached.count()).isEqualTo(2);

        writer.sql("INSERT INTO" + ROWS);
        reader.catalog().refreshByPath(folder.toString());

        assertThat(read("day=*").count()).isEqualTo(32);
        cached.unpersist();
    }

    /** The append has files in the two folders that the glob has matched, and in a third. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefreshedGlobDoesNotGivePartOfALaterAppend(boolean isCached) {
        Dataset<Row> rows = isCached ? read("day=*").cache() : read("day=*");
        rows.createOrReplaceTempView("matched");
        assertThat(rows.count()).isEqualTo(2);

        writer.sql("INSERT INTO" + ROWS);
        reader.catalog().refreshTable("matched");

        assertThatThrownBy(rows::count).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThatThrownBy(() -> count("matched WHERE day = 0")).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThat(read("day=*").count()).isEqualTo(32);
        rows.unpersist();
    }

    @Test
    void norDoesACacheThatTheAppendItselfRefreshes() {
        Dataset<Row> cached = read("day=*").cache();
        assertThat(cached.count()).isEqualTo(2);

        writer.sql("INSERT INTO" + ROWS);

        assertThatThrownBy(cached::count).hasStackTraceContaining("[INPUT_CHANGED]");
        cached.unpersist();
    }

    @Test
    void aRefreshedGlobGetsAnAppendThatLiesInItsFolders() {
        Dataset<Row> cached = read("day=*").cache();
        assertThat(cached.count()).isEqualTo(2);

        writer.sql("INSERT INTO" + ROWS + " AND day < 2");
        writer.sql("INSERT INTO" + ROWS + " AND day = 2");

        assertThat(cached.count()).isEqualTo(22);
        cached.unpersist();
    }

    @Test
    void aCachedPartitionIsNotReadBesideNewerOnes() {
        assertThat(count("t WHERE day = 0")).isEqualTo(1);

        writer.sql("INSERT INTO" + ROWS);

        assertThat(count("t")).isEqualTo(32);
    }

    @Test
    void aDataFrameKeepsItsFilesAsInSpark() {
        writer.sql("INSERT INTO" + ROWS + " AND day < 2");
        Dataset<Row> before = reader.read().parquet(folder.toString());

        writer.sql("INSERT INTO" + ROWS);

        assertThat(before.count()).isEqualTo(22);
    }

    @Test
    void aReaderMayFilterTheFilesOfACommit() {
        writer.sql("INSERT INTO" + ROWS);
        String name = folder.resolve("day=2").toFile().list((any, file) -> file.startsWith("part-"))[0];

        assertThat(reader.read()
                        .option("pathGlobFilter", name)
                        .parquet(folder.toString())
                        .count())
                .isBetween(1L, 10L);
    }

    @Test
    void partOfAnInterruptedAppendIsAnErrorUntilItsRerun() throws IOException {
        interruptAnAppend();

        List<String> sources =
                List.of("parquet.`DIR`", "t", "t WHERE day < 5", "l WHERE a < 30 AND a IN (SELECT a FROM t)");
        for (String source : sources) {
            assertThat(catchThrowable(() -> count(source))).as(source).hasStackTraceContaining("[INCOMPLETE_INPUT]");
        }
        reader.conf().set("spark.sql.sources.useV1SourceList", "");
        assertThatThrownBy(() -> reader.read().parquet(folder.toString()).count())
                .hasStackTraceContaining("[INCOMPLETE_INPUT]");
        reader.conf().unset("spark.sql.sources.useV1SourceList");

        writer.sql("INSERT INTO" + ROWS);
        assertThat(sources.stream().map(this::count)).containsExactly(32L, 32L, 32L, 30L);
    }

    @Test
    void aRepairMayReadThePart() throws IOException {
        interruptAnAppend();

        writer.conf().set(Setting.AMBIGUOUS_RERUN.key(), "keep");
        writer.sql("INSERT INTO" + ROWS + " AND a NOT IN (SELECT a FROM t)");

        reader.conf().set(Setting.READ_INCOMPLETE.key(), true);
        assertThat(reader.sql("SELECT DISTINCT a FROM parquet.`" + folder + "`").count())
                .isEqualTo(31);
    }

    @Test
    void aWriteToAnotherFolderIsNoRepair(@TempDir Path elsewhere) throws IOException {
        interruptAnAppend();
        reader.conf()
                .set(
                        "fs.viewfs.mounttable.backup.link./" + folder.getName(0),
                        elsewhere.toUri().toString());

        for (String output : List.of("viewfs://backup" + folder, folder + "/_summary", folder + "/day=9")) {
            for (Dataset<Row> rows : List.of(read(""), reader.table("t"))) {
                assertThat(catchThrowable(() -> rows.select("a").write().parquet(output)))
                        .as(output)
                        .hasStackTraceContaining("[INCOMPLETE_INPUT]");
            }
        }
    }

    @Test
    void aLinkToAPartitionIsCheckedLikeThePartition(@TempDir Path elsewhere) throws IOException {
        interruptAnAppend();
        Path link = Files.createSymbolicLink(elsewhere.resolve("latest"), folder.resolve("day=0"));

        assertThatThrownBy(() -> count("parquet.`" + link + "`")).hasStackTraceContaining("[INCOMPLETE_INPUT]");

        writer.sql("INSERT INTO" + ROWS);
        assertThat(count("parquet.`" + link + "`")).isEqualTo(11);
    }

    @Test
    void aGlobOfFilesDoesNotGivePartOfAnAppend() throws IOException {
        interruptAnAppend();
        Dataset<Row> part = read("day=*/*.parquet");

        assertThatThrownBy(() -> count("parquet.`DIR/day=*/*.parquet`")).hasStackTraceContaining("[INCOMPLETE_INPUT]");

        writer.sql("INSERT INTO" + ROWS);
        assertThatThrownBy(part::count).hasStackTraceContaining("[INPUT_CHANGED]");
        assertThat(count("parquet.`DIR/day=*/*.parquet`")).isEqualTo(32);
    }

    @Test
    void severalGlobsOfFilesDoNotGivePartOfAnAppend() throws IOException {
        interruptAnAppend();

        assertThatThrownBy(() -> read("day=0/*.parquet", "day=[1-9]/*.parquet").count())
                .hasStackTraceContaining("[INCOMPLETE_INPUT]");
    }

    @Test
    void norDoesAGlobOfFilesThatIsNamedByAnExpression() throws IOException {
        interruptAnAppend();

        assertThatThrownBy(() -> count("IDENTIFIER('parquet.`DIR/day=*/*.parquet`')"))
                .hasStackTraceContaining("[INCOMPLETE_INPUT]");
    }

    @Test
    void norDoesOneThatIsNamedAsATable() throws IOException {
        interruptAnAppend();

        assertThatThrownBy(() ->
                        reader.table("parquet.`" + folder + "/day=*/*.parquet`").count())
                .hasStackTraceContaining("[INCOMPLETE_INPUT]");
    }

    private void appendAfterTheFirstPartitionIsListed() {
        reader.conf().set("mapreduce.input.pathFilter.class", Meanwhile.class.getName());
        WHILE_LISTING.set(() -> writer.sql("INSERT INTO" + ROWS));
    }

    /** In Spark 3.5 a V2 source lists with the settings of the active session, so the filter is an option too. */
    private Dataset<Row> read(String... paths) {
        return reader.read()
                .option("mapreduce.input.pathFilter.class", Meanwhile.class.getName())
                .option("basePath", folder.toString())
                .parquet(Stream.of(paths).map(path -> folder + "/" + path).toArray(String[]::new));
    }

    /** The third partition cannot move in, because a file has its name. */
    private void interruptAnAppend() throws IOException {
        Path obstacle = Files.createFile(folder.resolve("day=2"));
        assertThatThrownBy(() -> writer.sql("INSERT INTO" + ROWS)).hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.delete(obstacle);
        // The files move in no fixed order, so those of the first partition may not have had their turn.
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path file : all.filter(path -> path.getParent().endsWith("result/day=0"))
                    .toList()) {
                Files.move(file, folder.resolve("day=0").resolve(file.getFileName()));
            }
        }
    }

    private long count(String source) {
        return reader.sql("SELECT count(*) FROM " + source.replace("DIR", folder.toString()))
                .first()
                .getLong(0);
    }
}
