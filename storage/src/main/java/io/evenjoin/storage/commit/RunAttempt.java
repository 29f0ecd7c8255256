package io.evenjoin.storage.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** One try of a run, such as a Spark session: the entries of one {@link RunRecord} that its statements account for. */
public final class RunAttempt {
    private final Map<String, String> rowsById = new ConcurrentHashMap<>();
    private final Set<String> committingJobs = ConcurrentHashMap.newKeySet();

    private final List<Predicate<String>> deletions = new ArrayList<>();
    private volatile List<RunEntry> recorded = List.of();

    /** Whether it has skipped a write, and the target already has the effect of a statement that it has yet to reach. */
    public boolean isBehindItsTarget() {
        return recorded.stream().anyMatch(this::hasClaimed)
                && !recorded.stream().allMatch(this::hasClaimed);
    }

    /** @param entries that of the skipped write, and all later ones */
    void noteSkipBefore(List<RunEntry> entries) {
        recorded = entries;
    }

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
        recorded = recorded.stream()
                .filter(other -> !other.job().equals(entry.job()))
                .toList();
    }

    /** Returns all that its statements have deleted so far. */
    synchronized Predicate<String> noteDeletionOf(Predicate<String> isDeleted) {
        deletions.add(isDeleted);
        List<Predicate<String>> all = List.copyOf(deletions);
        return file -> all.stream().anyMatch(deletion -> deletion.test(file));
    }

    synchronized boolean hasUsedItsTarget() {
        return !deletions.isEmpty() || !rowsById.isEmpty();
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
