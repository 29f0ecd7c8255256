package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** A running job's {@link JobFolder} and its lease. A commit or an append publishes the result that is staged there. */
final class StagedResult implements AutoCloseable {
    static final String SUCCESS_MARKER = "_SUCCESS";

    private static final int WRITE_ATTEMPTS = 2;

    private enum State {
        OPEN,
        UNKNOWN,
        CLOSED
    }

    private final FolderOutput destination;
    private final Store store;
    private final JobFolder folder;
    private final Closeable lease;
    private final JobDescription job;
    private State state = State.OPEN;

    private StagedResult(FolderOutput destination, JobDescription job) throws IOException {
        this.destination = destination;
        this.store = destination.store();
        this.folder = JobFolder.forNewJob(store, destination.name());
        this.job = job;
        this.lease = store.lease(folder.lease());
    }

    static StagedResult begin(FolderOutput destination, JobDescription job) throws IOException {
        DaemonThreads.named("evenjoin-manifest").newThread(Manifest::writer).start();
        destination.store().makeRoot();
        StagedResult staged = new StagedResult(destination, job);
        try {
            staged.store.makeFolder(staged.folder.staging());
            staged.store.makeFolder(staged.folder.attempts());
            return staged;
        } catch (IOException e) {
            staged.close();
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
        return StagingFolder.of(store.root(), folder.attempts(), folder.jobId(), destination.hadoop());
    }

    /** Makes {@link JobFolder#result} hold exactly these files and their manifest, durably. */
    Manifest complete(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) throws IOException {
        Manifest manifest = Manifest.of(folder.jobId(), job, files, report);
        store.gather(folder.attempts(), files.stream().map(DataFile::baseName).collect(toSet()), folder.result());
        PartitionFolders.arrange(store, folder.result(), files);
        steps.accept(CommitStep.STAGED);
        writeAndCheck(manifest);
        steps.accept(CommitStep.CHECKED);
        return manifest;
    }

    /** From now on, {@link #close} deletes nothing. */
    void outcomeUnknown() {
        state = State.UNKNOWN;
    }

    void outcomeKnown() {
        state = State.OPEN;
    }

    @Override
    public void close() {
        boolean interrupted = Thread.interrupted();
        State before = state;
        state = State.CLOSED;
        try {
            try (lease) {
                if (before == State.OPEN) {
                    folder.remove();
                }
            }
            if (before == State.OPEN) {
                new DeadJobCleaner(store).sweep();
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(StagedResult.class).warn("The next job removes " + folder.staging(), e);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void writeAndCheck(Manifest manifest) throws IOException {
        write(folder.result() + "/" + Manifest.FILE_NAME, manifest.toJson());
        store.create(folder.result() + "/" + SUCCESS_MARKER).close();
        ExistingOutput staged = ExistingOutput.of(store.listDurable(folder.result()));
        if (staged.entries().size() != manifest.files().size() || !staged.isExactly(manifest.files())) {
            throw StorageFailure.countsDisagree(
                    "The staged files' names or sizes are not those that the tasks reported");
        }
    }

    /** Tries again, because a data node that fails just now should cost this file and not the whole job. */
    private void write(String file, byte[] content) throws IOException {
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
