package io.evenjoin.spark.execution.ledger;

import io.evenjoin.core.error.CountCheck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The results of the attempts whose files count, and the work that each holds. No piece of a stage's work is in two of them.
 * The join's outcome has exactly these, so whatever any other attempt has written is never committed.
 *
 * <pre>
 *   a mapper's split, by an accumulator ------+                  +--> the workers' loads, as each stage is settled
 *   a task's list of units, by its result ----+--> a Page each --+--> the record, from which a later run resumes
 *   claimed units, once they are certain -----+                  +--> the commit
 * </pre>
 */
public final class FileLedger<R> {
    private final Consumer<Entry<R>> whenSettled;
    private final List<Entry<R>> entries = new ArrayList<>();
    private final Set<Entry<R>> recorded = Collections.newSetFromMap(new IdentityHashMap<>());

    /** One attempt's files. */
    public interface Entry<R> {
        /** The numbers, within its stage, of the splits, lists or units that they hold. */
        List<Integer> pieces();

        String worker();

        /** What the attempt's sink has returned. */
        R result();
    }

    /** The files of a task that joins units. */
    public record Joined<R>(List<Integer> pieces, String worker, R result) implements Entry<R> {}

    public FileLedger(Consumer<Entry<R>> whenSettled) {
        this.whenSettled = whenSettled;
    }

    /** Begins the entries of a stage. */
    public <E extends Entry<R>> Page<E> newPage() {
        return new Page<>();
    }

    public List<R> results() {
        return entries.stream().map(Entry::result).toList();
    }

    /** Returns the entries that are not yet in the record of finished work, and takes them to be in it from now on. */
    public List<Entry<R>> takeUnrecorded() {
        return takeUnrecorded(entries);
    }

    /** Likewise, among these. */
    public <E extends Entry<R>> List<E> takeUnrecorded(List<E> some) {
        return some.stream().filter(recorded::add).toList();
    }

    /** The entries of one stage. */
    public final class Page<E extends Entry<R>> {
        private final Map<Integer, E> byPiece = new HashMap<>();
        private final List<E> own = new ArrayList<>();
        private boolean isSettled;

        /** Enters an attempt, unless the stage is settled or an earlier attempt has the same work. */
        public void offer(E entry) {
            long held = entry.pieces().stream().filter(byPiece::containsKey).count();
            if (isSettled || held == entry.pieces().size()) {
                return;
            }
            CountCheck.require(held, "pieces of work were in the files of two attempts");
            entry.pieces().forEach(piece -> byPiece.put(piece, entry));
            own.add(entry);
            entries.add(entry);
        }

        /** Ends the stage. Its tasks may still run again, for their shuffle blocks. */
        public void settle() {
            if (!isSettled) {
                isSettled = true;
                own.forEach(whenSettled);
            }
        }

        Optional<E> holding(int piece) {
            return Optional.ofNullable(byPiece.get(piece));
        }

        List<E> entries() {
            return Collections.unmodifiableList(own);
        }
    }
}
