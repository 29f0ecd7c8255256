package io.evenjoin.spark.tableformat;

import static io.evenjoin.spark.tableformat.Lake.JOIN;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.spark.CommitMetadata;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.SparkCatalog;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg needs an older Spark than the build's, so .ci/spark-line runs its suites. */
class IcebergWriteSuite extends WriteContract {
    @Override
    Format format() {
        return Format.ICEBERG;
    }

    @Test
    void everyTransformGivesIcebergsOwnPartitions() {
        List<String> specs = List.of(
                "bucket(2, a), years(born), truncate(1, words)",
                "days(instant), months(wall), truncate(500, number)",
                "hours(instant), bucket(2, large), truncate(5000, small)",
                "truncate(500, nested.p), bucket(2, bytes)");
        for (String spec : specs) {
            Lake.Table table = lake.table("transformed" + specs.indexOf(spec));
            table.write("CREATE TABLE $t $using PARTITIONED BY (%s) AS %s".formatted(spec, EVERY_TYPE));
            table.assertSameAsTwin("SELECT partition, record_count FROM $t.partitions");
            table.keepForOtherReaders();
        }
    }

    /** Only the catalog knows the mount table. Hadoop's cache would tell the session of it. */
    @Test
    void aCatalogsOwnHadoopSettingsHoldForOurScan(@TempDir File folder) {
        SparkSession session = lake.newSession();
        Map.of(
                        "", SparkCatalog.class.getName(),
                        ".type", "hadoop",
                        ".warehouse", "viewfs://own/lake",
                        ".hadoop.fs.viewfs.impl.disable.cache", "true",
                        ".hadoop.fs.viewfs.mounttable.own.link./lake",
                                folder.toURI().toString())
                .forEach((key, value) -> session.conf().set("spark.sql.catalog.own" + key, value));
        session.sql("CREATE TABLE own.db.t USING iceberg AS SELECT * FROM l");
        String query = "SELECT /*+ EVENJOIN(r) */ a, b FROM %s l JOIN r USING (k)";

        Dataset<Row> rows = session.sql(query.formatted("own.db.t"));

        assertThat(rows.collectAsList())
                .containsExactlyInAnyOrderElementsOf(
                        session.sql(query.formatted("l")).collectAsList());
        assertThat(rows.queryExecution().executedPlan().toString()).contains("SnapshotFiles");
    }

    /** A stage of Spark's reads the file before our write begins. Another file of the same length and time replaces it. */
    @ParameterizedTest
    @CsvSource({"listed, k IN (SELECT k FROM keys)", "existing, EXISTS (SELECT 1 FROM keys WHERE keys.k = r.k)"})
    void anInputThatChangesUnderASubqueryFailsTheWrite(
            String name, String condition, @TempDir java.nio.file.Path folder) throws Exception {
        Lake.Table table = lake.table(name).prepare(CREATE);
        var input = folder.resolve("input");
        lake.stock.table("l").coalesce(1).write().parquet(input.toString());
        var file =
                Paths.get(URI.create(lake.stock.read().parquet(input.toString()).inputFiles()[0]));
        meanwhile(() -> Files.move(Files.copy(file, folder.resolve("copy"), COPY_ATTRIBUTES), file, REPLACE_EXISTING));
        String insert = table.text("""
                INSERT INTO $t WITH keys AS (SELECT max(k) k FROM parquet.`%s` WHERE interfere(a) >= 0 GROUP BY a)
                SELECT b, 'text', b, 1 FROM r WHERE %s""".formatted(input, condition));

        lake.ours.conf().set(Setting.MODE.key(), "always");
        try {
            assertThatThrownBy(() -> lake.ours.sql(insert)).hasStackTraceContaining("[INPUT_CHANGED]");
        } finally {
            lake.ours.conf().unset(Setting.MODE.key());
        }
        assertThat(table.files()).isEmpty();
    }

    @Test
    void theMetricsAreThoseOfIcebergsOwnWriter() {
        Lake.Table table = lake.table("figures");
        SparkSession oneTask = lake.newSession();
        oneTask.conf().set(Setting.MIN_TASK_ROWS.key(), "1000000");
        String rows =
                "SELECT a, b, flag, number, small, medium, large, words, bytes, born, instant, wall, list, pairs, nested FROM (%s)"
                        .formatted(EVERY_TYPE.replace("l.k = r.k", "l.a = r.b"));
        table.prepare(
                "CREATE TABLE $t $using TBLPROPERTIES (write.metadata.metrics.column.b = 'counts', write.metadata.metrics.column.born = 'none') AS "
                        + rows + " LIMIT 0");
        oneTask.sql(table.text("INSERT INTO $t " + rows));
        lake.stock.sql(rows).repartition(1).write().insertInto(table.twin);

        for (String figure : List.of("value_counts", "null_value_counts", "lower_bounds", "upper_bounds")) {
            table.assertSameAsTwin("SELECT explode(%s) FROM $t.data_files".formatted(figure));
        }
    }

