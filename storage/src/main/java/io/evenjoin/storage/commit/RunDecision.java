package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether a statement under a run id has happened, from all that its run has written to the target.
 *
 * <pre>
 *   the record has                                          the statement
 *   an entry of the same statement                          is that write: it is skipped, or completes it
 *   an entry that no statement of this try has claimed      stops, since it may be that write under another plan
 *   an entry of this try that differs only in details       stops, since the program may be retrying in a loop
 *   anything else, or nothing                               runs
 * </pre>
 *
 * <p>An overwrite need not stop if it would replace nothing but that entry's own files, and has not read them.
 *
 * @param entries oldest first. Each has taken effect, in whole or in part, or may have.
 */
record RunDecision(
        RunRecord record, RunAttempt attempt, StatementKey own, RunWrite.Effect effect, List<RunEntry> entries) {
    private static final String WITH = "run it once with " + RerunPolicy.SETTING + " set to ";
    private static final String NEW_LOAD = "If it is another load, give it a run id of its own";

    /** The entry of an earlier run of this statement. Empty if the statement is new; throws if that is not certain. */
    Optional<RunEntry> earlierRun() throws IOException {
        Optional<RunEntry> same = last(entry -> own.isSame(entry.statement()));
        List<RunEntry> unclaimed =
                entries.stream().filter(entry -> !attempt.hasClaimed(entry)).toList();
        if (same.isPresent() || unclaimed.isEmpty() || effect.choice() == Choice.KEEP) {
            return same;
        }
        RunEntry likeliest =
                unclaimed.stream().filter(this::resembles).findFirst().orElse(unclaimed.get(0));
        if (effect.choice() == Choice.COMPLETE) {
            return Optional.of(likeliest);
        }
        boolean isReplaceable = unclaimed.size() == 1
                && likeliest.replaced().isEmpty()
                && record.target().isInterrupted(likeliest);
        if ((isReplaceable && effect.choice() == Choice.REPLACE)
                || repeatedOverwrite().isPresent()) {
            return Optional.empty();
        }
        throw record.ambiguous(
                resembles(likeliest)
                        ? likeness()
                        : "by a statement that this session has not repeated, and this one may be its retry with another plan",
                "If it is that statement's retry, " + WITH + "complete, to keep that write in place of this one"
                        + (isReplaceable
                                ? "; or to replace, to delete that interrupted write's rows and add this one's"
                                : "")
                        + ". " + NEW_LOAD + ".");
    }

    /** An earlier try's overwrite that this one may simply make again, as when its query has the time of the try. */
    Optional<RunEntry> repeatedOverwrite() throws IOException {
        List<RunEntry> unclaimed =
                entries.stream().filter(entry -> !attempt.hasClaimed(entry)).toList();
        if (unclaimed.size() != 1) {
            return Optional.empty();
        }
        RunEntry entry = unclaimed.get(0);
        boolean isRepeated = resembles(entry)
                && own.inputs().equals(entry.statement().inputs())
                && mayReplace(entry, effect.replaced().apply(List.of()));
        return Optional.of(entry).filter(any -> isRepeated);
    }

    /**
     * Throws if a new statement may be one that this try has already run, with another time or id in it.
     *
     * @param replaced the folders that it replaces, as far as they are known
     */
    void requireNoRepeat(List<String> replaced) throws IOException {
        Optional<RunEntry> alike = last(entry ->
                attempt.hasClaimed(entry) && resembles(entry) && (effect.appends() || entry.overlaps(replaced)));
        if (alike.isPresent() && effect.choice() != Choice.KEEP && !mayReplace(alike.get(), replaced)) {
            throw record.ambiguous(likeness(), "If it is a retry, leave it out. " + NEW_LOAD + ".");
        }
    }

    /** Throws unless the statement may be skipped for this entry. */
    void requireStanding(RunEntry entry) throws IOException {
        if (attempt.hasClaimedForOtherRows(entry, effect.rows()) && effect.choice() != Choice.COMPLETE) {
            throw record.ambiguous(
                    "by this statement in this session, and its inputs may have changed since",
                    "If it is a retry, leave it out. " + NEW_LOAD + ".");
        }
        boolean hasWrittenOverIt = last(later -> later.sequence() > entry.sequence()
                        && attempt.hasClaimed(later)
                        && later.files().stream().anyMatch(entry::replaces))
                .isPresent();
        if (attempt.hasClaimed(entry) && hasWrittenOverIt && effect.choice() != Choice.COMPLETE) {
            throw record.ambiguous(
                    "by this overwrite in this session, which has added other rows there since",
                    "If it is a retry, leave it out. " + NEW_LOAD + ".");
        }
        // A compaction removes files and keeps their rows. A retry that first deletes them by hand does not.
        Optional<String> gone = record.target().missingFiles(entry).stream()
                .filter(file -> last(later -> later.sequence() > entry.sequence()
                                && !attempt.hasClaimed(later)
                                && later.replaces(file))
                        .isEmpty())
                .findFirst();
        if (gone.isPresent() && effect.choice() != Choice.COMPLETE) {
            throw record.ambiguous(
                    entry.isDone()
                            ? "but its file " + gone.get() + " has since been removed"
                            : "unless it died just before. The folder has been rewritten since, and lacks its file "
                                    + gone.get(),
                    "If the rows are there, as after a compaction, or were meant to go, " + WITH
                            + "complete, to skip it. If they must all be written again, delete "
                            + record.fileOf(entry)
                                    .orElse(Location.child(record.target().root(), entry.job())) + ".");
        }
    }

    /** Throws unless the statement may write the rows of this entry again, whose files its run has dropped. */
    void requireVacated(RunEntry entry) throws IOException {
        Set<String> ofThisTry = entries.stream()
                .filter(attempt::hasClaimed)
                .flatMap(claimed -> claimed.files().stream())
                .collect(Collectors.toSet());
        Optional<String> other = record.target().otherFileWhere(entry, ofThisTry);
        if (other.isPresent() && effect.choice() != Choice.KEEP) {
            throw record.ambiguous(
                    "and its files were dropped, but " + other.get() + " has come since and may hold its rows",
                    "If the rows are there, leave the statement out. If they are not, " + WITH + "keep.");
        }
    }

    private boolean mayReplace(RunEntry entry, List<String> replaced) throws IOException {
        return !effect.appends()
                && entry.replaced().equals(replaced)
                && !effect.mayReadTarget().getAsBoolean()
                && record.target().holdsOnly(entry);
    }

    private String likeness() {
        return effect.unknownPart()
                .map(part -> "by a statement like this one, and evenjoin cannot compare the two because of " + part)
                .orElse(
                        "by a statement that differs from this one only in details, such as its constants, tables or functions");
    }

    private boolean resembles(RunEntry entry) {
        return own.resembles(entry.statement());
    }

    private Optional<RunEntry> last(Predicate<RunEntry> test) {
        return entries.stream().filter(test).reduce((earlier, later) -> later);
    }
}
