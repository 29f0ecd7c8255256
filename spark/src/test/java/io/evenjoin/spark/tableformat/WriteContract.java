package io.evenjoin.spark.tableformat;

import static io.evenjoin.spark.tableformat.Lake.JOIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The writes that both formats have, on a local disk. The tables stay in target/tables, for other readers. */
abstract class WriteContract extends CommitContract {
    static final String EVERY_TYPE = """
            SELECT a, b, a % 2 = 0 AS flag, int(a - 500) AS number, float(a) AS single, double(b) / 4 AS score,
              IF(a = 20, double('NaN'), a) AS odd, cast(a - 500 AS decimal(5, 1)) AS small, cast(b - 500 AS decimal(15, 2)) AS medium,
              cast(a - 500 AS decimal(30, 2)) AS large, repeat(concat('é', text), 30) AS words, binary(text) AS bytes,
              date_add(DATE'1969-01-01', int(a)) AS born, timestamp_micros(a * 1000001) AS instant,
              cast(timestamp_micros(b * 1000001) AS timestamp_ntz) AS wall, IF(a = 5, NULL, array(a, NULL)) AS list, map('k', array(named_struct('n', b))) AS pairs,
              IF(a % 7 = 0, NULL, named_struct('p', a, 'q', named_struct('r', text))) AS nested
            """ + JOIN;

    private static final int HALTED = 137;

    private String warehouse;

    @BeforeAll
    void start() throws IOException {
        File folder = new File(
                        SparkLine.BUILD_FOLDER + "/tables", format().name().toLowerCase(Locale.ROOT))
                .getAbsoluteFile();
        FileUtils.deleteDirectory(folder);
        warehouse = folder.toString();
        lake = new Lake(format(), warehouse, Map.of());
    }

    @Test
    void aRetryOnANewerVersionIsSkipped(@TempDir File folder) {
        SparkSession retried = lake.newSession();
        retried.conf().set(Setting.RUN_ID.key(), "monday");
        Lake.Table table = lake.table("under_run_id");
        lake.stock.sql(table.text("CREATE TABLE $t $using AS SELECT 1 AS a"));
        File out = new File(folder, "out");
        SparkSession first = lake.newSession();
        first.conf().set(Setting.RUN_ID.key(), "monday");
        first.table(table.name).write().mode("append").parquet(out.getPath());
        lake.stock.sql(table.text("INSERT INTO $t VALUES (2)"));
        retried.catalog().refreshTable(table.name);

        retried.table(table.name).write().mode("append").parquet(out.getPath());
        assertThat(retried.read().parquet(out.getPath()).count()).isOne();
    }

    @Test
    void aRunIdRefusesWhatARetryWouldApplyAgain() {
        SparkSession retried = lake.newSession();
        retried.conf().set(Setting.RUN_ID.key(), "monday");
        Lake.Table table = lake.table("with_run_id");
        lake.stock.sql(table.text("CREATE TABLE $t $using AS SELECT 5L AS a"));

        for (String statement : List.of(
                "INSERT INTO $t SELECT a " + JOIN,
                "INSERT OVERWRITE $t SELECT 6",
                "CREATE TABLE $t_new $using AS SELECT 6 AS a",
                "REPLACE TABLE $t $using AS SELECT 6 AS a",
                "REPLACE TABLE $t (a LONG) $using",
                "DELETE FROM $t",
                "DELETE FROM $t WHERE a % 2 = 1",
                "DROP TABLE $t",
                "UPDATE $t SET a = a + 1",
                "MERGE INTO $t USING r ON false WHEN NOT MATCHED THEN INSERT (a) VALUES (b)")) {
            assertThatThrownBy(() -> retried.sql(table.text(statement)), "%s", statement)
                    .hasMessageContaining("[UNSUPPORTED_WRITE]");
        }
        assertThatThrownBy(() -> retried.sql("SELECT a FROM l")
                        .write()
                        .format(table.text("$using").split(" ", -1)[1])
                        .mode("append")
                        .saveAsTable(table.name))
                .hasMessageContaining("[UNSUPPORTED_WRITE]");

        assertThat(Lake.sorted(retried.table(table.name))).containsExactly("{\"a\":5}");
    }

