package io.evenjoin.iceberg.write;

import static java.util.function.Predicate.not;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.iceberg.catalog.ColumnTypes;
import io.evenjoin.iceberg.catalog.ReservedTable;
import io.evenjoin.iceberg.catalog.TablePartition;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.spark.iceberg.IcebergObjects;
import io.evenjoin.spark.iceberg.MetadataFolder;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.commit.BeginResult;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.FolderOutput;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.tableformat.DataFolder;
import io.evenjoin.storage.tableformat.UnforcedFiles;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.hadoop.HadoopCatalog;
import org.apache.spark.sql.types.StructType;

/**
 * An output table, or one partition of it. It decides whether a job may write there, by the rules of a
 * {@link FolderOutput}.
 */
public final class TableOutput implements Output {
    private final Tables tables;
    private final TableIdentifier name;
    private final Schema schema;
    private final Replacement replacement;

    /**
     * @param location the table's name, perhaps with the path of a {@link TablePartition}
     * @param columns those of the job's files, a partition's among them
     */
    public TableOutput(Tables tables, String location, StructType columns) {
        if (tables.catalog() instanceof HadoopCatalog) {
            throw new EvenJoinException(
                    ErrorCode.NO_ATOMIC_RENAME,
                    "A catalog of the type hadoop cannot commit atomically on every file system.",
                    "Use a JDBC or REST catalog.");
        }
        this.tables = tables;
        this.name = Tables.identifier(TablePartition.tableIn(location));
        this.schema = ColumnTypes.toIceberg(columns);
        TablePartition partition = TablePartition.in(location, schema);
        this.replacement = partition.isWholeTable()
                ? new TableReplacement(tables.catalog(), name, schema)
                : new PartitionReplacement(tables.catalog(), name, schema, partition);
    }

    /** Accepts any inputs: a commit deletes no file, so a job may even replace the table that it reads. */
    @Override
    public void requireNoOverlap(Collection<Path> inputs) {}

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        Optional<Table> found = find();
        Optional<Committed> earlier = kept(job, found, ifExists);
        if (earlier.isEmpty()) {
            found.ifPresent(any -> replacement.start(found, replacement.prepare(found)));
        }
        return earlier;
    }

    @Override
    public Baseline baseline() {
        return baseline(List.of());
    }

    /**
     * The baseline of a job that has pinned these tables. If it replaces one of them, it may replace only what it reads:
     * a later commit is in no result of the job's.
     */
    public Baseline baseline(List<Table> pinned) {
        return replacement.baseline(find().filter(not(ReservedTable::is))
                .map(now -> pinned.stream()
                        .filter(input -> input.location().equals(now.location()))
                        .min(Comparator.comparingLong(TableOutput::lastUpdatedMillis))
                        .orElse(now)));
    }

    private static long lastUpdatedMillis(Table table) {
        return ((HasTableOperations) table).operations().current().lastUpdatedMillis();
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        try {
            return begin(job, ifExists, find());
        } catch (PendingMetadata.StagingRefused refused) {
            return begin(
                    job, ifExists, Optional.of(ReservedTable.create(tables.catalog(), name, schema, refused.spec)));
        }
    }

    private BeginResult begin(JobDescription job, IfExists ifExists, Optional<Table> found) {
        return kept(job, found, ifExists)
                .<BeginResult>map(earlier -> earlier)
                .orElseGet(() -> new TableCommit(this, replacement, job, found));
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
        try {
            return dataFolder(replacement.prepare(find())).freeBytes(wantedBytes);
        } catch (PendingMetadata.StagingRefused noLocationYet) {
            return Long.MAX_VALUE;
        }
    }

    @Override
    public String toString() {
        return "the table " + name + replacement.partition().path();
    }

    /** When a job that has a run id, or that reads this table, has committed here before. */
    public Optional<String> committedAt(JobDescription job) {
        return find().flatMap(table -> records().committedAt(table, job));
    }

    CommitRecords records() {
        return new CommitRecords(name, replacement.partition());
    }

    Optional<Table> find() {
        return tables.find(name);
    }

    /** The columns of the job's files, in their order, with the field ids that the table gives them. */
    Schema fileSchema(Table table) {
        return new Schema(schema.columns().stream()
                .map(column -> table.schema().asStruct().field(column.name()))
                .toList());
    }

    /** A REST server forces none of them, and neither does a client that it has chosen. */
    UnforcedFiles metadataFiles(PendingMetadata pending) {
        return MetadataFolder.filesOf(pending.table(), tables.hadoop());
    }

    DataFolder dataFolder(PendingMetadata pending) {
        return new DataFolder(
                pending.table().locationProvider()::newDataLocation, tables.hadoop(), new IcebergObjects(pending.io()));
    }

    /** Returns what the job would replace if it is the result of the same job, and otherwise throws. */
    Committed earlierResult(JobDescription job, Table table, String holds) {
        return ofSameRun(job, table).orElseGet(() -> currentResult(job, table, holds));
    }

    private Committed currentResult(JobDescription job, Table table, String holds) {
        Manifest manifest = SnapshotManifest.current(table, replacement.partition())
                .orElseThrow(() -> outputExists(holds + " something other than a join's result"));
        Optional<String> difference = job.differenceFromResult(manifest);
        if (difference.isPresent()) {
            throw outputExists(holds + " the result of " + difference.get());
        }
        return new Committed(manifest, true);
    }

    private Optional<Committed> kept(JobDescription job, Optional<Table> found, IfExists ifExists) {
        if (found.filter(Tables::isEncrypted).isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The table " + name + " is encrypted, and the command line cannot encrypt.",
                    "Write the join in Spark SQL, where Iceberg's own writer does so.");
        }
        return found.flatMap(table -> ofSameRun(job, table))
                .or(() -> found.filter(table ->
                                ifExists == IfExists.KEEP && !ReservedTable.is(table) && replacement.isTaken(table))
                        .map(table -> currentResult(job, table, "already holds")));
    }

    /** Returns what the job's run has committed here. Throws unless that is this job's result, and is still there. */
    private Optional<Committed> ofSameRun(JobDescription job, Table table) {
        Optional<String> committedAt = job.hasRunId() ? records().committedAt(table, job) : Optional.empty();
        if (committedAt.isEmpty()) {
            return Optional.empty();
        }
        Set<String> whole = Stream.ofNullable(table.currentSnapshot())
                .flatMap(current -> replacement.partition().files(table, current).stream())
                .filter(task -> task.deletes().isEmpty())
                .map(task -> DataFile.baseName(task.file().location()))
                .collect(Collectors.toSet());
        Optional<Committed> standing = records()
                .manifest(table, job)
                .filter(earlier -> job.differenceFrom(earlier.job()).isEmpty())
                .filter(earlier -> earlier.files().stream().map(DataFile::name).allMatch(whole::contains))
                .map(earlier -> new Committed(earlier, true));
        if (standing.isPresent()) {
            return standing;
        }
        throw new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                "The run %s committed to %s at %s. That was another join, or its rows have been deleted or rewritten, or its snapshot has expired."
                        .formatted(job.options().get(JobDescription.RUN_ID), this, committedAt.get()),
                "Nothing was changed. If this job should replace what is there now, give it a new --run-id.");
    }

    private EvenJoinException outputExists(String problem) {
        return new EvenJoinException(
                ErrorCode.OUTPUT_EXISTS,
                "The table " + name + replacement.partition().path() + " " + problem + ".",
                "Choose another --out-table, or pass --overwrite to replace it.");
    }
}
