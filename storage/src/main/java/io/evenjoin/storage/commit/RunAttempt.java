package io.evenjoin.storage.commit;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One try of a run, such as a Spark session: the entries of one {@link RunRecord} that its statements account for. */
public final class RunAttempt {
    private final Map<String, String> rowsById = new ConcurrentHashMap<>();
    private final Set<String> committingJobs = ConcurrentHashMap.newKeySet();

    /**
     * Notes that one of its statements has written the entry, or was skipped for it.
     *
     * @param rows see {@link RunWrite.Effect#rows}
     */
    void claim(RunEntry entry, String rows) {
        rowsById.put(entry.statement().id(), rows);
    }

    boolean hasClaimed(RunEntry entry) {
        return rowsById.containsKey(entry.statement().id());
    }

    boolean hasClaimedForOtherRows(RunEntry entry, String rows) {
        return !rowsById.getOrDefault(entry.statement().id(), rows).equals(rows);
    }

    void forget(RunEntry entry) {
        rowsById.remove(entry.statement().id());
    }

    void beginCommit(String job) {
        committingJobs.add(job);
    }

    void endCommit(String job) {
        committingJobs.remove(job);
    }

    boolean isCommitting(RunEntry entry) {
        return committingJobs.contains(entry.job());
    }
}