    @Test
    void aRunIdAllowsOnlyCommandsThatAreKnownToKeepTheRows() {
        SparkSession session = lake.newSession();
        session.conf().set(Setting.RUN_ID.key(), "monday");
        Lake.Table table = lake.table("defined_under_run_id");

        session.sql(table.text("CREATE TABLE IF NOT EXISTS $t (a LONG) $using"));
        session.sql(table.text("ALTER TABLE $t ADD COLUMN b LONG"));
        session.sql(table.text("ALTER TABLE $t SET TBLPROPERTIES ('team' = 'ads')"));
        session.sql(table.text("DESCRIBE TABLE $t"));

        assertThatThrownBy(() -> session.sql(table.text("ALTER TABLE $t DROP COLUMN b")))
                .hasMessageContaining("[UNSUPPORTED_WRITE]");
    }

    @Test
    void aRunIdRefusesAnAppendToAMissingTable() {
        SparkSession session = lake.newSession();
        session.conf().set(Setting.RUN_ID.key(), "monday");

        assertThatThrownBy(() -> session.range(3)
                        .write()
                        .format(format().name().toLowerCase(Locale.ROOT))
                        .mode("append")
                        .saveAsTable(lake.table("made_by_an_append").name))
                .hasMessageContaining("[UNSUPPORTED_WRITE]");
    }

    @Test
    void thePlanShowsThatTheWriteIsOurs() {
        assertThat(lake.table("explained").prepare(CREATE).explain("INSERT INTO $t " + ROWS))
                .containsIgnoringCase("EvenJoin" + format())
                .doesNotContain("write falls back");
    }

    @Test
    void replacesATableAndOverwritesOneThatItReads() {
        Lake.Table table = lake.table("replaced").prepare(CREATE).prepare(OLD_ROWS);
        table.write("REPLACE TABLE $t $using AS SELECT a, l.k, b " + JOIN);
        table.write("INSERT OVERWRITE $t SELECT t.a, t.k, r.b FROM $t t LEFT JOIN r ON t.a = r.b");
    }

    @Test
    void writesTheRowsOfOperatorsAfterTheJoin() {
        Lake.Table table = lake.table("grouped").prepare(BY_DAY).prepare(OLD_ROWS);
        lake.ours.conf().set(Setting.WHOLE_STATEMENTS.key(), true);
        try {
            table.write("INSERT OVERWRITE $t SELECT a, max(text), count(DISTINCT b), day " + JOIN + " GROUP BY a, day");
            table.write("REPLACE TABLE $t $using AS SELECT a, rank() OVER (PARTITION BY a ORDER BY b) n " + JOIN);
        } finally {
            lake.ours.conf().unset(Setting.WHOLE_STATEMENTS.key());
        }
    }

    @Test
    void dataFramesOverwriteByPartitionAndByFilter() {
        Lake.Table table = lake.table("frames").prepare(BY_DAY).prepare(OLD_ROWS);
        table.write((session, name) ->
                Failable.run(() -> session.sql(ROWS).writeTo(name).overwritePartitions()));
        table.write((session, name) -> Failable.run(() ->
                session.sql("SELECT a, text, b, 7 AS day " + JOIN).writeTo(name).overwrite(expr("day > 1"))));
        table.write((session, name) -> session.sql(ROWS)
                .write()
                .format(format().name().toLowerCase(Locale.ROOT))
                .mode("append")
                .saveAsTable(name));
        table.keepForOtherReaders();
    }

    @Test
    void anEmptyResultEmptiesTheTable() throws IOException {
        Lake.Table table = lake.table("emptied").prepare(CREATE).prepare(OLD_ROWS);

        lake.ours.sql(table.text("INSERT OVERWRITE $t SELECT a, text, b, day FROM l JOIN r ON l.a = r.b + 5000"));

        assertThat(table.files()).isEmpty();
        assertThat(table.filesOfOurJobs()).isEmpty();
    }

