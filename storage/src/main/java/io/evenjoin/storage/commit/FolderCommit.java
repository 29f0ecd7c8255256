package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One job's way from staged files to a result. {@link JobFolder} draws the folders.
 *
 * <pre>
 *   attempts/ --gather winners--> result/ --add manifest, force, check--> [OUT -> previous/] --> result/ -> OUT
 *                         STAGED                                  CHECKED           SET_ASIDE         PUBLISHED
 * </pre>
 *
 * The last rename is the commit. It fails if OUT exists, so of two racing jobs one wins; and a job sets aside only what
 * it found when it began, so the same holds for two that overwrite. If the rename's answer is lost, the job fences its
 * own folder and looks whether the result has left. If even that fails, the outcome is unknown and all stays as it is.
 */
public final class FolderCommit implements PendingCommit {
    private final FolderOutput destination;
    private final Store store;
    private final StagedResult staged;
    private final JobFolder folder;
    private final Optional<ExistingOutput> replaced;

    FolderCommit(FolderOutput destination, JobDescription job, Optional<ExistingOutput> replaced) throws IOException {
        this.destination = destination;
        this.store = destination.store();
        this.staged = StagedResult.begin(destination, job);
        this.folder = staged.folder();
        this.replaced = replaced;
    }

    @Override
    public StagingFolder staging() {
        return staged.staging();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            Manifest manifest = staged.complete(files, report, steps);
            if (makeRoom(steps) && moveIntoPlace()) {
                steps.accept(CommitStep.PUBLISHED);
                return new Committed(manifest, false);
            }
            return rivalsResult().orElseThrow(() -> new IOException("the staging folder was taken for a dead job's"));
        } catch (IOException e) {
            throw StorageFailure.committing(destination, e);
        }
    }

    @Override
    public void close() {
        staged.close();
    }

    /** False if another job has committed here since this one began. {@link ConcurrentWriters} explains the order of the steps. */
    private boolean makeRoom(Consumer<CommitStep> steps) throws IOException {
        ConcurrentWriters rivals = new ConcurrentWriters(folder);
        while (true) {
            if (replaced.isPresent()) {
                folder.prepareToSetAside();
            }
            List<JobFolder> fromEarlierGaps = rivals.atGap();
            Optional<ExistingOutput> occupant = destination.occupant();
            if (occupant.isEmpty()) {
                folder.enterGap();
                rivals.callOff();
                return !rivals.holdOtherThan(replaced);
            }
            if (!occupant.equals(replaced)) {
                return false;
            }
            rivals.remove(fromEarlierGaps);
            if (store.rename(destination.name(), folder.previous())) {
                steps.accept(CommitStep.SET_ASIDE);
                rivals.callOff();
                // Another program may have written there since the look. Its files then go straight back.
                return ExistingOutput.of(store, folder.previous()).equals(replaced);
            }
        }
    }

    private boolean moveIntoPlace() {
        staged.outcomeUnknown();
        try {
            boolean published = renameResult();
            if (published) {
                store.force("");
            }
            staged.outcomeKnown();
            return published;
        } catch (IOException e) {
            throw StorageFailure.unknown(destination, e);
        }
    }

    private boolean renameResult() throws IOException {
        boolean renamed;
        try {
            renamed = store.rename(folder.result(), destination.name());
        } catch (IOException answerLost) {
            if (wasPublishedAfterAll()) {
                return true;
            }
            if (folder.resultHasStayed()) {
                return false;
            }
            // The folder has been swept away, and the result may have been published and overwritten since.
            throw answerLost;
        }
        return renamed || wasPublishedAfterAll();
    }

    private boolean wasPublishedAfterAll() throws IOException {
        folder.fence();
        return folder.resultHasLeft()
                || (destination.occupant().isPresent()
                        && destination.readManifest().map(Manifest::jobId).equals(Optional.of(folder.jobId())));
    }

    private Optional<Committed> rivalsResult() throws IOException {
        close();
        new DeadJobCleaner(store).settle(destination.name());
        Optional<ExistingOutput> rival = destination.occupant();
        return rival.isEmpty() || rival.equals(replaced)
                ? Optional.empty()
                : Optional.of(destination.earlierResult(staged.job(), rival.get(), "was taken during this job by"));
    }
}
