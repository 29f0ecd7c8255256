package io.evenjoin.storage.commit;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes a command take effect once for its run id, although Spark or a table format commits it. Such a commit has no fence,
 * so the command is recorded after it. One that has died before that was never reported, and simply runs again.
 *
 * <pre>
 *   the record has                                    the command
 *   its entry, and the effect stands                  is left out
 *   its entry, and the effect is gone; or the         runs, unless that could delete another writer's files
 *   entry of another plan for the same rows
 *   nothing of it                                     runs
 * </pre>
 */
public final class RunCommand {
    private static final String UNRECORDED = "_append.unrecorded";

    /** What a target holds at one moment. */
    public static final class State {
        private final boolean exists;
        private final Set<String> files;
        private final RunRecord ofFolder;
        private final RunAttempt attempt;
        private final List<RunEntry> writes;
        private final List<CommandEntry> commands;
        private final boolean hasUnrecordedAppend;

        /** @param ofFolder the run's record of the folder that the target has now */
        public State(boolean exists, Set<String> files, RunRecord ofFolder, RunAttempt attempt) throws IOException {
            this.exists = exists;
            this.files = Set.copyOf(files);
            this.ofFolder = ofFolder;
            this.attempt = attempt;
            writes = ofFolder.entries();
            commands = CommandEntry.allIn(ofFolder);
            hasUnrecordedAppend = !ofFolder.notes(UNRECORDED).isEmpty();
        }
    }

    private final RunRecord record;
    private final Set<String> passed;
    private final String identity;
    private final String scope;
    private final Choice choice;
    private final List<CommandEntry> entries;
    private final Optional<CommandEntry> earlier;

    /**
     * @param passed the ids of the entries that this try has made or left out. This command adds its own.
     * @param identity equal only for commands that say the same
     * @param scope equal for commands of one kind that replace the same rows
     */
    public RunCommand(RunRecord record, Set<String> passed, String identity, String scope, Choice choice)
            throws IOException {
        this.record = record;
        this.passed = passed;
        this.identity = RunRecord.hash(scope + identity);
        this.scope = RunRecord.hash(scope);
        this.choice = choice;
        entries = CommandEntry.allIn(record);
        earlier = firstAhead(entry -> entry.identity().equals(this.identity))
                .or(() -> firstAhead(entry -> entry.scope().equals(this.scope) && choice != Choice.KEEP));
    }

    /** Call it before the run's session appends without the id. Its retry will add those rows again. */
    public static void noteUnrecordedAppend(RunRecord ofFolder) throws IOException {
        if (ofFolder.notes(UNRECORDED).isEmpty()) {
            ofFolder.addNote(UNRECORDED, new byte[0]);
        }
    }

    public boolean hasHappened() {
        return earlier.filter(entry -> entry.identity().equals(identity) || choice == Choice.COMPLETE)
                .isPresent();
    }

    /** For a command that writes rows or creates a table. Throws AMBIGUOUS_RERUN if neither answer is safe. */
    public boolean mustWrite(State now) {
        Set<String> accounted = new HashSet<>(now.files);
        later().forEach(entry -> accounted.addAll(entry.removed()));
        select(now.commands, entry -> !passed.contains(entry.id()) && !entry.resets())
                .forEach(entry -> accounted.addAll(entry.removed()));
        boolean stands = isInEffect(now)
                && (now.exists || !earlier.orElseThrow().leftTarget())
                && accounted.containsAll(earlier.orElseThrow().files());
        if (stands && !now.hasUnrecordedAppend) {
            return false;
        }
        return earlier.isEmpty() || (mayDelete(now) && (!stands || wasChangedByOthers(now)));
    }

    /** The same for one that only deletes. New files may be a later load, or one that the job is about to make again. */
    public boolean mustDelete(State now) {
        return earlier.isEmpty() || (mayDelete(now) && now.exists && (!isInEffect(now) || wasChangedByOthers(now)));
    }

    /** Throws if the target has files that have come from outside the run. False if the user has chosen to keep those. */
    public boolean mayDelete(State now) {
        if (!wasChangedByOthers(now) || choice == Choice.KEEP) {
            return true;
        }
        if (choice == Choice.COMPLETE && earlier.isPresent()) {
            return false;
        }
        throw record.ambiguous(
                "and a statement without that id has changed the table since",
                "To leave the table as it is, run this statement once with " + RerunPolicy.SETTING
                        + " set to complete. If the job itself has made that change and will make it again, set it to keep.");
    }