    @Test
    void statisticsLetReadersSkipFilesButNeverWrongly() {
        Lake.Table table = lake.table("types");
        table.write("CREATE TABLE $t $using AS " + EVERY_TYPE);
        table.keepForOtherReaders();

        Dataset<Row> rows = lake.stock.sql(EVERY_TYPE).localCheckpoint();

        // A format may answer these from its statistics alone.
        for (String columns :
                List.of("number single score born", "odd", "small medium large instant wall", "words nested.p")) {
            table.assertSameAsTwin("SELECT " + columns.replaceAll("\\S+", "min($0), max($0),") + " count(*) FROM $t");
        }
        for (String filter : List.of(
                "small = -500",
                "large = 499",
                "medium = 499",
                "odd > 999",
                "odd = 21",
                "words = repeat('é999', 30)",
                "words = repeat('é0', 30)",
                "instant = timestamp_micros(999000999)",
                "nested.q.r = '999'",
                "list IS NULL",
                "pairs IS NOT NULL",
                "nested.p IS NULL")) {
            // Not the twin's count: Iceberg's own bounds leave NaN out, which Spark takes for the greatest number.
            assertThat(lake.stock.table(table.name).where(filter).count())
                    .as(filter)
                    .isPositive()
                    .isEqualTo(rows.where(filter).count());
        }
        for (String filter : List.of(
                "number > 499",
                "small < -500",
                "large > 499",
                "words > 'ê'",
                "born < DATE'1969-01-01'",
                "nested.p < 0")) {
            assertThat(lake.stock.table(table.name).where(filter).rdd().getNumPartitions())
                    .as(filter)
                    .isZero();
        }
    }

    /** The format's own writer makes one file of each two rows. */
    @Test
    void aFilterUnderAJoinLosesNoNaNAndNoZero() {
        Lake.Table table = lake.table("uncovered");
        lake.stock.sql(table.text("""
                CREATE TABLE $t $using AS SELECT id AS a, double(array('4', 'NaN', '-0.0', '-0.0', '0.0', '0.0')[id]) AS x
                FROM range(0, 6, 1, 3)"""));

        Map.of("x > 5", 1, "x = 0", 4, "x >= 0", 6, "x = (SELECT max(x) FROM $t)", 1)
                .forEach((filter, rows) -> assertThat(lake.ours
                                .sql(table.text(
                                        "SELECT /*+ EVENJOIN(r) */ a FROM $t t JOIN r ON a = b WHERE " + filter))
                                .collectAsList())
                        .as(filter)
                        .hasSize(rows));
    }

    @Test
    void partitionsOfEveryTypeKeepTheirValues() {
        Lake.Table table = lake.table("partitions");
        table.write("""
                CREATE TABLE $t $using PARTITIONED BY (word, born, instant, price, flag) AS SELECT a, b,
                  element_at(array('', 'a/b=c %', 'é'), day + 1) AS word, date_add(DATE'1969-12-31', day) AS born,
                  timestamp_micros(day * 1000001 - 1) AS instant, cast(day - 1.5 AS decimal(4, 2)) AS price, b % 2 = 0 AS flag
                """ + JOIN);
        table.keepForOtherReaders();

        for (String filter : List.of(
                "word = ''",
                "word IS NULL",
                "word = 'a/b=c %'",
                "instant = timestamp_micros(-1)",
                "price = -0.5 AND flag")) {
            table.assertSameAsTwin("SELECT count(*), sum(a) FROM $t WHERE " + filter);
        }
    }

    @Test
    void constantPartitionsKeepTheirValues() {
        Lake.Table table = lake.table("constant")
                .prepare(
                        "CREATE TABLE $t (a BIGINT, born DATE, instant TIMESTAMP, word STRING) $using PARTITIONED BY (born, instant, word)");
        table.write("INSERT INTO $t SELECT a, DATE'1969-12-31', timestamp_micros(-1), NULL " + JOIN);
        table.write(
                "INSERT OVERWRITE $t PARTITION (born = '2027-01-05', instant = '2027-01-05 01:02:03', word = 'a/b') SELECT b "
                        + JOIN);
        table.keepForOtherReaders();

        table.assertSameAsTwin(
                "SELECT count(*) FROM $t WHERE born < DATE'1970-01-01' AND instant = timestamp_micros(-1) AND word IS NULL");
    }

