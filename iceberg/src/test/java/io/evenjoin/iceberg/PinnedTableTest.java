package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.iceberg.read.ParquetExport;
import io.evenjoin.iceberg.read.PinnedTable;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Committed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.avro.util.Utf8;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.encryption.EncryptedOutputFile;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads a table that Iceberg's own writers made, partitioned by site. */
class PinnedTableTest {
    private static final String CLICKS = "ads.clicks";
    private static final Schema SCHEMA = new Schema(
            optional(1, "id", Types.LongType.get()),
            optional(2, "site", Types.StringType.get()),
            optional(3, "visit", Types.StringType.get()));

    private Warehouse warehouse;
    private Table table;
    private Record partition;

    @BeforeEach
    void createTable(@TempDir Path folder) {
        warehouse = Warehouse.in(folder, Map.of());
        PartitionSpec spec = PartitionSpec.builderFor(SCHEMA).identity("site").build();
        table = warehouse.catalog().createTable(Tables.identifier(CLICKS), SCHEMA, spec);
        partition = GenericRecord.create(table.spec().partitionType()).copy("site", "news");
    }

    @Test
    void respectsDeletesByPositionAndByValue() throws IOException {
        DataFile file = append(0, 5);
        var positions = FormatModelRegistry.<Record>positionDeleteWriteBuilder(FileFormat.PARQUET, newFile())
                .spec(table.spec())
                .partition(partition)
                .build();
        try (positions) {
            positions.write(PositionDelete.<Record>create().set(file.location(), 1));
        }
        var values = FormatModelRegistry.equalityDeleteWriteBuilder(FileFormat.PARQUET, Record.class, newFile())
                .schema(SCHEMA.select("id"))
                .equalityFieldIds(1)
                .spec(table.spec())
                .partition(partition)
                .build();
        try (values) {
            values.write(GenericRecord.create(SCHEMA.select("id")).copy("id", 3L));
        }
        table.newRowDelta()
                .addDeletes(positions.toDeleteFile())
                .addDeletes(values.toDeleteFile())
                .commit();
        append(3, 4);

        assertThat(column(warehouse.read(CLICKS), "id")).containsExactlyInAnyOrder(0L, 2L, 3L, 4L);
        assertThat(column(warehouse.read(CLICKS), "site")).hasSize(4).containsOnly("news");
        assertThat(warehouse.read(CLICKS).count()).isEqualTo(4);
    }

    @Test
    void readsEachRowOfASplitFileOnceUnlessADeletionVectorHasIt() throws IOException {
        table.updateProperties().set("format-version", "3").commit();
        DataFile file = append(0, 200_000);
        var vector = new BaseDVFileWriter(files(FileFormat.PUFFIN), location -> null);
        try (vector) {
            vector.delete(file.location(), 199_000, table.spec(), partition);
        }
        table.newRowDelta().addDeletes(vector.result().deleteFiles().get(0)).commit();

        assertThat(warehouse.read(CLICKS).rdd().getNumPartitions()).isGreaterThan(1);
        assertThat(column(warehouse.read(CLICKS), "id"))
                .hasSize(199_999)
                .doesNotHaveDuplicates()
                .doesNotContain(199_000L);
    }

    @Test
    void theFastReaderJoinsATableWithDeletedRowsAndSwappedNames() throws IOException {
        table.updateProperties().set("format-version", "3").commit();
        DataFile file = append(0, 50_000);
        var vector = new BaseDVFileWriter(files(FileFormat.PUFFIN), location -> null);
        try (vector) {
            LongStream.range(0, 5000).forEach(row -> vector.delete(file.location(), 10 * row, table.spec(), partition));
        }
        table.newRowDelta().addDeletes(vector.result().deleteFiles().get(0)).commit();
        table.updateSchema().renameColumn("visit", "old").commit();
        table.updateSchema().renameColumn("id", "visit").commit();

        assertThat(warehouse.read(CLICKS).inputFiles()).hasSize(1);
        commit(selfJoin(CLICKS));

        assertThat(warehouse.read(RESULT).columns()).containsExactly("visit", "site", "old", "same");
        assertThat(column(warehouse.read(RESULT).orderBy("visit"), "visit"))
                .isEqualTo(LongStream.range(0, 50_000)
                        .filter(id -> id % 10 > 0)
                        .boxed()
                        .toList());
    }

