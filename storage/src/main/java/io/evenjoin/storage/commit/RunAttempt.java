package io.evenjoin.storage.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;

/** One try of a run, such as a Spark session: the entries of one {@link RunRecord} that its statements account for. */
public final class RunAttempt {
    /** Shared by all targets of the try, since a folder that is moved takes its entries along. */
    private final Map<String, String> rowsByWrite;

    /** Likewise, the notes that it has seen, by the names of their files. */
    private final Map<String, CommandNote> notesByFile;

    private final String id;
    private final long startMillis;
    private final Set<String> undoneJobs = ConcurrentHashMap.newKeySet();
    private final Lock turn = new ReentrantLock();
    private final List<Predicate<String>> deletions = new ArrayList<>();

    private volatile List<RunEntry> ahead = List.of();
    private volatile boolean isBeforeADeletion;
    private volatile boolean findsOtherRows;
    private volatile boolean hasDeparted;
    private volatile boolean hasBuiltOnTarget;

    public RunAttempt() {
        this(JobFolder.newJobId(), System.currentTimeMillis(), new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    private RunAttempt(
            String id, long startMillis, Map<String, String> rowsByWrite, Map<String, CommandNote> notesByFile) {
        this.id = id;
        this.startMillis = startMillis;
        this.notesByFile = notesByFile;
        this.rowsByWrite = rowsByWrite;
    }

    public RunAttempt onAnotherTarget() {
        return new RunAttempt(id, startMillis, rowsByWrite, notesByFile);
    }

    /** Whether it has skipped a write, and the target already has the effect of a statement that it has yet to reach. */
    public boolean isBehindItsTarget() {
        return findsOtherRows || isBeforeADeletion || !ahead.stream().allMatch(this::hasClaimed);
    }

    /** Whether its last write was a skipped overwrite, in the place of whose rows the target has those of a later one. */
    public boolean findsOtherRows() {
        return findsOtherRows;
    }

    /** Whether it has left out a write of an earlier try, and made another. What it computes from the target is then new. */
    public boolean hasDeparted() {
        return hasDeparted;
    }

    /**
     * @param later the entries after that of the skipped write
     * @param wasTrimmed whether the earlier try has gone on to delete a part of it
     */
    void noteSkip(List<RunEntry> later, boolean wasTrimmed, boolean wasReplaced) {
        ahead = later;
        isBeforeADeletion |= wasTrimmed;
        findsOtherRows = wasReplaced;
    }

    /** @param builds whether its latest write has kept rows of the target, or may have read them */
    void noteBuildsOnTarget(boolean builds) {
        hasBuiltOnTarget = builds;
    }

    boolean hasBuiltOnTarget() {
        return hasBuiltOnTarget;
    }

    void noteWrite(boolean departs) {
        findsOtherRows = false;
        hasDeparted |= departs;
    }

    /**
     * Notes that one of its statements has written the entry, or was skipped for it.
     *
     * @param rows see {@link RunWrite.Effect#rows}
     */
    void claim(RunEntry entry, String rows) {
        rowsByWrite.put(nameOf(entry), rows);
    }

    boolean hasClaimed(RunEntry entry) {
        return rowsByWrite.containsKey(nameOf(entry));
    }

    boolean hasClaimedFor(RunEntry entry, String rows) {
        return rows.equals(rowsByWrite.get(nameOf(entry)));
    }

    /** Notes that one of its overwrites has removed all rows of the entry, and kept nothing of them. */
    void noteUndone(RunEntry entry) {
        undoneJobs.add(entry.job());
    }

    boolean hasUndone(RunEntry entry) {
        return undoneJobs.contains(entry.job());
    }

    void forget(RunEntry entry) {
        rowsByWrite.remove(nameOf(entry));
        ahead = ahead.stream().filter(other -> !other.job().equals(entry.job())).toList();
    }

    /** Returns all that its statements have deleted so far. */
    synchronized Predicate<String> noteDeletionOf(Predicate<String> isDeleted) {
        isBeforeADeletion = false;
        findsOtherRows = false;
        deletions.add(isDeleted);
        List<Predicate<String>> all = List.copyOf(deletions);
        return file -> all.stream().anyMatch(deletion -> deletion.test(file));
    }

    synchronized boolean hasDeleted(String file) {
        return deletions.stream().anyMatch(deletion -> deletion.test(file));
    }

    void learnFilesOf(CommandNote note) {
        note.files().forEach(file -> notesByFile.put(file, note));
    }

    Optional<CommandNote> noteOf(String file) {
        return Optional.ofNullable(notesByFile.get(file));
    }

    boolean beganAfter(RunSources write) {
        return write.millis() < startMillis;
    }

    String id() {
        return id;
    }

    /** Its threads decide and commit in turn, so that none takes another's open entry for that of an earlier try. */
    Lock turn() {
        return turn;
    }

    /** An entry of version 0.3 has no job of its own. */
    private static String nameOf(RunEntry entry) {
        return entry.job() + entry.files().stream().findFirst().orElse("");
    }
}