    @Test
    void notNullHoldsForTheWrittenRowsAlone() {
        Lake.Table table =
                lake.table("required").prepare("CREATE TABLE $t (k BIGINT NOT NULL, b BIGINT NOT NULL) $using");

        assertThatThrownBy(() -> lake.ours.sql(table.text("INSERT INTO $t SELECT coalesce(l.k, 0), b " + JOIN)))
                .hasStackTraceContaining(
                        SparkLine.isAtLeast("4.0") || format() == Format.DELTA ? "NOT_NULL" : "non-nullable field");
        assertThat(table.files()).isEmpty();
        table.write("INSERT INTO $t SELECT l.k, b FROM l JOIN r ON l.k = r.k");
        table.keepForOtherReaders();
    }

    /** Only deleted rows have a text that is no number, and one partition has no deletes. */
    @Test
    void ourReaderLeavesOutDeletedRowsBeforeAnythingSeesThem() {
        Lake.Table table = lake.table("marked")
                .prepare(
                        "CREATE TABLE $t $using PARTITIONED BY (day) TBLPROPERTIES (" + format().deletionVectors()
                                + ") AS SELECT a, k, IF(a % 5 = 0 AND day > 0, 'gone', text) AS text, array(a) AS list, day FROM l")
                .prepare("DELETE FROM $t WHERE text = 'gone'")
                .prepare("DELETE FROM $t WHERE a % 7 = 0 AND day = 1");

        table.assertReadDirectly(true, "SELECT t.*, b FROM $t t FULL JOIN r ON t.k = r.k");
        table.assertReadDirectly(
                true, "SELECT a, int(text) AS n FROM $t t JOIN r ON int(text) = r.k WHERE day < 2 AND a > 200");
        table.assertReadDirectly(true, "SELECT count(*) AS n FROM $t t JOIN r ON t.day = r.b");
    }

    @Test
    void ourReaderFindsFieldsThatWereRenamedDroppedAndAddedAgain() {
        String properties =
                format().deletionVectors() + (format() == Format.DELTA ? ", delta.columnMapping.mode = 'id'" : "");
        Lake.Table table = lake.table("renamed")
                .prepare("CREATE TABLE $t $using TBLPROPERTIES (" + properties + ") AS SELECT a, a + 5000 AS c, text,"
                        + " named_struct('p', a, 'q', -a) AS nested, array(named_struct('n', a)) AS list FROM l");
        for (String change : List.of(
                "RENAME COLUMN a TO old",
                "RENAME COLUMN c TO a",
                "RENAME COLUMN old TO c",
                "DROP COLUMN text",
                "ADD COLUMN text STRING",
                "RENAME COLUMN nested.p TO s",
                "RENAME COLUMN nested.q TO p",
                "RENAME COLUMN list.element.n TO m")) {
            lake.stock.sql(table.text("ALTER TABLE $t " + change));
        }
        lake.stock.sql(
                table.text(
                        "INSERT INTO $t SELECT a, a + 7000, named_struct('s', 1, 'p', a), array(named_struct('m', k)), 'new' FROM l"));
        lake.stock.sql(table.text("DELETE FROM $t WHERE c % 4 = 0"));

        table.assertReadDirectly(true, "SELECT t.* FROM $t t JOIN r ON t.c = r.k WHERE t.a > 5200");
        table.assertReadDirectly(
                true, "SELECT c, nested.p FROM $t t JOIN r ON t.c = r.k WHERE text IS NULL AND nested.p < -300");
    }

    @Test
    void anInputIsReadAsPlainParquetAtItsSnapshot() {
        Lake.Table table = lake.table("input")
                .prepare("CREATE TABLE $t $using PARTITIONED BY (flag) AS " + EVERY_TYPE + " WHERE b < 300");
        table.prepare("DELETE FROM $t WHERE a % 5 = 0");

        table.assertRead(true, "SELECT * FROM $t t FULL JOIN r ON t.a = r.k");
        table.assertRead(true, "SELECT words, nested.q, r.b FROM $t t JOIN r ON t.a = r.k WHERE flag AND small > -300");
        table.assertRead(
                false,
                "SELECT a, t.%s FROM $t t JOIN r ON t.a = r.k"
                        .formatted(format() == Format.DELTA ? "_metadata.file_name" : "_file"));
    }

