package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * The other jobs for one output that have a {@link ProgressLog}. A job whose lease has expired is fenced as any other, so
 * it can add nothing if it wakes. But its staging directory stays, until one of these happens:
 *
 * <ul>
 *   <li>a job with the same {@link WorkId} moves it in place of its own, by one rename;
 *   <li>the same statement begins with other inputs or settings, or has all its files;
 *   <li>the record is older than {@link ProgressEntry#KEPT_FOR}.
 * </ul>
 */
record UnfinishedJobs(JobFolder own) {
    /** A job has worked for about this long before its first entry. */
    private static final Duration BEFORE_FIRST_ENTRY = Duration.ofSeconds(15);

    /** Returns whether this job's staging directory, which must have no file yet, is now that of a dead job. */
    boolean takeOver(WorkId work) throws IOException {
        if (!Store.isLocal(store().root())) {
            awaitLeases(work);
        }
        boolean found = false;
        for (JobFolder dead : dead(work::equals)) {
            found = found || moveIn(dead);
        }
        discardRunsOf(work);
        return found;
    }

    void discardRunsOf(WorkId work) throws IOException {
        discard(other -> other.statement().equals(work.statement()));
    }

    void discard(Predicate<WorkId> isNeedless) throws IOException {
        for (JobFolder dead : dead(isNeedless)) {
            try {
                store().delete(dead.fenced() + ProgressEntry.FOLDER);
                dead.remove();
            } catch (IOException e) {
                // Leftover files are no reason to fail this job.
                LoggerFactory.getLogger(UnfinishedJobs.class).warn("Could not remove " + dead.fenced(), e);
            }
        }
    }

    private boolean moveIn(JobFolder dead) throws IOException {
        store().delete(own.staging());
        boolean moved = store().rename(dead.fenced(), own.staging());
        if (!moved) {
            store().makeFolder(own.staging());
        }
        unstage();
        own.force();
        dead.remove();
        return moved;
    }

    /** Moves the files back to attempts/, if their job had begun to stage them. */
    private void unstage() throws IOException {
        if (!store().exists(own.attempts())) {
            store().makeFolder(own.attempts());
        }
        PartitionFolders.changeAll(
                PartitionFolders.list(store(), own.result()).orElse(List.of()),
                file -> store().rename(
                                own.result() + "/" + file.name(),
                                own.attempts() + "/" + DataFile.baseName(file.name())));
        store().delete(own.result());
    }

    /**
     * On HDFS, a lease outlives its holder by a minute. So this waits for a run of the same job until it proves to be
     * dead or records more, but no longer than its work would take again.
     */
    private void awaitLeases(WorkId work) throws IOException {
        ConcurrentWriters others = new ConcurrentWriters(own);
        for (JobFolder other : others.trusted(job -> has(job.staging(), work::equals))) {
            List<ProgressEntry> seen = ProgressEntry.in(store(), other.staging());
            Duration worked = seen.isEmpty()
                    ? Duration.ZERO
                    : Duration.between(
                                    seen.get(0).at(), seen.get(seen.size() - 1).at())
                            .plus(BEFORE_FIRST_ENTRY);
            Polling polling = new Polling(Collections.min(List.of(worked, store().patience())));
            while (ProgressEntry.in(store(), other.staging()).equals(seen) && polling.pause()) {
                new DeadJobCleaner(store()).cleanUp();
            }
        }
    }

    private List<JobFolder> dead(Predicate<WorkId> test) throws IOException {
        return new ConcurrentWriters(own).trusted(job -> job.hasUnfinishedWork() && has(job.fenced(), test));
    }

    private boolean has(String staging, Predicate<WorkId> test) throws IOException {
        return ProgressEntry.in(store(), staging).stream()
                .map(ProgressEntry::work)
                .anyMatch(test);
    }

    private Store store() {
        return own.store();
    }
}
