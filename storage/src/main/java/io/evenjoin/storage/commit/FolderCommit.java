package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Commits one job's files to a folder. This comment is the whole protocol; {@link JobFolder} draws the folders that it
 * names, and OUT is the output folder.
 *
 * <pre>
 *   step             what happens                                                  where
 *   1 begin          clean up after dead jobs, and note what OUT holds             FolderOutput.begin
 *                    take a lease, and make the staging directory                  StagedResult.begin
 *   2 write          task attempts write to attempts/                              StagingFolder
 *   3 stage          move the winning attempts' files to result/       STAGED      StagedResult.complete
 *                    add the manifest, force to disk, check the sizes  CHECKED
 *   4 vacate OUT     fence concurrent writers                                      vacateOutput
 *                    to overwrite, rename OUT to aside/previous/       SET_ASIDE
 *   5 commit         rename result/ to OUT, and force that to disk     PUBLISHED   commitByRename
 *   6 clean up       delete the staging directory                                  JobFolder.remove
 * </pre>
 *
 * <p>The rename of step 5 is the commit. It fails if OUT exists, so of two concurrent jobs one wins. That holds for
 * overwrites too, because a job sets aside only what it found in step 1 ({@link ConcurrentWriters}). If the rename
 * fails or its reply is lost, the job fences its own staging directory, so that the rename cannot happen later, and
 * then checks whether result/ has moved. There are three outcomes:
 *
 * <pre>
 *   outcome         publish                  close
 *   committed       returns                  deletes the old result
 *   not committed   throws                   moves the old result back, and deletes the staged files
 *   unknown         throws COMMIT_UNKNOWN    changes nothing
 * </pre>
 *
 * <p>A job that lost to another run of the same job returns that run's result. After an unknown outcome or a crash, the
 * next job in the same parent folder performs step 6 once the lease has expired ({@link DeadJobCleaner}). It decides by
 * the same rule: the old result goes back to OUT unless result/ has moved.
 */
public final class FolderCommit implements PendingCommit {
    private final FolderOutput output;
    private final Store store;
    private final StagedResult staged;
    private final JobFolder folder;
    /** What OUT held when the job began, if the job overwrites it. */
    private final Optional<ExistingOutput> toReplace;

    FolderCommit(FolderOutput output, JobDescription job, Optional<ExistingOutput> toReplace) throws IOException {
        this.output = output;
        this.store = output.store();
        this.staged = StagedResult.begin(output, job);
        this.folder = staged.folder();
        this.toReplace = toReplace;
        try {
            if (toReplace.isPresent()) {
                store.requireDeletable(output.name());
            }
        } catch (IOException e) {
            staged.close();
            throw e;
        }
    }

    @Override
    public StagingFolder staging() {
        return staged.staging();
    }

    @Override
    public Optional<ProgressLog> resume(WorkId work) {
        return Optional.of(staged.resume(work.ofWholeFolder()));
    }

    @Override
    public void discardProgress() {
        staged.discardProgress();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            Manifest manifest = staged.complete(files, report, output.manifestName(), steps);
            if (output.table().isPresent()) {
                PendingCatalog.record(staged, output.table().get());
            }
            steps.accept(CommitStep.CHECKED);
            if (vacateOutput(steps) && commitByRename(false)) {
                steps.accept(CommitStep.PUBLISHED);
                return new Committed(manifest, false);
            }
            return concurrentResult()
                    .orElseThrow(() ->
                            new IOException("another job took this one for dead and removed its staging directory"));
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    @Override
    public void close() {
        staged.close();
    }

    StagedResult staged() {
        return staged;
    }

    /** Steps 4 and 5 for a staged job that has another way to commit if OUT has appeared. Returns whether it has committed. */
    boolean createIfAbsent(Consumer<CommitStep> steps) throws IOException {
        if (store.exists(output.name())) {
            return false;
        }
        steps.accept(CommitStep.CHECKED);
        return vacateOutput(steps) && commitByRename(true);
    }

    /**
     * Step 4: makes sure that OUT is absent. Returns false if another job has committed since this one began.
     * {@link ConcurrentWriters} explains the order of the calls.
     */
    private boolean vacateOutput(Consumer<CommitStep> steps) throws IOException {
        ConcurrentWriters writers = new ConcurrentWriters(folder);
        while (true) {
            if (toReplace.isPresent()) {
                folder.prepareToSetAside();
            }
            List<JobFolder> earlierSwaps = writers.inSwapWindow();
            Optional<ExistingOutput> existing = output.existingOutput();
            if (existing.isEmpty()) {
                folder.enterSwapWindow();
                writers.fenceOverwrites();
                return !writers.haveSetAsideOtherThan(toReplace);
            }
            if (!existing.equals(toReplace)) {
                return false;
            }
            writers.remove(earlierSwaps);
            if (store.rename(output.name(), folder.previous())) {
                steps.accept(CommitStep.SET_ASIDE);
                writers.fenceOverwrites();
                // Another program may have written to OUT since the check. If so, close() moves its files back.
                return ExistingOutput.of(store, folder.previous()).equals(toReplace);
            }
        }
    }

    /** Step 5. Returns whether the result was committed, or throws COMMIT_UNKNOWN. */
    private boolean commitByRename(boolean goesOn) {
        staged.outcomeUnknown();
        try {
            boolean published = renameResult(goesOn);
            if (published) {
                store.force("");
            }
            staged.outcomeKnown();
            return published;
        } catch (IOException | RuntimeException e) {
            throw StorageFailure.unknown(output, e);
        }
    }

    /** @param goesOn whether the job needs its staging directory after a rename that was refused */
    private boolean renameResult(boolean goesOn) throws IOException {
        boolean renamed;
        try {
            renamed = store.rename(folder.result(), output.name());
            if (!renamed && store.exists(folder.previous())) {
                // A metastore makes the folder of each partition that it is told of.
                PartitionFolders.deleteIfWithoutFiles(store, output.name());
                renamed = !store.exists(output.name()) && store.rename(folder.result(), output.name());
            }
        } catch (IOException replyLost) {
            if (fenceAndCheckPublished()) {
                return true;
            }
            if (folder.resultHasStayed()) {
                return false;
            }
            // Another job has cleaned up this folder. The result may have been published and overwritten since.
            throw replyLost;
        }
        return renamed || (!(goesOn && store.exists(folder.result())) && fenceAndCheckPublished());
    }

    private boolean fenceAndCheckPublished() throws IOException {
        folder.fence();
        return folder.resultHasLeft()
                || (output.existingOutput().isPresent()
                        && output.readManifest().map(Manifest::jobId).equals(Optional.of(folder.jobId())));
    }

    /** Returns the winner's result if it ran the same job, and throws if it ran another. Empty if no job has won. */
    private Optional<Committed> concurrentResult() throws IOException {
        close();
        new DeadJobCleaner(store).recover(output.name());
        Optional<ExistingOutput> winner = output.existingOutput();
        return winner.isEmpty() || winner.equals(toReplace)
                ? Optional.empty()
                : Optional.of(output.earlierResult(staged.job(), winner.get(), "was taken during this job by"));
    }
}
