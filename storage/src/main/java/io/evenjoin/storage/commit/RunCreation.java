package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A CREATE TABLE AS under a run id. With IF NOT EXISTS, its retry finds the table and writes nothing. It then stands for
 * the write with which an earlier try has filled the table, and must not pass for one that never ended.
 */
public record RunCreation(RunRecord record, RunAttempt attempt) {
    /**
     * Call it before the creation of a missing table.
     *
     * @param definesFirst whether the table is there before its rows, as in Hive
     * @return the jobs that the record has so far
     */
    public List<String> begin(boolean definesFirst) throws IOException {
        if (definesFirst) {
            record.noteCreation(new byte[0]);
        }
        return record.entries().stream().map(RunEntry::job).toList();
    }

    /** Call it once that has succeeded. */
    public void end(List<String> earlierJobs) throws IOException {
        List<String> own = record.entries().stream()
                .filter(entry -> !earlierJobs.contains(entry.job()))
                .map(RunEntry::job)
                .toList();
        record.noteCreation(("done " + String.join(" ", own)).getBytes(UTF_8));
    }

    private boolean anyHasArrived(List<RunEntry> entries) throws IOException {
        for (RunEntry entry : entries) {
            if (entry.isDone() || record.target().missingFiles(entry).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Call it if the table is there already. Throws AMBIGUOUS_RERUN if it may lack its rows. */
    public void passOver() throws IOException {
        Optional<String> created = record.creation().map(note -> new String(note, UTF_8));
        List<RunEntry> entries = created.isPresent() ? record.entries() : List.of();
        if (created.filter(String::isEmpty).isPresent() && !anyHasArrived(entries)) {
            throw record.ambiguous(
                    "and has died after it created the table, which may lack its rows",
                    "Drop the table, and run the statement again. To leave it as it is, set " + RerunPolicy.SETTING
                            + " to keep.");
        }
        for (RunEntry entry : entries) {
            if (created.get().contains(entry.job())
                    && entry.isDone()
                    && !entry.isCleared()
                    && !attempt.hasClaimed(entry)) {
                attempt.claim(entry, "");
            }
        }
    }
}
