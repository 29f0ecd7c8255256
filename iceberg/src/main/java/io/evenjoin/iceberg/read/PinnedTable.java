package io.evenjoin.iceberg.read;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.iceberg.catalog.ReservedTable;
import io.evenjoin.iceberg.catalog.TablePartition;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.spark.iceberg.MetadataFolder;
import io.evenjoin.storage.commit.InputDescription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * A table at one snapshot, whatever is committed to it later.
 *
 * @param location {@code iceberg:NAME@SNAPSHOT#SCHEMA}, and a partition's path if it is only that. It finds the same
 *     rows and columns again.
 * @param schema lacks the partition's columns, as the files in a partition's folder do
 */
public record PinnedTable(
        String location,
        Table table,
        Optional<Snapshot> snapshot,
        TablePartition partition,
        Schema schema,
        List<FileScanTask> files) {
    /** The prefix of a location that names a table. */
    public static final String SCHEME = "iceberg:";

    /** The snapshot id in the location of a table that has no snapshot yet. */
    private static final String EMPTY = "none";

    /**
     * Opens {@code iceberg:NAME} at its current snapshot, or {@code iceberg:NAME@SNAPSHOT} at an older one. The path of
     * a {@link TablePartition} may follow.
     */
    public static PinnedTable open(Tables tables, String location) {
        String[] parts =
                TablePartition.tableIn(location).substring(SCHEME.length()).split("[@#]", 3);
        Table table = tables.require(Tables.identifier(parts[0]));
        if (ReservedTable.is(table)) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    table.name() + " was created for a join that has not committed its result.",
                    "Wait for that join, or run it again.");
        }
        Optional<Snapshot> snapshot =
                parts.length > 1 ? snapshot(table, parts[1]) : Optional.ofNullable(table.currentSnapshot());
        Schema schema = parts.length > 2
                ? schema(table, parts[2])
                : snapshot.filter(older -> parts.length > 1)
                        .map(older -> table.schemas().get(older.schemaId()))
                        .orElse(table.schema());
        String id = snapshot.map(found -> Long.toString(found.snapshotId())).orElse(EMPTY);
        TablePartition partition = TablePartition.pinned(location, schema);
        return new PinnedTable(
                SCHEME + parts[0] + "@" + id + "#" + schema.schemaId() + partition.path(),
                table,
                snapshot,
                partition,
                partition.isWholeTable()
                        ? schema
                        : new Schema(schema.columns().stream()
                                .filter(column -> !partition.columns().contains(column.name()))
                                .toList()),
                snapshot.map(found -> files(table, found, partition)).orElse(List.of()));
    }

    public Dataset<Row> read(SparkSession spark) {
        return ParquetFileIndex.read(spark, this)
                .orElseGet(() -> spark.baseRelationToDataFrame(new SnapshotRelation(spark, this)));
    }

    public long bytes() {
        return files.stream().mapToLong(FileScanTask::length).sum();
    }

    /** Identifies the snapshot. The metadata counts as a file, so that even an empty table can be shown unchanged. */
    InputDescription version() {
        return new InputDescription(
                location, files.size() + 1, bytes(), table.uuid() + location.substring(location.indexOf('@')));
    }

    public boolean isEncrypted() {
        return Tables.isEncrypted(table)
                || files.stream().anyMatch(task -> task.file().keyMetadata() != null);
    }

    /** The snapshot's data files and delete files, and the folder of the metadata. */
    List<Path> paths() {
        Stream<Path> content = files.stream()
                .flatMap(task -> Stream.<ContentFile<?>>concat(Stream.of(task.file()), task.deletes().stream()))
                .map(file -> new Path(file.location()));
        return Stream.concat(content, Stream.of(MetadataFolder.of(table)))
                .distinct()
                .toList();
    }

    LiveRowReader rows() {
        // A delete may compare a column that has since been dropped.
        Map<Integer, NestedField> columns = new HashMap<>();
        Stream.concat(
                        table.schemas().values().stream().sorted(Comparator.comparing(Schema::schemaId)),
                        Stream.of(schema))
                .flatMap(each -> each.columns().stream())
                .forEach(column ->
                        TypeUtil.indexById(StructType.of(column)).keySet().forEach(id -> columns.put(id, column)));
        return new LiveRowReader(table.io(), columns, new HashMap<>(table.properties()));
    }

    private static Optional<Snapshot> snapshot(Table table, String id) {
        if (id.equals(EMPTY)) {
            return Optional.empty();
        }
        for (Snapshot snapshot : table.snapshots()) {
            if (Long.toString(snapshot.snapshotId()).equals(id)) {
                return Optional.of(snapshot);
            }
        }
        throw missing(table, "snapshot " + id);
    }

    private static Schema schema(Table table, String id) {
        return table.schemas().values().stream()
                .filter(schema -> Integer.toString(schema.schemaId()).equals(id))
                .findFirst()
                .orElseThrow(() -> missing(table, "schema " + id));
    }

    private static List<FileScanTask> files(Table table, Snapshot snapshot, TablePartition partition) {
        List<FileScanTask> files = new ArrayList<>(partition.files(table, snapshot));
        if (files.stream().anyMatch(task -> task.file().format() == FileFormat.ORC)) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT, table.name() + " has ORC files.", "Rewrite them as Parquet.");
        }
        files.sort(Comparator.comparing(task -> task.file().location()));
        return files;
    }

    private static EvenJoinException missing(Table table, String what) {
        return new EvenJoinException(
                ErrorCode.MISSING_INPUT, table.name() + " has no " + what + ".", "Check the id; it may have expired.");
    }
}
