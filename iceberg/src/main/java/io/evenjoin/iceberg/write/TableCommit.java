package io.evenjoin.iceberg.write;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.spark.iceberg.FileMetrics;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.store.Uninterrupted;
import io.evenjoin.storage.tableformat.JobFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.slf4j.LoggerFactory;

/**
 * Commits one job's files to an Iceberg table, as one snapshot.
 *
 * <pre>
 *   delete losing attempts' files --> write manifests --> check for a concurrent commit --> swap the metadata pointer
 *                              STAGED              CHECKED                                                  PUBLISHED
 * </pre>
 *
 * <p>The swap in the catalog is the commit. <b>Once it has been sent, nothing is deleted.</b> A copy of the request may
 * be in flight for any time, and no state of the table proves that it will be refused: another writer's snapshot can be
 * rolled back, and its table dropped. If the swap throws, the job reloads the table only to decide the outcome:
 *
 * <pre>
 *   the table has our snapshot               committed
 *   swap refused, other rows or columns      not committed: a concurrent writer has won
 *   swap refused, the same rows and columns  only properties, history or other partitions have changed: rebase and retry
 *   anything else                            unknown
 * </pre>
 */
final class TableCommit implements PendingCommit {
    private final TableOutput output;
    private final Replacement replacement;
    private final JobDescription job;
    private final String jobId = UUID.randomUUID().toString();
    private final boolean existed;
    private final Replacement.Start start;
    private final JobFiles folder;
    private PendingMetadata pending;
    private boolean swapSent;
    private Optional<RuntimeException> refusal = Optional.empty();

    TableCommit(TableOutput output, Replacement replacement, JobDescription job, Optional<Table> found) {
        this.output = output;
        this.replacement = replacement;
        this.job = job;
        this.existed = found.isPresent();
        this.pending = replacement.prepare(found);
        this.start = replacement.start(found, pending);
        this.folder = output.dataFolder(pending).begin(jobId);
    }

    @Override
    public StagingArea staging() {
        return folder.staging();
    }

    /** Adds the table's field ids to the schema. Readers find a column by its id, which survives a rename. */
    @Override
    public ResultLayout adaptLayout(ResultLayout layout) {
        return layout.withStatistics()
                .withVersion1Encodings()
                .annotated(schema -> ParquetSchemaUtil.applyNameMapping(
                        schema, MappingUtil.create(pending.table().schema())));
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        // Empty files are left out, because a table's metadata has its columns.
        List<DataFile> winners = files.stream().filter(file -> file.rows() > 0).toList();
        Manifest manifest = Manifest.of(jobId, job, winners, report);
        keepOnly(winners);
        steps.accept(CommitStep.STAGED);
        var listed = entries(winners);
        Map<String, String> summary = SnapshotManifest.summary(manifest, replacement.partition());
        for (int attempt = 1; ; attempt++) {
            Optional<Table> found = reload();
            if (hasOurSnapshot(found)) {
                break;
            }
            if (found.isPresent() && !start.holdsIn(found)) {
                return output.earlierResult(job, found.get(), "was taken during this job by");
            }
            rebase(found, attempt);
            Snapshot snapshot = pending.addSnapshot(replacement.partition(), listed, summary);
            output.records().of(manifest).forEach(pending::setProperty);
            forceManifests();
            steps.accept(CommitStep.CHECKED);
            // Check once more before the swap: a job that has sent nothing can still delete its files.
            if (start.holdsIn(reload()) && swap(snapshot)) {
                break;
            }
        }
        output.metadataFiles(pending).forceCommitted(output);
        steps.accept(CommitStep.PUBLISHED);
        return new Committed(manifest, false);
    }

    @Override
    public void close() {
        if (!swapSent) {
            Uninterrupted.run(this::deleteFiles);
        }
    }

    private List<org.apache.iceberg.DataFile> entries(List<DataFile> files) {
        Table table = pending.table();
        FileMetrics metrics = new FileMetrics(output.fileSchema(table), MetricsConfig.forTable(table));
        StructLike partition = replacement.partition().tuple(table.spec());
        return files.stream()
                .map(file -> DataFiles.builder(table.spec())
                        .withPath(folder.location(file))
                        .withPartition(partition)
                        .withFormat(FileFormat.PARQUET)
                        .withFileSizeInBytes(file.bytes())
                        .withMetrics(metrics.of(file))
                        .withSplitOffsets(file.statistics().rowGroupOffsets())
                        .build())
                .toList();
    }

    private void deleteFiles() {
        try {
            folder.delete();
            pending.discard();
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(TableCommit.class)
                    .warn("Files that no snapshot names remain in " + folder.folder(), e);
        }
    }

    private void keepOnly(List<DataFile> winners) {
        try {
            folder.keepOnly(winners);
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    private void forceManifests() {
        try {
            output.metadataFiles(pending).force();
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    /**
     * Rebuilds the pending metadata on the table's current history, properties and other partitions. Creating a table
     * is tried only once.
     */
    private void rebase(Optional<Table> found, int attempt) {
        if (found.isPresent() && attempt <= replacement.attempts()) {
            pending = replacement.prepare(found);
        } else if (existed || attempt > 1) {
            throw StorageFailure.committing(
                    output,
                    refusal.orElseGet(() -> new IllegalStateException("Another program dropped or changed it")));
        }
    }

    /** Returns whether the swap succeeded, or throws COMMIT_UNKNOWN. */
    private boolean swap(Snapshot snapshot) {
        swapSent = true;
        try {
            pending.swap();
            return true;
        } catch (RuntimeException failure) {
            // Reload even after a refusal, which may be the reply to a retry of a swap that had succeeded.
            Optional<Table> found = reload();
            if (hasOurSnapshot(found)) {
                return true;
            }
            if (!(failure instanceof CleanableFailure || failure instanceof AlreadyExistsException)
                    || found.filter(table -> mayHaveExpired(snapshot, table)).isPresent()) {
                throw StorageFailure.unknown(output, failure);
            }
            refusal = Optional.of(failure);
            return false;
        }
    }

    private Optional<Table> reload() {
        try {
            return output.find();
        } catch (RuntimeException unreachable) {
            throw swapSent
                    ? StorageFailure.unknown(output, unreachable)
                    : StorageFailure.committing(output, unreachable);
        }
    }

    private boolean hasOurSnapshot(Optional<Table> found) {
        return found.stream()
                .flatMap(table -> StreamSupport.stream(table.snapshots().spliterator(), false))
                .anyMatch(snapshot -> SnapshotManifest.isOf(snapshot, jobId));
    }

    /**
     * Whether our snapshot may have been committed and then expired, while this process was paused. That is ruled out
     * only if its sequence number is unused or another snapshot's. Format version 1 has no sequence numbers.
     */
    private static boolean mayHaveExpired(Snapshot ours, Table table) {
        TableMetadata metadata = ((HasTableOperations) table).operations().current();
        if (metadata.formatVersion() == 1) {
            return true;
        }
        List<Snapshot> history = metadata.snapshots();
        return history.stream().anyMatch(other -> other.sequenceNumber() > ours.sequenceNumber())
                && history.stream().noneMatch(other -> other.sequenceNumber() == ours.sequenceNumber());
    }
}