    @Test
    void plainFilesGoToTheFastReaderUntilANameMeansAnotherColumn() throws IOException {
        append(0, 2);
        assertThat(warehouse.read(CLICKS).inputFiles()).hasSize(1);
        assertThat(column(warehouse.read(CLICKS), "site")).containsExactly("news", "news");

        table.updateSchema()
                .deleteColumn("visit")
                .addColumn("visit", Types.StringType.get())
                .commit();
        assertThat(column(warehouse.read(CLICKS), "visit")).hasSize(2).containsOnlyNulls();
    }

    @Test
    void ancientDatesStayAsTheyAreWhereOtherFilesAreRebased() throws IOException {
        table.updateSchema()
                .addColumn("day", Types.DateType.get())
                .addColumn("at", Types.TimestampType.withZone())
                .commit();
        OffsetDateTime first = OffsetDateTime.parse("0001-01-01T00:00Z");
        append(Stream.of(
                GenericRecord.create(table.schema()).copy("site", "news", "day", first.toLocalDate(), "at", first)));
        SparkSession site = Warehouse.SPARK.newSession();
        site.conf().set("spark.sql.parquet.datetimeRebaseModeInRead", "LEGACY");
        Dataset<Row> rows = PinnedTable.open(warehouse.tables(), PinnedTable.SCHEME + CLICKS)
                .read(site);

        assertThat(rows.inputFiles()).hasSize(1);
        assertThat(rows.selectExpr("bigint(unix_date(day))", "unix_seconds(at)").collectAsList())
                .containsExactly(RowFactory.create(first.toLocalDate().toEpochDay(), first.toEpochSecond()));
    }

    @Test
    void aUuidIsReadAsItsText() throws IOException {
        table.updateSchema().addColumn("device", Types.UUIDType.get()).commit();
        UUID device = UUID.randomUUID();
        append(Stream.of(GenericRecord.create(table.schema()).copy("site", "news", "device", device)));

        assertThat(column(warehouse.read(CLICKS), "device")).containsExactly(device.toString());
    }

    @Test
    void aNewColumnWithAnOldNameIsNull() throws IOException {
        append(0, 2);
        table.updateSchema().renameColumn("id", "old").commit();
        table.updateSchema().addColumn("id", Types.LongType.get()).commit();

        assertThat(column(warehouse.read(CLICKS), "old")).containsExactlyInAnyOrder(0L, 1L);
        assertThat(column(warehouse.read(CLICKS), "id")).hasSize(2).containsOnlyNulls();
    }

    @Test
    void aJoinReadsTheSnapshotThatItFoundAndARepeatSeesAnyOther() throws IOException {
        append(0, 3);
        String first = CLICKS + "@" + table.currentSnapshot().snapshotId();
        Dataset<Row> pinned = selfJoin(CLICKS);
        append(3, 6);
        commit(pinned);

        assertThat(column(warehouse.read(RESULT), "id")).containsExactlyInAnyOrder(0L, 1L, 2L);
        assertThat(commit(selfJoin(first)).alreadyThere()).isTrue();
        assertThatThrownBy(() -> commit(selfJoin(CLICKS))).hasMessageContaining("other files");
    }

    @Test
    void noFolderIsWrittenInsideAnInputTable() throws IOException {
        append(0, 3);
        WriteRequest request = new WriteRequest(table.location() + "/data/site=news", true, "left", "right", Map.of());

        assertThatThrownBy(() -> CommittedJoin.run(selfJoin(CLICKS), request, JoinProgress.NONE))
                .hasMessageContaining("overlaps");
    }

    @Test
    void noOverwriteReachesFilesThatAnInputTableHasImported(@TempDir Path elsewhere) throws IOException {
        DataFile written = append(0, 3);
        Path imported = Files.copy(Path.of(written.location()), elsewhere.resolve("imported.parquet"));
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .copy(written)
                        .withPath(imported.toString())
                        .build())
                .commit();
        WriteRequest request = new WriteRequest(elsewhere.toString(), true, "left", "right", Map.of());

