package io.evenjoin.storage.commit;

import java.util.List;
import java.util.stream.Stream;

/**
 * One write in a {@link RunRecord}.
 *
 * @param job the id of the job that staged its files
 * @param sequence higher than that of the run's earlier writes
 * @param replaced the partition folders that it replaces, of which the whole target is ""
 * @param witness describes one file that the target had before the commit, or is empty if it had none. While that file
 *     is there, nothing has replaced the whole folder.
 * @param isRefill whether it has written again what was dropped. It then need not be later than what its folders held before.
 * @param isDone whether its commit is known to have taken effect
 * @param isCleared whether a statement of its own run was about to delete all its files, as a TRUNCATE does
 */
record RunEntry(
        String job,
        int sequence,
        StatementKey statement,
        RunSources sources,
        List<String> files,
        List<String> replaced,
        String witness,
        boolean isRefill,
        boolean isDone,
        boolean isCleared) {
    RunEntry done() {
        return new RunEntry(job, sequence, statement, sources, files, replaced, witness, isRefill, true, isCleared);
    }

    boolean hasJobOf(RunEntry other) {
        return job.equals(other.job);
    }

    boolean replaces(String path) {
        return replaced.stream().anyMatch(folder -> isIn(path, folder));
    }

    RunEntry cleared() {
        return new RunEntry(job, sequence, statement, sources, files, replaced, witness, isRefill, isDone, true);
    }

    /** Whether it has removed all that was where its files went. */
    boolean isOverwrite() {
        return files.isEmpty() || !replaced.isEmpty();
    }

    /** Those that it has written or replaced. */
    List<String> folders() {
        Stream<String> written = files.stream().map(file -> file.substring(0, Math.max(0, file.lastIndexOf('/'))));
        return isOverwrite() ? replaced : written.distinct().toList();
    }

    /** The same, or the whole target if it had no rows to choose them. */
    List<String> place() {
        return folders().isEmpty() ? List.of("") : folders();
    }

    /** Whether it came before the other, in one of the same folders. */
    boolean liesUnder(RunEntry other) {
        return sequence < other.sequence && touches(other.folders());
    }

    boolean touches(List<String> others) {
        return folders().stream().anyMatch(own -> overlaps(own, others));
    }

    List<String> replacedAmong(List<String> others) {
        return replaced.stream().filter(own -> overlaps(own, others)).toList();
    }

    private static boolean overlaps(String folder, List<String> others) {
        return others.stream().anyMatch(other -> isIn(folder, other) || isIn(other, folder));
    }

    private static boolean isIn(String path, String folder) {
        return folder.isEmpty() || (path + "/").startsWith(folder + "/");
    }
}
