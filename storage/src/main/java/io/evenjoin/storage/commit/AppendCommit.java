package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a staged result to an existing folder. No file system adds many files atomically, so a reader may see only some
 * of them:
 *
 * <pre>
 *   stage --> undo interrupted runs --> make appending/ --> move, move, ... --> last move --> force
 *             of the same job                               `- interrupted -'   the commit
 * </pre>
 *
 * <p>An append that stops between its first move and its last is <i>interrupted</i>. Its rows stay, since a reader may
 * have seen them and acted on that, and so does its {@link JobFolder}, whose manifest lists them. Only a rerun of the
 * same job removes them, because only that is sure to add them again. Staging, fencing and the three outcomes are those
 * of {@link FolderCommit}; the outcome of an interrupted append is reported as unknown.
 */
record AppendCommit(AppendOutput output, StagedResult staged) implements PendingCommit {
    private static final Logger LOG = LoggerFactory.getLogger(AppendCommit.class);

    /** The moves that have happened cannot be undone, so one that fails is tried again. */
    private static final int MOVE_ATTEMPTS = 3;

    @Override
    public StagingArea staging() {
        return staged.staging();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            Manifest manifest = staged.complete(files, report, steps);
            settleInterruptedAppends();
            staged.folder().beginAppending();
            moveIntoPlace(new AppendedFiles(staged.folder().store(), files));
            steps.accept(CommitStep.PUBLISHED);
            return new Committed(manifest, false);
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    @Override
    public void close() {
        staged.close();
    }

    private void settleInterruptedAppends() throws IOException {
        ConcurrentWriters writers = new ConcurrentWriters(staged.folder());
        writers.awaitEarlierRuns(staged.job());
        for (JobFolder other : writers.interrupted()) {
            Optional<Manifest> manifest = other.manifest();
            if (manifest.isPresent() && staged.job().isRerunOf(manifest.get().job())) {
                AppendedFiles.of(other, manifest.get()).delete();
                other.remove();
            } else {
                LOG.warn(
                        "An earlier append to {} was interrupted, and only some of its rows are there, in the files "
                                + "with {} in their names. Running it again on the same input replaces them. If you "
                                + "have mended the folder yourself, delete {} in it.",
                        output,
                        other.jobId(),
                        other.fenced());
            }
        }
    }

    private void moveIntoPlace(AppendedFiles files) throws IOException {
        staged.outcomeUnknown();
        try {
            moveWithRetries(files);
        } catch (IOException failure) {
            if (fenceAndCheckUntouched(failure, files)) {
                staged.outcomeKnown();
                throw failure;
            }
            throw AppendOutput.unknown(output, failure);
        }
        staged.outcomeKnown();
    }

    private void moveWithRetries(AppendedFiles files) throws IOException {
        JobFolder folder = staged.folder();
        for (int attempt = 1; ; attempt++) {
            try {
                files.moveFrom(folder.result());
                folder.store().rename(folder.result() + "/" + StagedResult.SUCCESS_MARKER, StagedResult.SUCCESS_MARKER);
                files.force();
                return;
            } catch (IOException failure) {
                if (attempt == MOVE_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }

    /** Fences the moves that are still in flight, and returns whether none has happened. */
    private boolean fenceAndCheckUntouched(IOException failure, AppendedFiles files) {
        try {
            staged.folder().fence();
            return !files.anyIsInPlace();
        } catch (IOException unreachable) {
            failure.addSuppressed(unreachable);
            return false;
        }
    }
}