    /** Call it if the command is left out. The writes that it had run are then passed too. Returns the run's files. */
    public Set<String> skip(State now) {
        CommandEntry entry = earlier.orElseThrow();
        passed.add(entry.id());
        for (RunEntry write : now.writes) {
            if (entry.writes().contains(write.job()) && !now.attempt.hasClaimed(write)) {
                now.attempt.claim(write, entry.id());
            }
        }
        now.attempt.noteSkippedCommand();
        return entry.files();
    }

    /**
     * Records the command, which has succeeded. Returns the files of the run that it has removed.
     *
     * @param keepsRows whether its new files hold rows of the old ones, as after a DELETE
     */
    public Set<String> finish(State before, State after, boolean keepsRows) throws IOException {
        Set<String> added = select(after.files, not(before.files::contains));
        Set<String> had = select(before.files, filesOfRun(before, true)::contains);
        Set<String> removed =
                select(filesOfRun(before, false), file -> before.files.contains(file) && !after.files.contains(file));
        Set<String> own = select(after.files, filesOfRun(after, false)::contains);
        own.addAll(added);
        CommandEntry entry = new CommandEntry(
                earlier.map(CommandEntry::id).orElseGet(JobFolder::newJobId),
                earlier.map(CommandEntry::repeat).orElse(0) + 1,
                earlier.map(CommandEntry::sequence).orElse(entries.size()),
                identity,
                scope,
                own,
                removed,
                hash(select(after.files, not(own::contains))),
                after.writes.stream()
                        .filter(after.attempt::hasClaimed)
                        .map(RunEntry::job)
                        .collect(toSet()),
                after.exists,
                !had.isEmpty() && removed.containsAll(had) && (added.isEmpty() || !keepsRows));
        // Another thread of this try must not take the entry for that of an earlier one.
        passed.add(entry.id());
        if (!own.isEmpty() && !after.ofFolder.toString().equals(record.toString())) {
            entry.withOnlyItsFiles().addTo(after.ofFolder);
        }
        entry.addTo(record);
        return removed;
    }

    /**
     * A scratch table must go through its states again, since any query may read them. And a write that this try has made
     * again must be followed again by what followed it.
     */
    private boolean isInEffect(State now) {
        return hasHappened()
                && later().stream().noneMatch(CommandEntry::resets)
                && earlier.orElseThrow().files().containsAll(select(now.files, filesOfRun(now, true)::contains));
    }

    private boolean wasChangedByOthers(State now) {
        Set<String> others = select(now.files, not(filesOfRun(now, false)::contains));
        return !others.isEmpty()
                && Stream.concat(entries.stream(), now.commands.stream())
                        .map(CommandEntry::others)
                        .noneMatch(hash(others)::equals);
    }

    private Set<String> filesOfRun(State state, boolean onlyPassed) {
        Set<String> files = new HashSet<>();
        for (List<CommandEntry> commands : List.of(entries, state.commands)) {
            select(commands, entry -> !onlyPassed || passed.contains(entry.id()))
                    .forEach(entry -> files.addAll(entry.files()));
        }
        select(state.writes, write -> !onlyPassed || state.attempt.hasClaimed(write))
                .forEach(write -> files.addAll(write.files()));
        return files;
    }

    private Set<CommandEntry> later() {
        return select(
                entries,
                entry -> earlier.isPresent() && entry.sequence() > earlier.get().sequence());
    }

    private Optional<CommandEntry> firstAhead(Predicate<CommandEntry> test) {
        return entries.stream()
                .filter(entry -> !passed.contains(entry.id()) && test.test(entry))
                .findFirst();
    }

    private static <T> Set<T> select(Collection<T> all, Predicate<T> test) {
        Set<T> selected = new HashSet<>(all);
        selected.removeIf(test.negate());
        return selected;
    }

    private static String hash(Set<String> files) {
        return RunRecord.hash(files.stream().sorted().collect(joining("\n")));
    }
}
