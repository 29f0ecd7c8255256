package io.evenjoin.storage.commit;

import java.util.List;

/**
 * One write in a {@link RunRecord}.
 *
 * @param job the id of the job that staged its files
 * @param sequence higher than that of the run's earlier writes
 * @param replaced the partition folders that it replaces, of which the whole target is ""
 * @param witness describes one file that the target had before the commit, or is empty if it had none. While that file
 *     is there, nothing has replaced the whole folder.
 * @param isDone whether its commit is known to have taken effect
 * @param isCleared whether a statement of its own run was about to delete all its files, as a TRUNCATE does
 */
record RunEntry(
        String job,
        int sequence,
        StatementKey statement,
        List<String> files,
        List<String> replaced,
        String witness,
        boolean isDone,
        boolean isCleared) {
    RunEntry done() {
        return new RunEntry(job, sequence, statement, files, replaced, witness, true, isCleared);
    }

    boolean replaces(String path) {
        return replaced.stream().anyMatch(folder -> isIn(path, folder));
    }

    boolean overlaps(List<String> folders) {
        return folders.stream()
                .anyMatch(folder -> replaces(folder) || replaced.stream().anyMatch(own -> isIn(own, folder)));
    }

    private static boolean isIn(String path, String folder) {
        return folder.isEmpty() || (path + "/").startsWith(folder + "/");
    }
}
