package io.evenjoin.storage.commit;

import java.util.List;

/**
 * The folders that a statement of a run has read.
 *
 * @param millis its driver's time, which orders the statements of one run across their targets
 */
record RunSources(long millis, List<String> folders) {
    static final RunSources UNKNOWN = new RunSources(0, List.of());

    /** A query that names more has named single files, of which no run has a record. */
    private static final int MOST_FOLDERS = 200;

    static RunSources now(List<String> folders) {
        return new RunSources(
                System.currentTimeMillis(), folders.stream().limit(MOST_FOLDERS).toList());
    }

    boolean isBefore(RunSources other) {
        return millis < other.millis;
    }
}
