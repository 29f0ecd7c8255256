package io.evenjoin.storage.commit;

import io.evenjoin.storage.parquet.FileSource;
import java.io.Serializable;

/** Where a job's tasks write. Nothing written here counts until {@link PendingCommit#publish} is given its name. */
public interface StagingArea extends Serializable {
    /** @param attemptName unique within the job */
    FileSource filesOf(FileKind kind, String attemptName);

    /** What all attempts have written so far, whether or not they ended well. */
    long writtenBytes();

    /** Whether closing a file waits for no other machine. */
    boolean isLocal();
}
