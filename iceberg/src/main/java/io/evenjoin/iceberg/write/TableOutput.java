package io.evenjoin.iceberg.write;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.iceberg.catalog.ColumnTypes;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.spark.iceberg.IcebergObjects;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.FolderOutput;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.tableformat.DataFolder;
import java.util.Collection;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.hadoop.HadoopCatalog;
import org.apache.spark.sql.types.StructType;

/** An output table. It decides whether a job may write there, by the rules of a {@link FolderOutput}. */
public final class TableOutput implements Output {
    private final Tables tables;
    private final TableIdentifier name;
    private final Schema schema;

    public TableOutput(Tables tables, String name, StructType columns) {
        if (tables.catalog() instanceof HadoopCatalog) {
            throw new EvenJoinException(
                    ErrorCode.NO_ATOMIC_RENAME,
                    "A catalog of the type hadoop cannot commit atomically on every file system.",
                    "Use a JDBC or REST catalog.");
        }
        this.tables = tables;
        this.name = Tables.identifier(name);
        this.schema = ColumnTypes.toIceberg(columns);
    }

    /** Accepts any inputs: a commit deletes no file, so a job may even replace the table that it reads. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {}

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        return ifExists == IfExists.KEEP
                ? find().map(table -> earlierResult(job, table, "already holds"))
                : Optional.empty();
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        Optional<Table> found = find();
        return found.isPresent() && ifExists == IfExists.KEEP
                ? earlierResult(job, found.get(), "already holds")
                : new TableCommit(this, job, found);
    }

    @Override
    public boolean isReachable() {
        try {
            find();
            return true;
        } catch (RuntimeException unreachable) {
            return false;
        }
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return dataFolder(prepare(find())).freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return "the table " + name;
    }

    Optional<Table> find() {
        return tables.find(name);
    }

    PendingMetadata prepare(Optional<Table> found) {
        return found.map(table -> PendingMetadata.toReplace(table, schema))
                .orElseGet(() -> PendingMetadata.toCreate(tables.catalog(), name, schema));
    }

    DataFolder dataFolder(PendingMetadata pending) {
        return new DataFolder(
                pending.table().locationProvider()::newDataLocation, tables.hadoop(), new IcebergObjects(pending.io()));
    }

    /** Returns the table's content if it is the result of the same job, and otherwise throws. */
    Committed earlierResult(JobDescription job, Table table, String holds) {
        Manifest manifest = Optional.ofNullable(table.currentSnapshot())
                .filter(snapshot -> Integer.valueOf(table.schema().schemaId()).equals(snapshot.schemaId()))
                .flatMap(snapshot -> SnapshotManifest.read(table, snapshot))
                .orElseThrow(() -> outputExists(holds + " something other than a join's result"));
        Optional<String> difference = job.differenceFrom(manifest.job());
        if (difference.isPresent()) {
            throw outputExists(holds + " the result of " + difference.get());
        }
        return new Committed(manifest, true);
    }

    private EvenJoinException outputExists(String problem) {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "The table " + name + " " + problem + ".",
                "Choose another --out-table, or pass --overwrite to replace it.");
    }
}
