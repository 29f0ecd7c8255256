package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.Optional;

/** Tells from a folder's entries which outputs in it are being written. */
public final class RunningJobs {
    private RunningJobs() {}

    /** The name of the output, if this is the name of a job's lease or staging directory. */
    public static Optional<String> outputOf(String entry) {
        return JobFolder.outputOf(entry);
    }

    /** Whether the entry is the directory of a commit that has begun to move files, or that holds an old result for good. */
    public static boolean isRecord(Store store, String entry) throws IOException {
        Optional<JobFolder> job =
                JobFolder.owning(store, entry).filter(found -> !found.lease().equals(entry));
        return job.isPresent()
                && (job.get().moves().isPresent() || job.get().displaced().isPresent());
    }

    /** Whether the entry's job holds its lease, as it does from before its last check until after its commit. */
    public static boolean isAlive(Store store, String entry) throws IOException {
        Optional<JobFolder> job = JobFolder.owning(store, entry);
        return job.isPresent()
                && job.get().isTrusted()
                && !store.deleteIfExpired(job.get().lease());
    }
}
