package io.evenjoin.spark.script;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.commit.Baseline;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IORunnable;

/** What a {@link Checkpoint} knows of one line of a batch. */
public final class LineRecord {
    private final Checkpoint checkpoint;
    private final String key;
    private final Supplier<List<String>> meaning;
    private final Supplier<List<String>> oldMeaning;
    private final Supplier<Footprint> footprint;
    private final Supplier<Footprint> deletions;
    private final boolean writesRows;

    /**
     * @param key names the line in the checkpoint
     * @param meaning all that decides its rows besides its text and its inputs' rows, such as settings and views
     * @param oldMeaning the part of that which an {@link OldLine} has recorded
     * @param deletions writes the folders that it may delete
     * @param writesRows false if it only changes the catalog
     */
    public LineRecord(
            Checkpoint checkpoint,
            String key,
            Supplier<List<String>> meaning,
            Supplier<List<String>> oldMeaning,
            Supplier<Footprint> footprint,
            Supplier<Footprint> deletions,
            boolean writesRows) {
        this.checkpoint = checkpoint;
        this.key = key;
        this.meaning = meaning;
        this.oldMeaning = oldMeaning;
        this.footprint = footprint;
        this.deletions = deletions;
        this.writesRows = writesRows;
    }

    public static String hash(List<String> parts) {
        return DigestUtils.sha256Hex(String.join("\0", parts)).substring(0, 16);
    }

    public boolean isDone() throws IOException {
        return checkpoint.isDone(key);
    }

    /** The state in which the line found its target, if a run of it has reached its commit. */
    public Optional<String> begun() throws IOException {
        return checkpoint.begun(key).map(Checkpoint.Beginning::state);
    }

    /**
     * Throws if the checkpoint has a line with this text but another meaning. Skipping it could lose rows, and running
     * it could double them.
     */
    public void requireSameAsBegun() throws IOException {
        if (!isSameAsBegun()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_QUERY,
                    "An earlier run with this checkpoint began this line when it had other views, folders or settings, "
                            + "or when the batch had it more or less often.",
                    "Undo that change, or run only what is left, with a new checkpoint.");
        }
    }

    private boolean isSameAsBegun() throws IOException {
        Optional<OldLine> old = oldLine();
        return old.isPresent()
                ? old.get().hasMeaning(oldMeaning.get())
                : checkpoint.begun(key).stream()
                        .allMatch(earlier -> earlier.context().equals(hash(meaning.get())));
    }

    /** Whether version 0.2.0 has begun the line. */
    public boolean isOld() throws IOException {
        return oldLine().isPresent();
    }

    /** Throws if the line is done, and another has changed its tables since, unless that is among those that follow it. */
    public void requireNotOvertaken(List<LineRecord> later) throws IOException {
        List<String> laterKeys = later.stream().map(LineRecord::key).toList();
        if (!laterKeys.containsAll(checkpoint.overtaking().overtakersOf(key))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_QUERY,
                    "An earlier run with this checkpoint did this line, but a line that does not follow it now has changed its tables since.",
                    "Run what must be done again with a new checkpoint.");
        }
    }

    /**
     * Throws if the line is new, and may be one that is done and that the batch no longer has. A comment or a variable's value
     * is enough to make it another line.
     */
    public void requireNoRepeat() throws IOException {
        if (writesRows
                && checkpoint.overtaking().removed().values().stream().anyMatch(footprint.get()::mayRepeat)
                && begun().isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_QUERY,
                    "An earlier run with this checkpoint changed the same table by a line that the batch no longer has. "
                            + "If this is that line, edited or with another value of a variable, its change would be made twice.",
                    "Undo that edit, or run only what is left, with a new checkpoint.");
        }
    }

    /** Throws if the line may delete the checkpoint, after which a second run would repeat all appends. */
    public void requireCheckpointKept() {
        if (deletions.get().mayDelete(checkpoint.pathOf(""))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The checkpoint " + checkpoint.pathOf("") + " lies in the folder that this line changes.",
                    "Give --checkpoint a folder outside of it.");
        }
    }

    /**
     * Records that the line is about to change its target, and throws if the batch has lost its lock. The last check
     * comes after the record, so that a later holder of the lock sees the record of each commit that goes on.
     */
    public void begin(String state) throws IOException {
        requireLocked();
        checkpoint.begin(key, new Checkpoint.Beginning(state, hash(meaning.get())), footprint.get());
        checkpoint.overtaking().noteChange(key, footprint.get());
        requireLocked();
    }

    public void requireLocked() throws IOException {
        checkpoint.requireLocked();
    }

    /** @param definition that of the table which the line has made, for an in-memory catalog */
    public void finish(Optional<String> definition) throws IOException {
        checkpoint.finish(key, definition);
    }

    /** Runs a step that follows the commit. Its failure must not claim that nothing was committed. */
    public void afterCommit(IORunnable step) {
        try {
            step.run();
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            if (JobFailures.of(failure).code() == ErrorCode.COMMIT_UNKNOWN) {
                throw JobFailures.of(failure);
            }
            throw new EvenJoinException(
                    ErrorCode.COMMIT_UNKNOWN,
                    "Its change is made, but the catalog or the checkpoint may not know: " + JobFailures.gist(failure),
                    "Run the batch again with the same checkpoint.",
                    failure);
        }
    }

    /** The path of the line's two folders, without ".begun" or ".done". */
    public String path() {
        return checkpoint.pathOf(key);
    }

    Footprint footprint() {
        return footprint.get();
    }

    boolean writesRows() {
        return writesRows;
    }

    String key() {
        return key;
    }

    /** An id that all runs of this line with this checkpoint share. */
    String identity() throws IOException {
        return oldLine().map(OldLine::identity).orElseGet(() -> hash(List.of(checkpoint.id(), key)));
    }

    Optional<OldLine> oldLine() throws IOException {
        return checkpoint.old().line(key);
    }

    Optional<Baseline> baseline() {
        return Optional.ofNullable(checkpoint.baselines().get(key));
    }

    void keep(Baseline baseline) {
        checkpoint.baselines().putIfAbsent(key, baseline);
    }

    Optional<String> definition() throws IOException {
        return checkpoint.definition(key);
    }
}