    @Test
    void anEvolvedTableIsWrittenAndReadByIds() {
        Lake.Table table = lake.table("evolved").prepare(BY_DAY + " TBLPROPERTIES ('format-version' = 1)");
        table.write("INSERT INTO $t " + ROWS);
        table.prepare("ALTER TABLE $t DROP PARTITION FIELD day")
                .prepare("ALTER TABLE $t ADD PARTITION FIELD truncate(500, b)")
                .prepare("ALTER TABLE $t DROP COLUMN a")
                .prepare("ALTER TABLE $t RENAME COLUMN b TO a")
                .prepare("ALTER TABLE $t ALTER COLUMN day TYPE BIGINT")
                .prepare("ALTER TABLE $t ADD COLUMN `a name` STRUCT<p: BIGINT>");
        table.write("INSERT INTO $t SELECT text, b, day, named_struct('p', a) " + JOIN);

        table.assertRead(true, "SELECT a FROM $t t JOIN r ON t.a = r.b");
        table.assertRead(false, "SELECT text FROM $t t JOIN r ON t.day = r.b");
        table.assertRead(true, "SELECT text FROM $t t JOIN r ON length(t.text) = r.b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CAST(a AS decimal(9, 2))                | v         | decimal(12, 2) | v < 25000000
            CAST(a AS decimal(18, 2))               | v         | decimal(30, 2) | v < 100000000000000000
            int(a)                                  | v         | bigint         | v < 4294967296
            float(a / 10)                           | v         | double         | v > 0.1
            named_struct('n', int(a))               | v.n       | bigint         | v.n < 4294967296
            array(int(a))                           | v.element | bigint         | v[0] < 4294967296
            map('k', CAST(a AS decimal(9, 2)))      | v.value   | decimal(12, 2) | v['k'] < 25000000
            """)
    void aPromotedColumnKeepsIcebergsReader(String value, String field, String wider, String filter) {
        String query = "SELECT a, v FROM $t t JOIN r ON t.a = r.b WHERE " + filter;
        Lake.Table table = lake.table("promoted_" + Math.abs((long) value.hashCode()))
                .prepare("CREATE TABLE $t $using AS SELECT a, %s AS v FROM l".formatted(value))
                .prepare("ALTER TABLE $t ALTER COLUMN %s TYPE %s".formatted(field, wider));

        table.assertRead(false, query);
    }

    @Test
    void everyTypeThatWasNotPromotedIsReadAsPlainParquet() {
        Lake.Table table = lake.table("unpromoted");
        table.write("CREATE TABLE $t $using AS " + EVERY_TYPE);
        lake.stock.sql(table.text("INSERT INTO $t " + EVERY_TYPE));

        table.assertRead(true, "SELECT t.* FROM $t t JOIN r ON t.a = r.b");
    }

    @Test
    void aDamagedFileFailsTheJoinEvenIfSparksOwnSourcesWouldSkipIt() throws IOException {
        Lake.Table table = lake.table("damaged").prepare("CREATE TABLE $t $using AS SELECT a, text FROM l");
        Path file = new Path(table.files().get(0));
        FileSystem files = file.getFileSystem(lake.stock.sparkContext().hadoopConfiguration());
        byte[] bytes;
        try (InputStream in = files.open(file)) {
            bytes = in.readAllBytes();
        }
        Arrays.fill(bytes, 4, 100, (byte) 0xFF);
        try (OutputStream out = files.create(file)) {
            out.write(bytes);
        }
        SparkSession lenient = lake.newSession();
        lenient.conf().set("spark.sql.files.ignoreCorruptFiles", true);

        assertThatThrownBy(() -> lenient.sql(table.text("SELECT /*+ EVENJOIN(r) */ text FROM $t t JOIN r ON t.a = r.b"))
                        .collect())
                .hasStackTraceContaining(file.getName());
        lake.stock.sql(table.text("DROP TABLE $t"));
    }

    @Test
    void aRowsFileHasTheNameThatTheTableGivesIt() {
        lake.table("named")
                .prepare("CREATE TABLE $t $using AS SELECT a FROM l")
                .assertRead(
                        false, "SELECT file FROM (SELECT a, input_file_name() AS file FROM $t) t JOIN r ON t.a = r.b");
    }

    @Test
    void anInputWithDeletionVectorsAndRowIdsIsReadAsPlainParquet() {
        Lake.Table table = lake.table("deleted")
                .prepare(CREATE + " TBLPROPERTIES ('format-version' = 3, write.delete.mode = 'merge-on-read')");
        table.write("INSERT INTO $t " + ROWS);
        table.prepare("DELETE FROM $t WHERE b % 3 = 0");

        table.assertRead(true, "SELECT text FROM $t t JOIN r ON t.a = r.b");
        table.assertSameAsTwin("SELECT count(DISTINCT _row_id) FROM $t");
    }

    @Test
    void ourReaderAppliesSeveralFilesOfPositionDeletes() {
        lake.table("positions")
                .prepare(
                        "CREATE TABLE $t $using TBLPROPERTIES ('format-version' = 2, write.delete.mode = 'merge-on-read',"
                                + " write.delete.granularity = 'partition') AS SELECT * FROM l")
                .prepare("DELETE FROM $t WHERE a % 3 = 0")
                .prepare("DELETE FROM $t WHERE a % 5 = 0")
                .assertReadDirectly(true, "SELECT text, b FROM $t t FULL JOIN r ON t.k = r.k");
    }

    @Test
    void theDistributionModeHashKeepsOurWriter() {
        lake.table("hashed")
                .prepare(BY_DAY + " TBLPROPERTIES ('write.distribution-mode' = 'hash')")
                .write("INSERT INTO $t " + ROWS);
    }

    @Test
    void aFilterFindsTheNaNsThatAFootersBoundsLeaveOut() throws IOException {
        Lake.Table table = lake.table("nans")
                .prepare("CREATE TABLE $t $using AS SELECT a, IF(a % 10 = 1, double('NaN'), 5d) AS score FROM l");
        for (String file : table.files()) {
            leaveNaNOutOfBounds(new Path(file), 5);
        }

        table.assertRead(true, "SELECT a FROM $t t JOIN r ON t.a = r.b WHERE score = double('NaN')");
    }

    /** The file's upper bound is a negative number to Iceberg, and so below its lower bound. */
    @Test
    void aFilterAndADeleteFindAUuidWhateverItsFirstBit() throws Exception {
        Lake.Table table = lake.table("uuids").prepare("CREATE TABLE $t (a BIGINT) $using");
        Spark3Util.loadIcebergTable(lake.stock, table.name)
                .updateSchema()
                .addColumn("u", Types.UUIDType.get())
                .commit();
        String rest = "0000000-0000-0000-0000-000000000000";
        lake.stock.sql(
                table.text("INSERT INTO $t SELECT id, lower(hex(id)) || '%s' FROM range(0, 16, 1, 1)".formatted(rest)));

        assertThat(Lake.sorted(lake.ours.sql(
                        table.text("SELECT a FROM $t t JOIN r ON a = b WHERE u = 'e%s'".formatted(rest)))))
                .containsExactly("{\"a\":14}");

        var stored = Spark3Util.loadIcebergTable(lake.stock, table.name);
        Schema compared = stored.schema().select("u");
        var file = EncryptedFiles.plainAsEncryptedOutput(
                stored.io().newOutputFile(stored.location() + "/data/deletes.parquet"));
        var deletes = FormatModelRegistry.equalityDeleteWriteBuilder(FileFormat.PARQUET, Record.class, file)
                .schema(compared)
                .equalityFieldIds(compared.findField("u").fieldId())
                .spec(stored.spec())
                .build();
        try (deletes) {
            deletes.write(GenericRecord.create(compared).copy("u", UUID.fromString("e" + rest)));
        }
        stored.newRowDelta().addDeletes(deletes.toDeleteFile()).commit();

        assertThat(Lake.sorted(lake.ours.sql(
                        table.text("SELECT /*+ EVENJOIN(r) */ a FROM $t t JOIN r ON a = b WHERE a > 13"))))
                .containsExactly("{\"a\":15}");
        // Other kinds of scan are left alone.
        assertThat(lake.ours
                        .sql(table.text("SELECT 1 FROM $t.all_data_files JOIN r ON record_count = b"))
                        .count())
                .isOne();
        assertThat(lake.ours
                        .read()
                        .option("start-snapshot-id", stored.currentSnapshot().parentId())
                        .table(table.name)
                        .join(lake.ours.table("l"), "a")
                        .count())
                .isZero();

        // It copies the file's other rows.
        lake.ours.sql(table.text("UPDATE $t SET a = 20 WHERE a = 2"));
        assertThat(Lake.sorted(lake.ours.sql(table.text("SELECT a FROM $t WHERE a > 13"))))
                .containsExactly("{\"a\":15}", "{\"a\":20}");
    }

    @Test
    void aFilterMayMatchNoManifestOfATableWithDeletes() throws Exception {
        Lake.Table table = lake.table("no_manifest")
                .prepare(
                        "CREATE TABLE $t (a BIGINT, cost DOUBLE, day INT) $using TBLPROPERTIES (write.delete.mode = 'merge-on-read')");
        Spark3Util.loadIcebergTable(lake.stock, table.name)
                .updateSpec()
                .addField("day")
                .commit();
        lake.stock.sql(table.text("INSERT INTO $t SELECT id, id, id % 3 FROM range(100)"));
        lake.stock.sql(table.text("DELETE FROM $t WHERE a % 7 = 0"));

        assertThat(lake.ours
                        .sql(table.text("SELECT * FROM $t.files WHERE partition.day = 9"))
                        .collectAsList())
                .isEmpty();
    }

    /** Gives a file the bounds that Parquet's format asks for, and that Arrow's writer stores. */
    private void leaveNaNOutOfBounds(Path file, double greatestNumber) throws IOException {
        FileSystem files = file.getFileSystem(lake.stock.sparkContext().hadoopConfiguration());
        ByteBuffer bytes;
        try (InputStream in = files.open(file)) {
            bytes = ByteBuffer.wrap(in.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
        }
        int footerEnd = bytes.limit() - 2 * Integer.BYTES;
        for (int at = footerEnd - bytes.getInt(footerEnd); at < footerEnd; at++) {
            if (bytes.getLong(at) == Double.doubleToLongBits(Double.NaN)) {
                bytes.putDouble(at, greatestNumber);
            }
        }
        try (OutputStream out = files.create(file)) {
            out.write(bytes.array());
        }
    }

    @Test
    void branchesAndSnapshotPropertiesAreHonoured() throws Exception {
        Lake.Table table =
                lake.table("branched").prepare(CREATE).prepare(OLD_ROWS).prepare("ALTER TABLE $t CREATE BRANCH audit");

        CommitMetadata.withCommitProperties(
                Map.of("night", "7"),
                () -> lake.ours.sql(table.text("INSERT INTO $t.branch_audit " + ROWS)),
                RuntimeException.class);

        assertThat(table.filesOfOurJobs()).isNotEmpty();
        table.assertSameAsTwin();
        assertThat(lake.stock.table(table.name + ".branch_audit").count())
                .isEqualTo(2 + lake.stock.sql(ROWS).count());
        assertThat(lake.stock
                        .table(table.name + ".snapshots")
                        .where("summary.night = '7'")
                        .count())
                .isOne();
    }

    @Test
    void aSerializableOverwriteLosesToAnAppendAndLeavesNoFile() throws Exception {
        Lake.Table table = lake.table("conflict").prepare(BY_DAY);
        meanwhile(() -> table.prepare(OLD_ROWS));

        assertThatThrownBy(() -> lake.ours
                        .sql(INTERFERED)
                        .writeTo(table.name)
                        .option("isolation-level", "serializable")
                        .overwrite(expr("day = 1")))
                .isInstanceOf(ValidationException.class);
        table.assertSameAsTwin();
        assertThat(table.filesOfOurJobs()).isEmpty();
    }

    @Test
    void aMergedSchemaAndACachedTableAreKeptUpToDate() {
        Lake.Table table =
                lake.table("merged").prepare(CREATE + " TBLPROPERTIES ('write.spark.accept-any-schema' = 'true')");
        table.write((session, name) -> Failable.run(() -> session.sql("SELECT a, day, b AS more " + JOIN)
                .writeTo(name)
                .option("merge-schema", "true")
                .append()));

        lake.ours.sql(table.text("CACHE TABLE $t"));
        lake.ours.sql(table.text("INSERT INTO $t " + ROWS));
        assertThat(lake.ours.table(table.name).count())
                .isEqualTo(2 * lake.stock.sql(ROWS).count());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            WRITE ORDERED BY a                                                       | the table has a sort order
            SET TBLPROPERTIES ('write.distribution-mode' = 'range')                  | asks for a shuffle of the result
            SET TBLPROPERTIES ('write.parquet.compression-codec' = 'gzip')           | is not zstd
            SET TBLPROPERTIES ('write.parquet.bloom-filter-enabled.column.a' = true) | its own write.parquet.bloom-filter-enabled
            """)
    void whatOurFilesWouldLackFallsBack(String change, String reason) {
        lake.table("lacking_" + Math.abs((long) change.hashCode()))
                .prepare(BY_DAY)
                .prepare("ALTER TABLE $t " + change)
                .fallsBack("INSERT INTO $t " + ROWS, reason);
    }
}
