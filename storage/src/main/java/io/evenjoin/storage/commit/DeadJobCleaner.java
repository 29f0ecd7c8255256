package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Removes the staging directories of dead jobs, and rolls back what those left half done. It covers every output in the
 * same parent folder, because a scheduled job often writes to a new name each time.
 */
final class DeadJobCleaner {
    private final Store store;

    DeadJobCleaner(Store store) {
        this.store = store;
    }

    /** Cleans up, and waits while the output folder is missing only because another job is between its two renames. */
    void recover(String out) throws IOException {
        Polling polling = new Polling(store.patience());
        while (isSetAside(out, cleanUp())) {
            if (!polling.pause()) {
                throw new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "A job is stuck halfway through overwriting " + out
                                + ", or its disk has failed. The old files are set aside in the folder ." + out
                                + ".evenjoin-* beside it.",
                        "Let it finish or kill it, then run this command again, which puts them back. If it is another user's, that user must write here first.");
            }
        }
    }

    /** Removes the folders whose lease has expired, and returns the others. */
    List<JobFolder> cleanUp() throws IOException {
        List<JobFolder> remaining = new ArrayList<>();
        for (JobFolder folder : folders()) {
            if (!removeIfAbandoned(folder)) {
                remaining.add(folder);
            }
        }
        return remaining;
    }

    /** Leaves out the folders of users who cannot have moved their output, if that is there. */
    List<JobFolder> folders() throws IOException {
        List<JobFolder> named = store.names().stream()
                .flatMap(name -> JobFolder.owning(store, name).stream())
                .distinct()
                .toList();
        List<JobFolder> credible = new ArrayList<>();
        for (JobFolder folder : named) {
            if (folder.isTrusted() || !store.exists(folder.out())) {
                credible.add(folder);
            }
        }
        return credible;
    }

    private boolean removeIfAbandoned(JobFolder folder) {
        try {
            boolean abandoned = folder.isTrusted() && store.deleteIfExpired(folder.lease());
            if (abandoned) {
                folder.remove();
            }
            return abandoned;
        } catch (IOException e) {
            // Leftover files are no reason to fail this job.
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
