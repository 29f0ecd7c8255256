package io.evenjoin.storage.commit;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Finds what keeps a try from making an earlier try's write again: an input that the run has since emptied or written. */
record ChangedInputs(RunRecord record, RunAttempt attempt) {
    /** For the moment before the write's rows are removed. The try may yet fill an input again. */
    Optional<String> of(RunSources write) {
        return find(write, (input, notes, entries) -> {
            if (notes.stream().anyMatch(note -> note.removesOthers() && isAfter(note, write))) {
                return true;
            }
            Optional<RunSources> filler = Stream.concat(
                            entries.stream().map(RunEntry::sources),
                            notes.stream()
                                    .filter(note -> !note.files().isEmpty())
                                    .map(CommandNote::sources))
                    .filter(other -> other.isBefore(write))
                    .max(Comparator.comparingLong(RunSources::millis));
            if (filler.isPresent() && notes.stream().anyMatch(CommandNote::removes)) {
                // This try may have filled it again from what the earlier one has left of that write's input.
                return entries.stream().noneMatch(attempt::hasClaimed)
                        && new ChangedInputs(input, attempt).of(filler.get()).isPresent();
            }
            return wasEmptied(write, notes, entries) || wasWritten(write, input, entries);
        });
    }

    /** For the moment before the write runs again. */
    Optional<String> emptiedOf(RunSources write) {
        return find(write, (input, notes, entries) -> wasEmptied(write, notes, entries));
    }

    private boolean wasEmptied(RunSources write, List<CommandNote> notes, List<RunEntry> entries) {
        return !hasRefilled(notes, entries) && notes.stream().anyMatch(note -> note.removes() && isAfter(note, write));
    }

    /** What a retry does before it has reached a write, the earlier try did before that write too. */
    private boolean isAfter(CommandNote note, RunSources write) {
        return write.isBefore(note.sources()) && !(note.isOf(attempt) && attempt.beganAfter(write));
    }

    private boolean wasWritten(RunSources write, RunRecord input, List<RunEntry> entries) throws IOException {
        for (RunEntry entry : entries) {
            if (write.isBefore(entry.sources())
                    && !attempt.hasClaimed(entry)
                    && input.target().shows(entry)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasRefilled(List<CommandNote> notes, List<RunEntry> entries) {
        return notes.stream()
                        .anyMatch(note -> note.isOf(attempt)
                                && (!note.files().isEmpty() || note.replaced().contains("")))
                || entries.stream().anyMatch(attempt::hasClaimed);
    }

    private Optional<String> find(RunSources write, InputTest hasChanged) {
        for (String folder : write.folders()) {
            try {
                RunRecord input = record.ofFolder(folder);
                if (!input.toString().equals(record.toString()) && hasChanged(write, input, hasChanged)) {
                    return Optional.of(folder);
                }
            } catch (IOException | RuntimeException e) {
                // A user who only reads an input may have no right to look beside it.
                LoggerFactory.getLogger(ChangedInputs.class).info("Could not read the record of {}", folder, e);
            }
        }
        return Optional.empty();
    }

    /** A load without the id is often followed by the expiry of its input's old rows, so only the removal of all counts for it. */
    private boolean hasChanged(RunSources write, RunRecord input, InputTest test) throws IOException {
        List<CommandNote> notes = input.notes();
        List<RunEntry> entries = input.entries();
        if ((notes.isEmpty() && entries.isEmpty())
                || record.notes().stream()
                        .noneMatch(note -> !note.hasId() && note.sources().equals(write))) {
            return test.test(input, notes, entries);
        }
        return test.test(
                input,
                notes.stream()
                        .filter(note -> !isAfter(note, write) || note.replaced().contains(""))
                        .toList(),
                entries.stream()
                        .filter(entry -> entry.sources().isBefore(write)
                                || entry.replaced().contains(""))
                        .toList());
    }

    private interface InputTest {
        boolean test(RunRecord input, List<CommandNote> notes, List<RunEntry> entries) throws IOException;
    }
}
