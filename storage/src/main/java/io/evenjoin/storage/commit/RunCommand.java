package io.evenjoin.storage.commit;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A command under a run id that Spark or a table format commits, such as a TRUNCATE or the overwrite of a Delta table. A
 * retry never skips it, since nothing shows whether its effect stands. It runs again, unless that would lose rows:
 *
 * <pre>
 *   another writer's   they have come into partitions that an earlier try had emptied or replaced
 *   the run's own      they cannot be made again, since the run has gone on to change their input
 *                      or they are only a part of one write's, which a retry skips or repeats as a whole
 * </pre>
 *
 * <p>Within one try, only the repeat of the very same overwrite is checked. Any other command may be the program's next step.
 *
 * @param sources the folders that it reads
 * @param statement see {@link CommandNote#statement}
 */
public record RunCommand(
        RunRecord record, RunAttempt attempt, Removal removal, List<String> sources, String statement) {
    private static final String REMEDY =
            "If this is a retry, leave out the statements that have succeeded. To run this one" + " all the same, set "
                    + RerunPolicy.SETTING + " to keep.";

    /** The rows that a command removes. */
    public sealed interface Removal {}

    /** It only adds rows. */
    public record NoRows() implements Removal {}

    /** @param named see {@link Loads.File#isIn} */
    public record Partitions(List<String> named) implements Removal {}

    /** Those of the partitions that it writes, or those that pass a filter on these columns. */
    public record WrittenPartitions(List<String> filteredColumns) implements Removal {}

    /** Some rows of any partition. */
    public record SomeRows() implements Removal {}

    /**
     * What the target had before the command.
     *
     * @param hasOthers see {@link CommandNote#removesOthers}
     */
    public record Before(String position, List<Loads.File> files, boolean hasOthers) {
        public static final Before MISSING = new Before("", List.of(), false);
    }

    public Before before(Loads loads) throws IOException {
        String position = loads.position();
        List<Loads.File> files = loads.since(position);
        Set<String> own = new HashSet<>();
        if (removal instanceof Partitions partitions && partitions.named().contains("")) {
            record.entries().forEach(entry -> own.addAll(entry.files()));
            record.notes().forEach(note -> own.addAll(note.files()));
        }
        // A table format lists only its history, but counts its files.
        boolean hasOthers = !own.isEmpty()
                && !record.hasUnrecordedWrite()
                && (position.isEmpty() ? !own.containsAll(namesOf(files.stream())) : loads.fileCount() > own.size());
        return new Before(position, files, hasOthers);
    }

    /** Throws AMBIGUOUS_RERUN if the command would lose rows. Changes nothing. */
    public void requireNoLoss(Loads loads) {
        try {
            List<CommandNote> notes = record.notes();
            notes.forEach(attempt::learnFilesOf);
            List<CommandNote> earlier =
                    notes.stream().filter(note -> !note.isOf(attempt)).toList();
            if (removal instanceof NoRows || removal instanceof SomeRows) {
                return;
            }
            if (earlier.stream().anyMatch(CommandNote::removes)) {
                List<RunEntry> entries = record.entries();
                Set<String> present = requireNoOtherLoad(loads, earlier, entries);
                for (RunEntry entry : entries) {
                    requireAllOrNone(entry, earlier, present);
                }
                writesAtStake(earlier, entries, present)
                        .forEach(write ->
                                new ChangedInputs(record, attempt).of(write).ifPresent(this::refuseForInput));
            } else if (!sources.isEmpty()) {
                // A job may create its table in the first try, and overwrite it in the retry.
                lastFromTheSameFolders(earlier)
                        .flatMap(new ChangedInputs(record, attempt)::emptiedOf)
                        .ifPresent(this::refuseForInput);
            }
            Optional<CommandNote> repeated = notes.stream()
                    .filter(note -> note.isOf(attempt) && !statement.isEmpty() && statement.equals(note.statement()))
                    .max(Comparator.comparingLong(note -> note.sources().millis()));
            if (repeated.isPresent()) {
                requireNoOtherLoad(loads, List.of(repeated.get()), record.entries());
            }
        } catch (IOException e) {
            throw StorageFailure.opening(record, e);
        }
    }

    /** Names one execution of a command. */
    public static String newId() {
        return JobFolder.newJobId();
    }

    /** Call it once the command has succeeded, with the id that {@link RunRecord#noteRunningWrite} got. */
    public void note(String id, Before before, Loads loads) throws IOException {
        List<Loads.File> after = loads.since(before.position());
        Set<String> removed = new HashSet<>(namesOf(before.files().stream()));
        List<Loads.File> added =
                after.stream().filter(file -> !removed.contains(file.name())).toList();
        removed.removeAll(namesOf(after.stream()));
        if (!removed.isEmpty()) {
            record.noteDeletionOf(attempt, removed::contains);
        }
        Set<String> files = namesOf(added.stream());
        // A step of the command may have had our commit.
        if (record.entries().stream().allMatch(entry -> Collections.disjoint(files, entry.files()))) {
            boolean removes = removal instanceof SomeRows
                    ? !before.position().equals(loads.position())
                    : !(removal instanceof NoRows);
            record.add(
                    id,
                    new CommandNote(
                            attempt.id(),
                            statement,
                            true,
                            RunSources.now(sources),
                            removes,
                            before.hasOthers(),
                            before.position(),
                            replaced(loads, added),
                            files));
        }
    }

    /** Likewise for a command that the run's session has made without the id. Its retry will make it again, so its files are the run's. */
    public void noteWithoutId(String id, Before before, Loads loads) throws IOException {
        Set<String> files = new HashSet<>(namesOf(loads.since(before.position()).stream()));
        files.removeAll(namesOf(before.files().stream()));
        record.add(
                id,
                new CommandNote(
                        attempt.id(),
                        "",
                        false,
                        RunSources.now(sources),
                        false,
                        false,
                        before.position(),
                        List.of(),
                        files));
    }

    private List<String> replaced(Loads loads, List<Loads.File> added) {
        if (removal instanceof WrittenPartitions written && loads.isPartitionedBy(written.filteredColumns())) {
            return added.stream().map(Loads.File::partition).distinct().toList();
        }
        return removal instanceof Partitions partitions ? partitions.named() : List.of();
    }

    /** Returns the files that have come since those commands. */
    private Set<String> requireNoOtherLoad(Loads loads, List<CommandNote> earlier, List<RunEntry> entries)
            throws IOException {
        Set<String> own =
                entries.stream().flatMap(entry -> entry.files().stream()).collect(Collectors.toSet());
        Map<String, List<Loads.File>> since = new HashMap<>();
        if (!entries.isEmpty()) {
            since.put("", loads.since(""));
        }
        boolean knowsItsFiles = !record.hasUnrecordedWrite();
        for (CommandNote note :
                earlier.stream().filter(each -> !each.replaced().isEmpty()).toList()) {
            if (!since.containsKey(note.position())) {
                since.put(note.position(), loads.since(note.position()));
            }
            for (Loads.File file : since.get(note.position())) {
                if (knowsItsFiles
                        && !own.contains(file.name())
                        && attempt.noteOf(file.name()).isEmpty()
                        && file.isIn(note.replaced())) {
                    refuseForFile(file.name());
                }
            }
        }
        return namesOf(since.values().stream().flatMap(List::stream));
    }

    /** A write runs again only if all its files have gone. A retry deletes those in the partitions that earlier tries have emptied. */
    private void requireAllOrNone(RunEntry entry, List<CommandNote> earlier, Set<String> present) throws IOException {
        if (!(removal instanceof Partitions) || entry.isCleared() || attempt.hasClaimed(entry)) {
            return;
        }
        List<String> emptied = earlier.stream()
                .filter(note -> note.sources().isBefore(entry.sources()))
                .flatMap(note -> note.replaced().stream())
                .toList();
        Set<String> notArrived =
                entry.isDone() ? Set.of() : Set.copyOf(record.target().missingFiles(entry));
        Map<Boolean, List<String>> goes = entry.files().stream()
                .filter(name -> !notArrived.contains(name))
                .collect(Collectors.partitioningBy(name -> new Loads.File(name, name).isIn(emptied)));
        if (!present.containsAll(goes.get(false)) && !Collections.disjoint(present, goes.get(true))) {
            throw record.ambiguous(
                    "and this statement would delete a part of a later statement's rows, which a retry cannot write again by itself",
                    REMEDY);
        }
    }

    private void refuseForFile(String file) {
        throw record.ambiguous(
                "and this statement may delete " + file + ", which another writer has added since", REMEDY);
    }

    private void refuseForInput(String input) {
        throw record.ambiguous(
                "and this statement would delete those rows, although a later statement of the run has changed their input "
                        + input,
                REMEDY);
    }

    /** If the command's rows decide what it removes, the last write from the same folders stands for it. */
    private Stream<RunSources> writesAtStake(List<CommandNote> earlier, List<RunEntry> entries, Set<String> present) {
        if (removal instanceof WrittenPartitions) {
            return lastFromTheSameFolders(earlier).stream();
        }
        return Stream.concat(
                // A table that was renamed into place has its notes under its old name.
                present.stream()
                        .flatMap(file -> attempt.noteOf(file).stream())
                        .filter(note -> !note.isOf(attempt))
                        .map(CommandNote::sources)
                        .distinct(),
                entries.stream()
                        .filter(entry -> !attempt.hasClaimed(entry) && !Collections.disjoint(present, entry.files()))
                        .map(RunEntry::sources));
    }

    private Optional<RunSources> lastFromTheSameFolders(List<CommandNote> notes) {
        return notes.stream()
                .map(CommandNote::sources)
                .filter(write -> write.folders().equals(sources))
                .max(Comparator.comparingLong(RunSources::millis));
    }

    private static Set<String> namesOf(Stream<Loads.File> files) {
        return files.map(Loads.File::name).collect(Collectors.toSet());
    }
}
