package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.FileSource;
import java.io.Serializable;

/**
 * Where a job's tasks write. A file becomes part of the result only if {@link PendingCommit#publish} is given its name.
 */
public interface StagingArea extends Serializable {
    /** @param attemptName unique within the job. A task attempt's name ends in a number that is unique too. */
    FileSource filesOf(FileKind kind, String attemptName);

    /**
     * Returns the same area for a job that is written together with others.
     *
     * @param openFiles how many files they will all have open at once, across the cluster
     */
    default StagingArea among(long openFiles) {
        return this;
    }

    /** The bytes that all task attempts have written so far, failed ones included. */
    long writtenBytes();

    /** Whether the files are on a local disk, so that closing one waits for no other machine. */
    boolean isLocal();
}
