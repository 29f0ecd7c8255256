package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds a staged result to an existing folder. No file system adds many files in one step, so a reader may see only some
 * of them. But in the end the folder has all or none:
 *
 * <pre>
 *   stage --> settle earlier appends --> make appending/ --> move, move, ... --> last move --> force
 *                                                            `- rolled back -'   the commit
 * </pre>
 *
 * An append that stops before its last move is rolled back by {@link JobFolder#remove}: by the job itself, or if that has
 * died by the next one. So running a failed append again adds its rows once.
 */
record AppendCommit(AppendOutput output, StagedResult staged) implements PendingCommit {
    @Override
    public StagingArea staging() {
        return staged.staging();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            new ConcurrentWriters(staged.folder()).settleAppends();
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
            if (!isCompleteAfter(failure, files)) {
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

    /** Stops any move that is still on its way, and rolls the append back unless the last was made. */
    private boolean isCompleteAfter(IOException failure, AppendedFiles files) {
        try {
            staged.folder().remove();
            return files.areInPlace();
        } catch (IOException silence) {
            failure.addSuppressed(silence);
            throw AppendOutput.unknown(output, failure);
        }
    }
}
