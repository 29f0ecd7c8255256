package io.evenjoin.iceberg.write;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.commit.CommitStep;
import io.evenjoin.storage.commit.Committed;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.ResultLayout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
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
 *   delete the losers' files --> read footers, write manifests --> look for a rival --> swap the catalog's pointer
 *                          STAGED                           CHECKED                                      PUBLISHED
 * </pre>
 *
 * The swap is the commit. <b>Once it has been sent, nothing is deleted.</b> A copy of the request may be on its way for
 * any time, and no state of the table proves that it will be refused: a rival's snapshot can be rolled back, and a
 * rival's table dropped. If the swap throws, the job looks at the table only to choose its answer:
 *
 * <pre>
 *   it has our snapshot                      committed after all
 *   swap refused, other rows or columns      a rival has won
 *   swap refused, the same rows and columns  only its properties or history changed: propose again
 *   anything else                            unknown
 * </pre>
 */
final class TableCommit implements PendingCommit {
    private static final int ATTEMPTS = 5;

    private final TableOutput output;
    private final JobDescription job;
    private final String jobId = UUID.randomUUID().toString();
    private final Optional<Content> replaced;
    private final JobFiles folder;
    private PendingMetadata proposal;
    private boolean swapSent;
    private Optional<RuntimeException> refusal = Optional.empty();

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

    TableCommit(TableOutput output, JobDescription job, Optional<Table> found) {
        this.output = output;
        this.job = job;
        this.replaced = found.map(Content::of);
        this.proposal = output.propose(found);
        this.folder = output.beginFiles(proposal, jobId);
    }

    @Override
    public StagingArea staging() {
        return folder.staging();
    }

    /** Readers find a column by its field id, which outlives a change of its name. */
    @Override
    public ResultLayout adaptLayout(ResultLayout layout) {
        return layout.annotated(schema -> ParquetSchemaUtil.applyNameMapping(
                schema, MappingUtil.create(proposal.table().schema())));
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        // A table knows its columns without a file.
        List<DataFile> winners = files.stream().filter(file -> file.rows() > 0).toList();
        Manifest manifest = Manifest.of(jobId, job, winners, report);
        keepOnly(winners);
        steps.accept(CommitStep.STAGED);
        var listed = new DataFileFactory(folder, proposal.table()).describe(winners);
        Map<String, String> summary = SnapshotManifest.summary(manifest);
        for (int attempt = 1; ; attempt++) {
            Optional<Table> found = look();
            if (hasOurSnapshot(found)) {
                break;
            }
            if (found.isPresent() && !isUnchanged(found)) {
                return output.earlierResult(job, found.get(), "was taken during this job by");
            }
            renewProposal(found, attempt);
            Snapshot snapshot = proposal.fill(listed, summary);
            steps.accept(CommitStep.CHECKED);
            // A job that sees its rival before it sends anything can still clean up.
            if (isUnchanged(look()) && swap(snapshot)) {
                break;
            }
        }
        steps.accept(CommitStep.PUBLISHED);
        return new Committed(manifest, false);
    }

    @Override
    public void close() {
        if (swapSent) {
            return;
        }
        boolean interrupted = Thread.interrupted();
        try {
            folder.delete();
            proposal.discard();
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(TableCommit.class)
                    .warn("Files that no snapshot names remain in " + folder.location(""), e);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void keepOnly(List<DataFile> winners) {
        try {
            folder.keepOnly(winners.stream().map(DataFile::name).collect(toSet()));
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    /** Builds on the table's present history and properties. A new table is proposed only once. */
    private void renewProposal(Optional<Table> found, int attempt) {
        if (found.isPresent() && attempt <= ATTEMPTS) {
            proposal = output.propose(found);
        } else if (replaced.isPresent() || attempt > 1) {
            throw StorageFailure.committing(
                    output,
                    refusal.orElseGet(() -> new IllegalStateException("Another program dropped or changed it")));
        }
    }

    /** False if the catalog refused it. */
    private boolean swap(Snapshot snapshot) {
        swapSent = true;
        try {
            proposal.swap();
            return true;
        } catch (RuntimeException failure) {
            // Even a refusal needs the look: it may answer a repeat of a swap that had succeeded.
            Optional<Table> found = look();
            if (hasOurSnapshot(found)) {
                return true;
            }
            if (!(failure instanceof CleanableFailure)
                    || found.filter(table -> mayHaveExpired(snapshot, table)).isPresent()) {
                throw StorageFailure.unknown(output, failure);
            }
            refusal = Optional.of(failure);
            return false;
        }
    }

    private Optional<Table> look() {
        try {
            return output.find();
        } catch (RuntimeException silence) {
            throw swapSent ? StorageFailure.unknown(output, silence) : StorageFailure.committing(output, silence);
        }
    }

    private boolean hasOurSnapshot(Optional<Table> found) {
        return found.stream()
                .flatMap(table -> StreamSupport.stream(table.snapshots().spliterator(), false))
                .anyMatch(snapshot -> SnapshotManifest.isOf(snapshot, jobId));
    }

    private boolean isUnchanged(Optional<Table> found) {
        return found.map(Content::of).equals(replaced);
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
}
