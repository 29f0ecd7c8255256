package io.evenjoin.storage.commit;

import java.io.IOException;

/** The steps in which an append and an overwrite differ, in the order in which a {@link CommitterCommit} takes them. */
sealed interface CommitterWrite permits CommitterAppend, CommitterOverwrite {
    /**
     * Writes the job's record, and fences the jobs that it supersedes.
     *
     * @param check the caller's last chance to refuse the commit
     */
    void begin(Runnable check) throws IOException;

    boolean hasFencedOthers();

    void beforeFilesArrive() throws IOException;

    void afterFilesHaveArrived() throws IOException;

    /** Sets {@code _SUCCESS}, unless the folder may hold a mix. */
    void mark() throws IOException;

    /** Deletes the job's record. */
    void end() throws IOException;

    /** Cleans up after a failure in any step, once no more of the job's files can arrive. */
    void abandon() throws IOException;
}
