package io.evenjoin.cli.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.iceberg.catalog.TablePartition;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.iceberg.read.ParquetExport;
import io.evenjoin.iceberg.read.PinnedTable;
import io.evenjoin.iceberg.write.SnapshotManifest;
import io.evenjoin.iceberg.write.TableOutput;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.StructType;

/**
 * The command line's only access to Iceberg, whose jars are on the class path only when there is a {@code --catalog}.
 */
public final class IcebergCatalog {
    /** The Hadoop setting that holds the path given by {@code --catalog}. */
    public static final String SETTING = "evenjoin.catalog";

    public static final String SCHEME = PinnedTable.SCHEME;

    private final Tables tables;

    private IcebergCatalog(Tables tables) {
        this.tables = tables;
    }

    public static boolean holds(String location) {
        return location.startsWith(SCHEME);
    }

    public static IcebergCatalog of(Configuration hadoop) {
        String file = hadoop.getRaw(SETTING);
        if (file == null) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "An Iceberg table needs a catalog.",
                    "Pass --catalog FILE; docs/iceberg.md has examples.");
        }
        return new IcebergCatalog(Tables.of(Path.of(file), hadoop));
    }

    public Output output(String location, StructType columns) {
        return new TableOutput(tables, location.substring(SCHEME.length()), columns);
    }

    /** What a job over these inputs may replace in an output of this catalog. */
    public static Baseline baseline(Output table, List<InputTable> inputs) {
        return ((TableOutput) table)
                .baseline(inputs.stream()
                        .filter(Snapshot.class::isInstance)
                        .map(input -> ((Snapshot) input).table().table())
                        .toList());
    }

    /** See {@link TableOutput#committedAt}. */
    public static Optional<String> committedAt(Output table, JobDescription job) {
        return ((TableOutput) table).committedAt(job);
    }

    /** The values of the partition that a location names, as constant columns. Iceberg wants them in the files too. */
    public List<Column> partitionColumns(String location) {
        return TablePartition.find(tables, location.substring(SCHEME.length())).values().stream()
                .map(value -> functions
                        .lit(value.text().orElse(null))
                        .cast(value.sparkType())
                        .as(value.column()))
                .toList();
    }

    public Manifest manifest(String location) {
        PinnedTable pinned = PinnedTable.open(tables, location);
        return pinned.snapshot()
                .flatMap(snapshot -> SnapshotManifest.read(pinned.table(), snapshot, pinned.partition()))
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.MISSING_INPUT,
                        pinned.location() + " is not a join's result.",
                        "Name the snapshot that a join committed, as " + SCHEME + "NAME@SNAPSHOT, or its partition, as "
                                + SCHEME + "NAME/COLUMN=VALUE."));
    }

    /** The location of the table's snapshot, which no later commit changes. */
    public String pin(String location) {
        return PinnedTable.open(tables, location).location();
    }

    /** Copies a table's rows into a new local folder, as plain Parquet. */
    public TableFiles copy(String location, Path scratch) throws IOException {
        Path folder = Files.createTempDirectory(scratch, "table");
        ParquetExport.write(PinnedTable.open(tables, location), folder);
        return TableFiles.list(tables.hadoop(), "file:" + folder.toAbsolutePath());
    }

    InputTable open(String location) {
        return new Snapshot(PinnedTable.open(tables, location));
    }

    private record Snapshot(PinnedTable table) implements InputTable {
        @Override
        public String location() {
            return table.location();
        }

        @Override
        public int fileCount() {
            return table.files().size();
        }

        @Override
        public long bytes() {
            return table.bytes();
        }

        @Override
        public boolean isEncryptedTable() {
            return table.isEncrypted();
        }

        @Override
        public Dataset<Row> read(SparkSession spark) {
            return table.read(spark);
        }
    }
}
