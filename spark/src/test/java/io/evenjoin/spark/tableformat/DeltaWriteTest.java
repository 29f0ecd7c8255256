package io.evenjoin.spark.tableformat;

import static io.evenjoin.spark.tableformat.Lake.JOIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.delta.tables.DeltaTable;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.settings.Setting;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.delta.ConcurrentAppendException;
import org.apache.spark.sql.delta.MetadataChangedException;
import org.apache.spark.sql.delta.schema.InvariantViolationException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class DeltaWriteTest extends WriteContract {
    @Override
    Format format() {
        return Format.DELTA;
    }

    @Test
    void savesToAPathWithDeltasOptions() {
        Lake.Table table = lake.table("saved").prepare(BY_DAY).prepare(OLD_ROWS);
        table.write((session, name) -> session.sql(ROWS + " WHERE a < 500")
                .write()
                .format("delta")
                .mode("overwrite")
                .option("replaceWhere", "a >= -1 AND a < 500")
                .save(location(name)));
        table.write((session, name) -> session.sql("SELECT day, a AS more " + JOIN)
                .write()
                .format("delta")
                .mode("append")
                .option("mergeSchema", "true")
                .save(location(name)));

        Row last = lake.stock.sql(table.text("DESCRIBE HISTORY $t LIMIT 1")).first();
        assertThat(last.<String, String>getJavaMap(last.fieldIndex("operationMetrics")))
                .containsEntry(
                        "numOutputRows", String.valueOf(lake.stock.sql(ROWS).count()));
        table.keepForOtherReaders();
    }

    @Test
    void aDynamicOverwriteOfATimestampKeepsNoOldRowsInAnotherZone() {
        SparkSession away = lake.newSession();
        away.conf().set("spark.sql.session.timeZone", "Pacific/Marquesas");
        away.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        Lake.Table table = lake.table("by_hour");
        away.sql(table.text(
                "CREATE TABLE $t $using PARTITIONED BY (hour) AS SELECT -1L a, TIMESTAMP '2027-01-01 10:00:00' hour"));

        Throwable refusal = catchThrowable(
                () -> away.sql(table.text("INSERT OVERWRITE $t SELECT a, TIMESTAMP '2027-01-01 10:00:00' " + JOIN)));

        if (SparkLine.isAtLeast("4.0")) {
            assertThat(away.table(table.name).where("a = -1").count()).isZero();
        } else {
            assertThat(refusal).hasMessageContaining("[UNSUPPORTED_WRITE]");
            assertThat(away.table(table.name).count()).isOne();
        }
    }

    @Test
    void createsATableThoughNoWriteMayFallBack() {
        SparkSession strict = lake.newSession();
        strict.conf().set(Setting.ON_WRITE_FALLBACK.key(), "fail");
        Lake.Table table = lake.table("no_fallback");
        for (String verb : List.of("CREATE", "REPLACE")) {
            table.write((session, name) -> (name.equals(table.name) ? strict : session)
                    .sql(verb + " TABLE " + name + " USING delta AS " + ROWS));
        }
    }

    @Test
    void theFilesAreAsTheOptionsAsk() throws SQLException {
        Lake.Table table = lake.table("options").prepare(CREATE);
        table.write((session, name) -> session.sql(ROWS)
                .write()
                .format("delta")
                .mode("append")
                .option("compression", "snappy")
                .option("maxRecordsPerFile", 5000)
                .save(location(name)));

        String files = "'" + new Path(location(table.name)).toUri().getPath() + "/**/part-*'";
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                ResultSet found = duckDb.createStatement()
                        .executeQuery(
                                "SELECT string_agg(DISTINCT compression), max(row_group_num_rows) FROM parquet_metadata("
                                        + files + ")")) {
            found.next();
            assertThat(found.getString(1)).isEqualTo("SNAPPY");
            assertThat(found.getLong(2)).isLessThanOrEqualTo(5000);
        }
    }

    @Test
    void aFilesStatisticsAreThoseOfDeltasOwnWriter() throws IOException {
        Lake.Table table = lake.table("figures");
        String columns = "a, number, single, score, small, medium, large, words, bytes, born, instant, wall, nested";
        SparkSession oneTask = lake.newSession();
        oneTask.conf().set(Setting.MIN_TASK_ROWS.key(), "1000000");
        String rows = "SELECT %s FROM (%s)".formatted(columns, EVERY_TYPE.replace("l.k = r.k", "l.a = r.b"));
        oneTask.sql(table.text("CREATE TABLE $t $using AS " + rows));
        lake.stock.sql(rows).repartition(1).write().format("delta").saveAsTable(table.twin);

        assertThat(table.filesOfOurJobs()).hasSize(1);
        assertThat(statistics(table.name)).isEqualTo(statistics(table.twin));
    }

    @Test
    void constraintsAndGeneratedColumnsHoldForTheWrittenRowsAlone() {
        Lake.Table table =
                lake.table("checked").prepare(BY_DAY).prepare("ALTER TABLE $t ADD CONSTRAINT small CHECK (a < 990)");

        assertThatThrownBy(() -> lake.ours.sql(table.text("INSERT INTO $t " + ROWS + " WHERE a IS NOT NULL")))
                .isInstanceOf(InvariantViolationException.class)
                .hasMessageContaining("small");
        assertThatThrownBy(() ->
                        lake.ours.sql(table.text("INSERT INTO $t REPLACE WHERE day = 1 " + ROWS + " WHERE a < 990")))
                .hasMessageContaining("DELTA_REPLACE_WHERE_MISMATCH");
        assertThat(table.files()).isEmpty();
        table.write("INSERT INTO $t " + ROWS + " WHERE a + coalesce(b, 0) < 990");
    }

    @Test
    void constraintsHoldForTheRowsOfASort() {
        Lake.Table table =
                lake.table("ordered").prepare(BY_DAY).prepare("ALTER TABLE $t ADD CONSTRAINT small CHECK (a < 990)");
        lake.ours.conf().set(Setting.WHOLE_STATEMENTS.key(), true);
        try {
            assertThatThrownBy(() -> lake.ours.sql(table.text("INSERT INTO $t " + ROWS + " WHERE a >= 0 ORDER BY b")))
                    .isInstanceOf(InvariantViolationException.class)
                    .hasMessageContaining("small");
            assertThat(table.files()).isEmpty();
            table.write("INSERT INTO $t " + ROWS + " WHERE a + coalesce(b, 0) < 990 ORDER BY b");
        } finally {
            lake.ours.conf().unset(Setting.WHOLE_STATEMENTS.key());
        }
    }

    @Test
    void generatedColumnsAreComputed() {
        Lake.Table table = lake.table("generated");
        for (String name : List.of(table.name, table.twin)) {
            DeltaTable.create(lake.stock)
                    .tableName(name)
                    .addColumn("a", "BIGINT")
                    .addColumn("b", "BIGINT")
                    .addColumn(DeltaTable.columnBuilder(lake.stock, "odd")
                            .dataType("BIGINT")
                            .generatedAlwaysAs("a % 2")
                            .build())
                    .partitionedBy("odd")
                    .execute();
        }
        table.write((session, name) -> session.sql("SELECT a, b " + JOIN)
                .write()
                .format("delta")
                .mode("append")
                .saveAsTable(name));
    }

    @Test
    void aVacuumDuringAWriteLeavesItsFolder() throws Exception {
        Lake.Table table = lake.table("vacuumed").prepare(CREATE);
        SparkSession other = lake.newSession();
        other.conf().set("spark.databricks.delta.vacuum.logging.enabled", "false");
        meanwhile(() -> other.sql(table.text("VACUUM $t")));

        // The function is called while the left side is read, when no task has written a file yet.
        table.write((session, name) -> session.sql(
                "INSERT INTO %s SELECT a, text, b, day FROM (SELECT * FROM l WHERE %s) l FULL JOIN r ON l.k = r.k"
                        .formatted(name, session == lake.ours ? "interfere(a) >= 0" : "true")));

        assertThat(Interference.hasHappened()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"name", "id"})
    void mappedColumnsSurviveARename(String mode) {
        Lake.Table table = lake.table("mapped_" + mode);
        table.write("CREATE TABLE $t $using PARTITIONED BY (flag) TBLPROPERTIES (delta.columnMapping.mode = '%s') AS "
                        .formatted(mode)
                + EVERY_TYPE);
        table.prepare("ALTER TABLE $t RENAME COLUMN nested.q.r TO s").prepare("ALTER TABLE $t RENAME COLUMN a TO c");

        table.assertSameAsTwin();
        table.prepare("ALTER TABLE $t RENAME COLUMN number TO a");
        table.assertRead(true, "SELECT a, c, flag, list FROM $t t JOIN r ON t.a = r.k WHERE c > 700");
        table.assertRead(true, "SELECT a, nested FROM $t t JOIN r ON t.a = r.k");
        table.assertReadDirectly(true, "SELECT t.* FROM $t t JOIN r ON t.a = r.k");
        assertThat(lake.stock.table(table.name).where("nested.q.s > 'a'").inputFiles())
                .isEmpty();
    }

    @Test
    void changeFeedsDeletionVectorsAndRowIdsWork() {
        Lake.Table table = lake.table("features")
                .prepare(
                        CREATE
                                + " TBLPROPERTIES (delta.enableChangeDataFeed = true, delta.enableDeletionVectors = true, delta.enableRowTracking = true)");
        table.write("INSERT INTO $t " + ROWS);
        table.assertRead(true, "SELECT text FROM $t t JOIN r ON t.a = r.k");
        table.prepare("DELETE FROM $t WHERE b % 3 = 0");
        table.assertRead(true, "SELECT text FROM $t t JOIN r ON t.a = r.k");

        table.assertSameAsTwin();
        table.assertSameAsTwin("SELECT a, b, _change_type, _commit_version FROM table_changes('$t', 0)");
        table.assertSameAsTwin("SELECT count(DISTINCT _metadata.row_id) FROM $t");
    }

    @Test
    void anOverwriteOfItsOwnInputLosesToAnAppend() throws Exception {
        Lake.Table table =
                lake.table("conflict").prepare(CREATE).prepare("INSERT INTO $t SELECT a, text, k, day FROM l");
        meanwhile(() -> table.prepare(OLD_ROWS));

        assertThatThrownBy(() -> lake.ours.sql(table.text(
                        "INSERT OVERWRITE $t SELECT interfere(a), text, r.b, day FROM $t t LEFT JOIN r ON t.b = r.k")))
                .isInstanceOf(ConcurrentAppendException.class);
        table.assertSameAsTwin();
    }

    @Test
    void anAppendLosesToANewConstraint() throws Exception {
        Lake.Table table = lake.table("altered").prepare(CREATE);
        meanwhile(() -> table.prepare("ALTER TABLE $t ADD CONSTRAINT negative CHECK (a < 0)"));

        assertThatThrownBy(() -> lake.ours.sql(table.text("INSERT INTO $t " + INTERFERED)))
                .isInstanceOf(MetadataChangedException.class);
        assertThat(table.files()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            delta.autoOptimize.optimizeWrite = true                           | it is an optimized write
            delta.randomizeFilePrefixes = true                                | a random prefix
            delta.enableIcebergCompatV2 = true                                | the feature icebergCompatV2
            parquet.bloom.filter.enabled = true                               | its own parquet.bloom.filter.enabled
            """)
    void whatOurFilesWouldLackFallsBack(String property, String reason) {
        lake.table("lacking_" + Math.abs((long) property.hashCode()))
                .prepare(CREATE + " TBLPROPERTIES (" + property + ")")
                .fallsBack("INSERT INTO $t " + ROWS, reason);
    }

    @Test
    void aTableThatIsPartitionedByBytesFallsBack() {
        lake.table("by_bytes")
                .prepare("CREATE TABLE $t (a BIGINT, p BINARY) $using PARTITIONED BY (p)")
                .fallsBack(
                        "INSERT INTO $t SELECT a, binary(string(day)) " + JOIN + " WHERE a < 50",
                        "partitioned by bytes");
    }

    private String location(String table) {
        return lake.stock.sql("DESCRIBE DETAIL " + table).first().getAs("location");
    }

    private JsonNode statistics(String table) throws IOException {
        return new ObjectMapper()
                .readTree(lake.stock
                        .read()
                        .json(location(table) + "/_delta_log/*.json")
                        .where("add IS NOT NULL")
                        .select("add.stats")
                        .first()
                        .getString(0));
    }
}
