package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Removes what dead jobs left beside an output folder, those of its siblings too: last night's has another name. */
final class DeadJobCleaner {
    /** Longer than an HDFS lease outlives its holder. */
    static final Duration PATIENCE = Duration.ofSeconds(75);

    private final Store store;

    DeadJobCleaner(Store store) {
        this.store = store;
    }

    /** Sweeps until the output folder is not missing merely because another job is halfway through replacing it. */
    void settle(String out) throws IOException {
        Polling patience = new Polling(PATIENCE);
        while (isSetAside(out, sweep())) {
            if (!patience.pause()) {
                throw new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "Another job is stuck halfway through overwriting " + out + ".",
                        "Let it finish or kill it, then run this command again.");
            }
        }
    }

    /** Returns the folders that it had to leave. */
    List<JobFolder> sweep() throws IOException {
        List<JobFolder> remaining = new ArrayList<>();
        for (JobFolder folder : folders()) {
            if (!removeIfAbandoned(folder)) {
                remaining.add(folder);
            }
        }
        return remaining;
    }

    List<JobFolder> folders() throws IOException {
        return store.names().stream()
                .flatMap(name -> JobFolder.owning(store, name).stream())
                .distinct()
                .toList();
    }

    private boolean removeIfAbandoned(JobFolder folder) {
        try {
            boolean abandoned = store.deleteIfExpired(folder.lease());
            if (abandoned) {
                folder.remove();
            }
            return abandoned;
        } catch (IOException e) {
            // Another user's folder, perhaps. Litter is no reason to fail this job.
            LoggerFactory.getLogger(DeadJobCleaner.class).warn("Could not remove " + folder.staging(), e);
            return false;
        }
    }

    private boolean isSetAside(String out, List<JobFolder> folders) throws IOException {
        for (JobFolder folder : folders) {
            if (folder.out().equals(out) && !store.exists(out) && folder.holdsPrevious()) {
                return true;
            }
        }
        return false;
    }
}
