package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * A running job's {@link JobFolder} and lease. {@link FolderCommit} and {@link InPlaceCommit} stage their files here.
 */
final class StagedResult implements AutoCloseable {
    static final String SUCCESS_MARKER = "_SUCCESS";

    private static final int WRITE_ATTEMPTS = 2;

    private enum State {
        OPEN,
        UNKNOWN,
        CLOSED
    }

    private final FolderOutput output;
    private final Store store;
    private final JobFolder folder;
    private final Closeable lease;
    private final JobDescription job;
    private State state = State.OPEN;
    /** Both are null unless the job may be resumed. */
    private ProgressLog progress;

    private WorkId work;
    /** Whether such a job has all its files, and so needs no other run's. */
    private boolean isComplete;

    private StagedResult(FolderOutput output, JobDescription job, JobFolder folder) throws IOException {
        this.output = output;
        this.store = output.store();
        this.folder = folder;
        this.job = job;
        this.lease = takeLease();
    }

    /** Makes the root only once it is known not to be set aside, since the old one could then never go back. */
    private Closeable takeLease() throws IOException {
        try {
            return store.lease(folder.lease());
        } catch (NoSuchFileException | FileNotFoundException noRoot) {
            FoldersAbove.restore(output.hadoop(), output.path());
            store.makeRoot();
            return store.lease(folder.lease());
        }
    }

    static StagedResult begin(FolderOutput output, JobDescription job) throws IOException {
        DaemonThreads.named("evenjoin-manifest").newThread(Manifest::writer).start();
        StagedResult staged = new StagedResult(output, job, JobFolder.forNewJob(output.store(), output.name()));
        try {
            staged.folder.create();
            staged.store.makeFolder(staged.folder.attempts());
            return staged;
        } catch (IOException e) {
            staged.close();
            throw e;
        }
    }

    /** Makes a fenced job's staging directory this job's own. Of several jobs that try, one succeeds. */
    static StagedResult takeOver(FolderOutput output, JobDescription job, JobFolder dead) throws IOException {
        StagedResult staged = new StagedResult(output, job, dead.forSuccessor());
        try {
            if (!staged.folder.takeOver(dead)) {
                throw new IOException("another job is finishing the same interrupted write");
            }
            staged.store.force("");
            return staged;
        } catch (IOException e) {
            staged.close();
            throw e;
        }
    }

    /** For a {@link FirstCommit}: moves the staging directory from beside the output folder into it. */
    StagedResult moveTo(FolderOutput inside) throws IOException {
        store.rename(folder.result() + "/" + Manifest.HIDDEN_NAME, folder.result() + "/" + Manifest.FILE_NAME);
        store.force(folder.result());
        StagedResult moved =
                new StagedResult(inside, job, new JobFolder(inside.store(), inside.name(), folder.jobId()));
        try {
            if (!store.rename(folder.directory(), output.name() + "/" + moved.folder.directory())) {
                throw new IOException("another job took this one for dead");
            }
            store.force("");
            return moved;
        } catch (IOException e) {
            moved.close();
            throw e;
        }
    }

    JobDescription job() {
        return job;
    }

    JobFolder folder() {
        return folder;
    }

    StagingFolder staging() {
        return StagingFolder.of(store.root(), folder.attempts(), folder.jobId(), output.hadoop());
    }

    /** See {@link PendingCommit#resume}. */
    ProgressLog resume(WorkId id) {
        work = id;
        progress = new ProgressLog(this, id);
        try {
            if (new UnfinishedJobs(folder).takeOver(id)) {
                progress.recover();
            }
            return progress;
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    void discardProgress() {
        if (progress != null) {
            progress.discard();
        }
    }

    /** Makes {@link JobFolder#result} hold exactly these files and their manifest, durably. */
    Manifest complete(List<DataFile> files, JoinReport report, String manifestName, Consumer<CommitStep> steps)
            throws IOException {
        Manifest manifest = Manifest.of(folder.jobId(), job, files, report);
        store.gather(folder.attempts(), files.stream().map(DataFile::baseName).collect(toSet()), folder.result());
        PartitionFolders.arrange(store, folder.result(), files);
        steps.accept(CommitStep.STAGED);
        writeAndCheck(manifest, manifestName);
        FoldersAbove.awaitReplacements(output.hadoop(), output.path());
        if (progress != null) {
            progress.end();
            isComplete = true;
        }
        return manifest;
    }

    /** Records the moves durably, before the first of them. */
    void beginMoves(Moves moves) throws IOException {
        write(folder.movesFile(), moves.toJson());
        store.force(folder.movesFile());
        folder.force();
    }

    /**
     * Deletes the losing attempts' files and the replaced partitions. What it cannot delete is left to {@link #close}.
     */
    void deleteSpareFiles() {
        try {
            store.delete(folder.attempts());
            store.delete(folder.staging() + JobFolder.ASIDE);
        } catch (IOException e) {
            LoggerFactory.getLogger(StagedResult.class).debug("Could not yet empty {}", folder.staging(), e);
        }
    }

    /** Marks the outcome as unknown: until {@link #outcomeKnown}, {@link #close} deletes nothing. */
    void outcomeUnknown() {
        state = State.UNKNOWN;
    }

    void outcomeKnown() {
        state = State.OPEN;
    }

    @Override
    public void close() {
        Uninterrupted.run(this::cleanUp);
    }

    private void cleanUp() {
        State before = state;
        state = State.CLOSED;
        try {
            try (lease) {
                if (before == State.OPEN) {
                    folder.remove();
                }
            }
            if (before == State.OPEN) {
                new DeadJobCleaner(store).cleanUp();
                if (isComplete) {
                    new UnfinishedJobs(folder).discardRunsOf(work);
                }
            }
        } catch (IOException | RuntimeException e) {
            // The job may have committed, and a failure here would make its caller run it again.
            LoggerFactory.getLogger(StagedResult.class).warn("The next job removes " + folder.staging(), e);
        }
    }

    private void writeAndCheck(Manifest manifest, String name) throws IOException {
        write(folder.result() + "/" + name, manifest.toJson());
        store.create(folder.result() + "/" + SUCCESS_MARKER).close();
        ExistingOutput staged = ExistingOutput.of(store.listDurable(folder.result()));
        if (staged.entries().size() != manifest.files().size() || !staged.isExactly(manifest.files())) {
            throw StorageFailure.countsDisagree(
                    "The staged files' names or sizes are not those that the tasks reported");
        }
    }

    void write(String file, byte[] content) throws IOException {
        write(store, file, content);
    }

    /** Writes a file with one retry, so that a data node that fails just now does not fail the whole job. */
    static void write(Store store, String file, byte[] content) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try (OutputStream stream = store.create(file)) {
                stream.write(content);
            } catch (IOException e) {
                if (attempt == WRITE_ATTEMPTS || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                store.delete(file);
                continue;
            }
            return;
        }
    }
}