        assertThatThrownBy(() -> CommittedJoin.run(selfJoin(CLICKS), request, JoinProgress.NONE))
                .hasMessageContaining("overlaps");
        table.updateSchema().addColumn("more", Types.LongType.get()).commit();
        assertThatThrownBy(() -> CommittedJoin.run(selfJoin(CLICKS), request, JoinProgress.NONE))
                .hasMessageContaining("overlaps");
        assertThat(imported).exists();
    }

    @Test
    void textThatIsNotUtf8KeepsItsBytesInRowsDeletesAndCopies(@TempDir Path copy) throws IOException {
        table.updateSchema()
                .addColumn("tags", Types.ListType.ofOptional(1, Types.StringType.get()))
                .commit();
        Record empty = GenericRecord.create(table.schema());
        append(IntStream.of(0x41, 0xE0, 0xE1, 0xE2, 0xFF)
                .mapToObj(last -> empty.copy("site", "news", "visit", text(last), "tags", List.of(text(last)))));
        deleteWhere("visit", text(0xE1));

        for (String value : List.of("hex(visit)", "hex(tags[0])")) {
            assertThat(column(warehouse.read(CLICKS).selectExpr(value + " AS bytes"), "bytes"))
                    .containsExactlyInAnyOrder("6141", "61E0", "61E2", "61FF");
        }
        ParquetExport.write(PinnedTable.open(warehouse.tables(), PinnedTable.SCHEME + CLICKS), copy);
        assertThat(column(Warehouse.SPARK.read().parquet(copy.toString()).selectExpr("hex(visit) AS bytes"), "bytes"))
                .containsExactlyInAnyOrder("6141", "61E0", "61E2", "61FF");
    }

    @Test
    void avroIsReadUnlessItsReaderMayHaveReplacedBytes() throws IOException {
        Record empty = GenericRecord.create(SCHEMA).copy("site", "news");
        append(FileFormat.AVRO, Stream.of(empty.copy("visit", "caf\u00e9"), empty.copy("visit", "th\u00e9")));
        deleteWhere("visit", "th\u00e9");
        assertThat(column(warehouse.read(CLICKS), "visit")).containsExactly("caf\u00e9");

        append(FileFormat.AVRO, Stream.of(empty.copy("visit", "caf\uFFFD")));
        assertThatThrownBy(() -> column(warehouse.read(CLICKS), "visit")).hasMessageContaining("U+FFFD");
    }

    @Test
    void deletesByAColumnThatWasDroppedStillCount() throws IOException {
        append(0, 5);
        deleteWhere("id", 3L);
        table.updateSchema().deleteColumn("id").commit();

        assertThat(column(warehouse.read(CLICKS), "visit")).hasSize(4);
    }

    private static Utf8 text(int lastByte) {
        return new Utf8(new byte[] {'a', (byte) lastByte});
    }

    private void deleteWhere(String column, Object value) throws IOException {
        Schema compared = table.schema().select(column);
        var deletes = FormatModelRegistry.equalityDeleteWriteBuilder(FileFormat.PARQUET, Record.class, newFile())
                .schema(compared)
                .equalityFieldIds(compared.findField(column).fieldId())
                .metricsConfig(MetricsConfig.fromProperties(Map.of("write.metadata.metrics.default", "counts")))
                .spec(table.spec())
                .partition(partition)
                .build();
        try (deletes) {
            deletes.write(GenericRecord.create(compared).copy(column, value));
        }
        table.newRowDelta().addDeletes(deletes.toDeleteFile()).commit();
    }

    private static List<Object> column(Dataset<Row> rows, String name) {
        return rows.select(name).collectAsList().stream().map(row -> row.get(0)).toList();
    }

    private Dataset<Row> selfJoin(String name) {
        return warehouse.read(name).join(warehouse.read(name).selectExpr("visit AS same"), expr("visit = same"));
    }

    private Committed commit(Dataset<Row> joined) {
        return warehouse.commit(joined, new WriteRequest(RESULT, false, "left", "right", Map.of()), JoinProgress.NONE);
    }

    private DataFile append(long fromId, long toId) throws IOException {
        Record empty = GenericRecord.create(SCHEMA);
        return append(LongStream.range(fromId, toId)
                .mapToObj(id -> empty.copy(
                        "id", id, "site", "news", "visit", UUID.randomUUID().toString())));
    }

    private DataFile append(Stream<Record> records) throws IOException {
        return append(FileFormat.PARQUET, records);
    }

    private DataFile append(FileFormat format, Stream<Record> records) throws IOException {
        EncryptedOutputFile file = files(format).newOutputFile(table.spec(), partition);
        var writer = FormatModelRegistry.dataWriteBuilder(format, Record.class, file)
                .schema(table.schema())
                .spec(table.spec())
                .partition(partition)
                .set("write.parquet.row-group-size-bytes", "500000")
                .build();
        try (writer) {
            records.forEach(writer::write);
        }
        table.newAppend().appendFile(writer.toDataFile()).commit();
        return writer.toDataFile();
    }

    private EncryptedOutputFile newFile() {
        return files(FileFormat.PARQUET).newOutputFile(table.spec(), partition);
    }

    private OutputFileFactory files(FileFormat format) {
        return OutputFileFactory.builderFor(table, 0, 0).format(format).build();
    }
}
