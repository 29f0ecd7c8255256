package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether a statement under a run id has happened, from all that its run has written to the target. A try claims
 * the entries in their order, one for each statement.
 *
 * <pre>
 *   1. Is an entry this very write?   the first unclaimed one of the same statement,     skip it, or complete it
 *                                     or this try's own, if nothing has changed since
 *   2. May an entry be this write?    an unclaimed one in the same partitions,           if there is none, run
 *                                     or this try's own of a statement like this one
 *   3. Would it matter?               not for an overwrite that removes only the run's   run, or else stop
 *                                     own files, and makes no rows from them
 * </pre>
 *
 * <p>A try's own entries count because a program may retry within one session. An overwrite by evenjoin's writer
 * stops at a repeat on other inputs whether or not that seems to matter, since no plan shows all that a program has read.
 *
 * @param written the folders of the statement's files, once it has staged them
 * @param entries oldest first. Each has taken effect, in whole or in part, or may have.
 */
record RunDecision(
        RunRecord record,
        RunAttempt attempt,
        StatementKey own,
        RunWrite.Effect effect,
        Optional<List<String>> written,
        List<RunEntry> entries) {
    private static final String WITH = "run it once with " + RerunPolicy.SETTING + " set to ";
    private static final String NEW_LOAD = "If it is another load, give it a run id of its own";

    /** The entry that stands for this statement. If there is none, {@link #requireNew} must follow. */
    Optional<RunEntry> earlierRun() throws IOException {
        Optional<RunEntry> retried = all(entry -> !attempt.hasClaimed(entry) && isSame(entry)).stream()
                .findFirst()
                .filter(entry -> !effect.inputs().areNewInThisTry());
        Optional<RunEntry> repeated = last(entry -> isOfThisTry(entry) && isSame(entry));
        if (effect.choice() == Choice.COMPLETE) {
            return retried.or(() -> repeated).or(this::meantByTheUser);
        }
        return retried.isEmpty() && repeated.isPresent() && isUnchangedSince(repeated.get()) ? repeated : retried;
    }

    /**
     * Throws if a statement without an entry may have happened all the same, and must not happen twice.
     *
     * @param replaced the folders that it replaces. They are empty while its rows have yet to decide them.
     * @return the entries of earlier tries whose place it takes
     */
    List<RunEntry> requireNew(List<String> replaced) throws IOException {
        requireNoRepeat(replaced);
        if (effect.choice() == Choice.KEEP || (effect.choice() == Choice.COMPLETE && written.isEmpty())) {
            return List.of();
        }
        if (overwritesByOurWriter()) {
            requireFirstOfItsKind();
        }
        List<RunEntry> unclaimed = unclaimedIn(List.of(effect.partition()));
        if (unclaimed.isEmpty()) {
            return List.of();
        }
        if (!effect.appends()
                && !effect.mayReadTarget().getAsBoolean()
                && unclaimed.stream().noneMatch(this::isSame)) {
            unclaimed = unclaimedIn(replaced);
            if (unclaimed.isEmpty() || makesAgain(unclaimed, replaced)) {
                return unclaimed;
            }
        }
        boolean isReplaceable = unclaimed.size() == 1
                && unclaimed.get(0).replaced().isEmpty()
                && record.target().isInterrupted(unclaimed.get(0));
        if (isReplaceable && effect.choice() == Choice.REPLACE) {
            return List.of();
        }
        throw record.ambiguous(
                likenessOf(unclaimed),
                "If it is that statement's retry, " + WITH + "complete, to keep that write in place of this one"
                        + (isReplaceable
                                ? "; or to replace, to delete that interrupted write's rows and add this one's"
                                : "")
                        + ". " + NEW_LOAD + ".");
    }

    /** Claims the entry, or throws if the statement may not be skipped for it. */
    void skip(RunEntry entry) throws IOException {
        if (entry.files().isEmpty() && !entry.isDone() && effect.choice() != Choice.COMPLETE) {
            throw record.ambiguous(
                    "unless it died just before. It had no rows, and what it was to empty has been written since",
                    "To leave those rows, " + WITH + "complete; or to keep, to delete them.");
        }
        List<RunEntry> later = all(other -> other.sequence() > entry.sequence() && !attempt.hasClaimed(other));
        List<String> missing = record.target().missingFiles(entry);
        Set<String> trimmed = missing.isEmpty() || attempt.hasClaimed(entry) ? Set.of() : record.trimmedFiles(entry);
        List<String> gone =
                missing.stream().filter(file -> !trimmed.contains(file)).toList();
        // A compaction removes files and keeps their rows. A retry that first deletes them by hand does not.
        List<String> unexplained = gone.stream()
                .filter(file -> later.stream().noneMatch(other -> other.replaces(file)))
                .toList();
        if (!unexplained.isEmpty()
                && effect.choice() != Choice.COMPLETE
                && !record.hasAnotherRunReplaced(entry, unexplained)) {
            throw record.ambiguous(
                    entry.isDone()
                            ? "but its file " + unexplained.get(0) + " has since been removed"
                            : "unless it died just before. The folder has been rewritten since, and lacks its file "
                                    + unexplained.get(0),
                    "If the rows are there, as after a compaction, or were meant to go, " + WITH
                            + "complete, to skip it. If they must all be written again, delete "
                            + record.placesOf(entry) + ".");
        }
        if (overwritesByOurWriter()
                && replacesAll()
                && effect.choice() != Choice.COMPLETE
                && effect.inputs().includeTarget()
                && !record.target().holdsOnly(entry)) {
            throw record.ambiguous(
                    "by this overwrite, which reads that folder, and the folder has changed since",
                    "If it is a retry, " + WITH + "complete, to skip it. " + NEW_LOAD + ".");
        }
        claim(entry);
        attempt.noteWrite(
                entry.isOverwrite() && unclaimedIn(entry.folders()).stream().anyMatch(other -> other.liesUnder(entry)));
        attempt.noteSkip(later, gone.size() < missing.size(), entry.isOverwrite() && !gone.isEmpty());
    }

    /** Notes that the statement stands for this entry. An append whose rows it has discarded may then come again. */
    void claim(RunEntry entry) {
        attempt.claim(entry, effect.rows());
        if (effect.appends() || effect.hasOurWriter()) {
            attempt.noteBuildsOnTarget(effect.appends()
                    || (entry.isOverwrite() && !replacesAll())
                    || (!entry.witness().isEmpty() && effect.mayReadTarget().getAsBoolean()));
        }
        List<RunEntry> replaced = all(earlier -> earlier.sequence() < entry.sequence()
                && isOfThisTry(earlier)
                && earlier.files().stream().allMatch(entry::replaces));
        if (!effect.appends() && !replaced.isEmpty() && !effect.inputs().restOnEarlierWrite()) {
            replaced.forEach(attempt::noteUndone);
        }
    }

    /** Throws unless the statement may write the rows of this entry again, whose files its run has dropped. */
    void requireVacated(RunEntry entry) throws IOException {
        Optional<String> other = record.target().otherFileIn(entry.folders(), filesOfThisTry());
        if (other.isPresent() && effect.choice() != Choice.KEEP) {
            throw record.ambiguous(
                    "and its files were dropped, but " + other.get() + " has come since and may hold its rows",
                    "If the rows are there, leave the statement out. If they are not, " + WITH + "keep.");
        }
    }

    /** The entry that {@code complete} means. If the rows decide the partitions, a finished one is chosen only by those. */
    private Optional<RunEntry> meantByTheUser() {
        List<String> folders = written.filter(own -> !own.isEmpty()).orElse(List.of(effect.partition()));
        int reached = last(entry -> attempt.hasClaimed(entry) && entry.touches(folders))
                .map(RunEntry::sequence)
                .orElse(0);
        return unclaimedIn(folders).stream()
                .filter(entry -> entry.sequence() >= reached)
                .filter(entry -> !entry.isDone()
                        || written.isPresent()
                        || entry.folders().equals(folders))
                .min(Comparator.comparing(RunEntry::isDone).thenComparing(entry -> !resembles(entry)));
    }

    /** It compares the recorded inputs, so that a retry stops at the same repeat as the first try did. */
    private boolean isUnchangedSince(RunEntry entry) throws IOException {
        boolean isWrittenOver = last(later -> later.sequence() > entry.sequence()
                        && attempt.hasClaimed(later)
                        && later.touches(entry.replaced()))
                .isPresent();
        if (isWrittenOver
                || !attempt.hasClaimedFor(entry, effect.rows())
                || own.hasOtherInputsThan(entry.statement())) {
            return false;
        }
        List<String> missing = effect.appends() ? List.of() : record.target().missingFiles(entry);
        return missing.isEmpty() || record.hasAnotherRunRemoved(entry, missing);
    }

    private void requireNoRepeat(List<String> replaced) throws IOException {
        boolean isNew = effect.choice() == Choice.KEEP;
        for (RunEntry entry : all(this::isOfThisTry)) {
            if (!isSame(entry) && (isNew || !resembles(entry) || !(effect.appends() || entry.touches(replaced)))) {
                continue;
            }
            Optional<String> harm = effect.appends() || !entry.isOverwrite() || mayGiveOtherRowsThan(entry)
                    ? Optional.of(likenessOf(List.of(entry)))
                    : harmOfOverwriting(entry, replaced);
            if (harm.isPresent()) {
                throw record.ambiguous(harm.get(), "If it is a retry, leave it out. " + NEW_LOAD + ".");
            }
        }
    }

    private boolean mayGiveOtherRowsThan(RunEntry entry) {
        return overwritesByOurWriter()
                && (isSame(entry)
                        ? !attempt.hasClaimedFor(entry, effect.rows()) || own.hasOtherInputsThan(entry.statement())
                        : effect.mayReadTarget().getAsBoolean());
    }

    /** Other constants may send a retry's rows to other partitions, and an overwrite may carry an earlier write's rows over. */
    private void requireFirstOfItsKind() throws IOException {
        List<RunEntry> similar = all(entry -> resembles(entry) && !isSame(entry) && !attempt.hasUndone(entry));
        if (!replacesAll() && !similar.isEmpty() && !record.target().isOnObjectStore()) {
            throw record.ambiguous(
                    likenessOf(similar),
                    "If it is that statement's retry, " + WITH + "complete, or leave it out. " + NEW_LOAD + ".");
        }
        if (replacesAll()
                && attempt.hasBuiltOnTarget()
                && effect.mayReadTarget().getAsBoolean()) {
            throw record.ambiguous(
                    "in this session, and this overwrite may read that folder", "Give it a run id of its own.");
        }
    }

    private boolean overwritesByOurWriter() {
        return !effect.appends() && effect.hasOurWriter();
    }

    private boolean replacesAll() {
        return effect.replaced().apply(List.of()).contains("");
    }

    private Optional<String> harmOfOverwriting(RunEntry entry, List<String> replaced) throws IOException {
        String by = "by an overwrite like this one in this session, ";
        if (effect.inputs().restOnEarlierWrite()) {
            return Optional.of(by + "and this one's inputs may have come from that result, or were emptied since");
        }
        return record.target()
                .otherFileIn(entry.replacedAmong(replaced), filesOfThisTry())
                .map(file -> by + "and this one would delete " + file + ", which has come since");
    }

    /** Whether it is the overwrite of an earlier try with another time or id in it, and neither its inputs nor that result have changed. */
    private boolean makesAgain(List<RunEntry> earlier, List<String> replaced) throws IOException {
        return earlier.stream()
                        .allMatch(entry -> resembles(entry)
                                && entry.replaced().equals(replaced)
                                && own.inputs().equals(entry.statement().inputs()))
                && record.target().holdsOnly(earlier.get(earlier.size() - 1));
    }

    private String likenessOf(List<RunEntry> others) {
        if (others.stream().anyMatch(this::isSame)) {
            return others.stream().anyMatch(attempt::hasClaimed)
                    ? "by this statement in this session, and its inputs may have changed since"
                    : "by this statement, but this session has filled its input by another statement than the earlier try did";
        }
        if (others.stream().noneMatch(this::resembles)) {
            return "by a statement that this session has not repeated, and this one may be its retry with another plan";
        }
        return effect.unknownPart()
                .map(part -> "by a statement like this one, and evenjoin cannot compare the two because of " + part)
                .orElse(
                        "by a statement that differs from this one only in details, such as its constants, tables or functions");
    }

    private List<RunEntry> unclaimedIn(List<String> folders) {
        return all(entry -> !attempt.hasClaimed(entry) && entry.touches(folders));
    }

    private Set<String> filesOfThisTry() throws IOException {
        Set<String> files = new HashSet<>();
        all(attempt::hasClaimed).forEach(claimed -> files.addAll(claimed.files()));
        record.notes().stream()
                .filter(note -> note.isOf(attempt) && note.hasId())
                .forEach(note -> files.addAll(note.files()));
        return files;
    }

    private boolean isOfThisTry(RunEntry entry) {
        return attempt.hasClaimed(entry) && !attempt.hasUndone(entry);
    }

    private boolean isSame(RunEntry entry) {
        return own.isSame(entry.statement());
    }

    private boolean resembles(RunEntry entry) {
        return own.resembles(entry.statement());
    }

    private List<RunEntry> all(Predicate<RunEntry> test) {
        return entries.stream().filter(test).toList();
    }

    private Optional<RunEntry> last(Predicate<RunEntry> test) {
        return entries.stream().filter(test).reduce((earlier, later) -> later);
    }
}
