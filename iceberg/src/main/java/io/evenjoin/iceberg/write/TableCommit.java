package io.evenjoin.iceberg.write;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.Job;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.store.DurableFolder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.slf4j.LoggerFactory;

/**
 * One job's way from its files to a snapshot.
 *
 * <pre>
 *   delete the losers' files --> read the winners' footers, write manifests --> swap the catalog's pointer
 *                          STAGED                                       CHECKED                     PUBLISHED
 * </pre>
 *
 * The swap is the commit. If it throws, the job looks at the table:
 *
 * <pre>
 *   it has our snapshot           committed after all
 *   other rows than we found      a rival has won, so our swap never can: clean up
 *   the same rows, swap rejected  only its properties or history changed: propose again
 *   anything else, or no answer   unknown, since the swap may still arrive: all stays as it is
 * </pre>
 */
final class TableCommit implements PendingCommit {
    private static final int SWAPS = 5;

    private final TableOutput output;
    private final Job job;
    private final String jobId = UUID.randomUUID().toString();
    private final Optional<Content> replaced;
    private final JobFiles folder;
    private final Optional<DurableFolder> durable;
    private Proposal proposal;
    private boolean mayBeCommitted;

    /** Equal as long as a table has the same rows and columns, and has given out no new field id. */
    private record Content(UUID table, Optional<Long> snapshot, int schemaId, int lastFieldId) {
        static Content of(Table table) {
            return new Content(
                    table.uuid(),
                    Optional.ofNullable(table.currentSnapshot()).map(Snapshot::snapshotId),
                    table.schema().schemaId(),
                    ((HasTableOperations) table).operations().current().lastColumnId());
        }
    }

    TableCommit(TableOutput output, Job job, Optional<Table> found) {
        this.output = output;
        this.job = job;
        this.replaced = found.map(Content::of);
        this.proposal = output.propose(found);
        this.folder =
                new JobFiles(proposal.io(), proposal.table().locationProvider().newDataLocation(jobId));
        try {
            this.durable = output.durable(folder.folder());
            if (durable.isPresent()) {
                durable.get().make();
            }
        } catch (IOException e) {
            throw StorageFailure.opening(folder.folder(), e);
        }
    }

    @Override
    public StagingArea staging() {
        return folder;
    }

    /** Readers find a column by its field id, which outlives a change of its name. */
    @Override
    public ResultLayout adopt(ResultLayout layout) {
        return layout.labelled(schema -> ParquetSchemaUtil.applyNameMapping(
                schema, MappingUtil.create(proposal.table().schema())));
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        // A table knows its columns without a file.
        List<DataFile> winners = files.stream().filter(file -> file.rows() > 0).toList();
        Manifest manifest = Manifest.of(jobId, job, winners, report);
        keepOnly(winners);
        steps.accept(CommitStep.STAGED);
        var listed = new Footers(folder, proposal.table()).describe(winners);
        Map<String, String> summary = SnapshotManifest.summary(manifest);
        for (int swaps = 1; ; swaps++) {
            Snapshot snapshot = proposal.fill(listed, summary);
            steps.accept(CommitStep.CHECKED);
            Optional<Rejection> rejection = swap(snapshot);
            if (rejection.isEmpty()) {
                steps.accept(CommitStep.PUBLISHED);
                return new Committed(manifest, false);
            }
            Optional<Table> found = rejection.get().found();
            if (found.isPresent() && !holdsWhatWeFound(found)) {
                return output.earlierResult(job, found.get(), "was taken during this job by");
            }
            if (found.isEmpty() || swaps == SWAPS) {
                throw StorageFailure.committing(output, rejection.get().reason());
            }
            proposal.discard();
            proposal = output.propose(found);
        }
    }

    @Override
    public void close() {
        if (mayBeCommitted) {
            return;
        }
        boolean interrupted = Thread.interrupted();
        try {
            folder.delete();
            proposal.discard();
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(TableCommit.class)
                    .warn("Files that no snapshot names remain in " + folder.folder(), e);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void keepOnly(List<DataFile> winners) {
        try {
            folder.deleteAllBut(winners.stream().map(DataFile::name).collect(toSet()));
            if (durable.isPresent()) {
                durable.get().confirm();
            }
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    /** A swap that has certainly not happened, and the table as it was just after. */
    private record Rejection(RuntimeException reason, Optional<Table> found) {}

    private Optional<Rejection> swap(Snapshot snapshot) {
        mayBeCommitted = true;
        try {
            proposal.swap();
            return Optional.empty();
        } catch (RuntimeException failure) {
            Optional<Table> found = lookAfter(failure);
            if (found.map(table -> table.snapshot(snapshot.snapshotId())).isPresent()) {
                return Optional.empty();
            }
            boolean mayStillArrive = !(failure instanceof CleanableFailure) && holdsWhatWeFound(found);
            if (mayStillArrive
                    || found.filter(table -> mayHaveExpired(snapshot, table)).isPresent()) {
                throw StorageFailure.unknown(output, failure);
            }
            mayBeCommitted = false;
            return Optional.of(new Rejection(failure, found));
        }
    }

    /** Even a rejection needs the look: it may answer a client's own repeat of a swap that had succeeded. */
    private Optional<Table> lookAfter(RuntimeException failure) {
        try {
            return output.find();
        } catch (RuntimeException silence) {
            failure.addSuppressed(silence);
            throw StorageFailure.unknown(output, failure);
        }
    }

    /**
     * A client may be paused for days. It has lost only if its place in the history is still free, or a rival's. Format
     * version 1 does not number those places, so there it can never be sure.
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

    private boolean holdsWhatWeFound(Optional<Table> found) {
        return found.map(Content::of).equals(replaced);
    }
}