    @Test
    void anInputFileThatChangesFailsTheWrite(@TempDir Path folder) throws Exception {
        Lake.Table table = lake.table("changed").prepare(CREATE);
        String input = folder.resolve("input").toString();
        lake.stock.table("l").write().parquet(input);
        meanwhile(() -> {
            lake.stock.table("l").write().mode("overwrite").parquet(input);
            return null;
        });
        lake.ours.read().parquet(input).createOrReplaceTempView("changing");

        assertThatThrownBy(() ->
                        lake.ours.sql(table.text("INSERT INTO $t " + INTERFERED.replace("FROM l", "FROM changing l"))))
                .isInstanceOfSatisfying(
                        EvenJoinException.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INPUT_CHANGED));
        assertThat(table.files()).isEmpty();
    }

    @Test
    void anInputFileThatIsTouchedStartsOnlyTheWritingOfFilesOver(@TempDir Path folder) throws Exception {
        Lake.Table table = lake.table("touched").prepare(CREATE);
        File input = folder.resolve("input").toFile();
        lake.stock.table("l").write().parquet(input.toString());
        meanwhile(() -> input.listFiles((parent, name) -> name.startsWith("part-"))[0].setLastModified(1));
        lake.ours.read().parquet(input.toString()).createOrReplaceTempView("touched_input");

        lake.ours.sql(table.text("INSERT INTO $t " + INTERFERED.replace("FROM l", "FROM touched_input l")));

        lake.stock.sql("INSERT INTO " + table.twin + " " + ROWS);
        table.assertSameAsTwin();
    }

    @Test
    void aLookupAndAShuffledSideStayOursUnderAdaptiveExecution() {
        lake.table("adaptive").prepare(CREATE).write("""
                INSERT INTO $t SELECT /*+ BROADCAST(names) */ a, name, b, day
                FROM l FULL JOIN (SELECT k, b, count(*) FROM r GROUP BY k, b) r ON l.k = r.k
                LEFT JOIN (SELECT id, concat('day ', id) AS name FROM range(2)) names ON day = names.id
                """);
    }

    @Test
    void aLookupThatMultipliesRowsStaysOursAsAJoin() {
        lake.table("multiplied").prepare(CREATE).write("""
                INSERT INTO $t SELECT /*+ BROADCAST(names) */ a, name, b, day
                FROM l FULL JOIN (SELECT k, b, count(*) FROM r GROUP BY k, b) r ON l.k = r.k
                LEFT JOIN (SELECT id % 2 AS id, concat('day ', id) AS name FROM range(3)) names ON day = names.id
                """);
    }

    @Test
    void aWriteThatIsNotOverTheJoinFallsBackWithoutWholeStatements() {
        lake.ours.conf().set(Setting.WHOLE_STATEMENTS.key(), false);
        try {
            lake.table("sorted")
                    .prepare(CREATE)
                    .fallsBack("INSERT INTO $t " + ROWS + " ORDER BY a, b LIMIT 50", "not directly over the join");
        } finally {
            lake.ours.conf().unset(Setting.WHOLE_STATEMENTS.key());
        }
    }

    @Test
    void aKilledDriverCommitsNothingAndARerunIsRight() throws Exception {
        Lake.Table table = lake.table("killed").prepare(BY_DAY).prepare(OLD_ROWS);
        String target = format() == Format.DELTA ? "delta.`%s/killed`".formatted(warehouse) : table.name;
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Dspark.ui.enabled=false",
                "-cp",
                System.getProperty("java.class.path"),
                WriteContract.class.getName()));
        command.addAll(List.of(format().name(), warehouse, "INSERT OVERWRITE " + target + " " + INTERFERED));

        Process driver = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(driver.getInputStream().readAllBytes(), UTF_8);

        assertThat(driver.waitFor()).as(output).isEqualTo(HALTED);
        assertThat(table.filesOfOurJobs()).isNotEmpty();
        table.assertSameAsTwin();
        table.write("INSERT OVERWRITE $t " + ROWS);
    }

    /** A driver that dies in the middle of a statement. The arguments are the format, the warehouse and the statement. */
    public static void main(String[] arguments) {
        try (Lake lake = new Lake(Format.valueOf(arguments[0]), arguments[1], Map.of())) {
            Interference.arm(lake.ours, () -> {
                Runtime.getRuntime().halt(HALTED);
                return null;
            });
            lake.ours.sql(arguments[2]);
        }
    }
}
