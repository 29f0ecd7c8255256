package io.evenjoin.storage.commit;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Daemons;
import io.evenjoin.storage.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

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
public final class Commit implements PendingCommit {
    static final String SUCCESS_MARKER = "_SUCCESS";

    private static final int WRITE_ATTEMPTS = 2;

    private enum State {
        OPEN,
        UNKNOWN,
        CLOSED
    }

    private final Destination destination;
    private final Store store;
    private final JobFolder folder;
    private final Closeable lease;
    private final Job job;
    private final Optional<Occupant> replaced;
    private State state = State.OPEN;

    private Commit(Destination destination, Job job, Optional<Occupant> replaced) throws IOException {
        this.destination = destination;
        this.store = destination.store();
        this.folder = JobFolder.forNewJob(store, destination.name());
        this.job = job;
        this.replaced = replaced;
        this.lease = store.lease(folder.lease());
    }

    static Commit begin(Destination destination, Job job, Optional<Occupant> replaced) throws IOException {
        Daemons.named("evenjoin-manifest").newThread(Manifest::writer).start();
        destination.store().makeRoot();
        Commit commit = new Commit(destination, job, replaced);
        try {
            commit.store.makeFolder(commit.folder.staging());
            commit.store.makeFolder(commit.folder.attempts());
            return commit;
        } catch (IOException e) {
            commit.close();
            throw e;
        }
    }

    @Override
    public Staging staging() {
        return Staging.of(store.root(), folder.attempts(), folder.jobId(), destination.hadoop());
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        Manifest manifest = Manifest.of(folder.jobId(), job, files, report);
        try {
            store.gather(
                    folder.attempts(), files.stream().map(DataFile::baseName).collect(toSet()), folder.result());
            PartitionFolders.arrange(store, folder.result(), files);
            steps.accept(CommitStep.STAGED);
            complete(manifest);
            steps.accept(CommitStep.CHECKED);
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
                new Sweeper(store).sweep();
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Commit.class).warn("The next job removes " + folder.staging(), e);
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void complete(Manifest manifest) throws IOException {
        write(folder.result() + "/" + Manifest.FILE_NAME, manifest.toJson());
        store.create(folder.result() + "/" + SUCCESS_MARKER).close();
        Occupant staged = Occupant.of(store.listDurable(folder.result()));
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

    /** False if another job has committed here since this one began. {@link Rivals} explains the order of the steps. */
    private boolean makeRoom(Consumer<CommitStep> steps) throws IOException {
        Rivals rivals = new Rivals(folder);
        while (true) {
            if (replaced.isPresent()) {
                folder.prepareToSetAside();
            }
            List<JobFolder> fromEarlierGaps = rivals.atGap();
            Optional<Occupant> occupant = destination.occupant();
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
                return Occupant.of(store, folder.previous()).equals(replaced);
            }
        }
    }

    private boolean moveIntoPlace() {
        state = State.UNKNOWN;
        try {
            boolean published = renameResult() || wasPublishedAfterAll();
            if (published) {
                store.force("");
            }
            state = State.OPEN;
            return published;
        } catch (IOException e) {
            throw StorageFailure.unknown(destination, e);
        }
    }

    private boolean renameResult() {
        try {
            return store.rename(folder.result(), destination.name());
        } catch (IOException answerLost) {
            return false;
        }
    }

    private boolean wasPublishedAfterAll() throws IOException {
        folder.fence();
        return folder.resultHasLeft()
                || (destination.occupant().isPresent()
                        && destination.readManifest().map(Manifest::jobId).equals(Optional.of(folder.jobId())));
    }

    private Optional<Committed> rivalsResult() throws IOException {
        close();
        new Sweeper(store).settle(destination.name());
        Optional<Occupant> rival = destination.occupant();
        return rival.isEmpty() || rival.equals(replaced)
                ? Optional.empty()
                : Optional.of(destination.earlierResult(job, rival.get(), "was taken during this job by"));
    }
}
