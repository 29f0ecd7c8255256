package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds a staged result to an existing folder. No file system adds many files atomically, so a reader may see only some
 * of them. In the end the folder has all of them or none:
 *
 * <pre>
 *   stage --> await earlier appends  --> make appending/ --> move, move, ... --> last move --> force
 *                                                            `- rolled back -'   the commit
 * </pre>
 *
 * <p>An append that stops before its last move is rolled back by {@link JobFolder#remove}, which the job itself calls,
 * or the next job if this one has died. So a failed append that is run again adds its rows once. Staging, fencing and
 * the three outcomes are those of {@link FolderCommit}.
 */
record AppendCommit(AppendOutput output, StagedResult staged) implements PendingCommit {
    @Override
    public StagingArea staging() {
        return staged.staging();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            new ConcurrentWriters(staged.folder()).awaitAppends();
            Manifest manifest = staged.complete(files, report, steps);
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

    private void moveIntoPlace(AppendedFiles files) throws IOException {
        JobFolder folder = staged.folder();
        staged.outcomeUnknown();
        try {
            files.moveFrom(folder.result());
            folder.store().rename(folder.result() + "/" + StagedResult.SUCCESS_MARKER, StagedResult.SUCCESS_MARKER);
        } catch (IOException failure) {
            if (!fenceAndCheckComplete(failure, files)) {
                staged.outcomeKnown();
                throw failure;
            }
        }
        try {
            files.force();
        } catch (IOException e) {
            throw AppendOutput.unknown(output, e);
        }
        staged.outcomeKnown();
    }

    /** Fences the moves that are still in flight, and rolls the append back unless the last one has happened. */
    private boolean fenceAndCheckComplete(IOException failure, AppendedFiles files) {
        try {
            staged.folder().remove();
            return files.areInPlace();
        } catch (IOException unreachable) {
            failure.addSuppressed(unreachable);
            throw AppendOutput.unknown(output, failure);
        }
    }
}
