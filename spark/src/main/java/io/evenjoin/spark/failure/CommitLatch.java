package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Decides between commit and abort, for a job's thread and its {@link JobMonitor}. Either the monitor aborts first, and
 * the job can never commit however long its thread lives; or the job passes first, and nobody may report that it
 * failed.
 */
public final class CommitLatch<T> {
    private boolean aborted;
    private boolean passed;
    private T committed;

    /** Runs a commit that calls {@link #pass} before its first step that a reader could see. */
    public T guard(Supplier<T> commit) {
        try {
            return remember(commit.get());
        } catch (EvenJoinException failure) {
            if (failure.code() != ErrorCode.COMMIT_UNKNOWN) {
                undoPass();
            }
            throw failure;
        }
    }

    public synchronized void pass() {
        if (aborted) {
            throw new EvenJoinException(ErrorCode.INTERRUPTED, "The job was stopped.", "Run it again.");
        }
        passed = true;
    }

    /** Returns whether it is now certain that the job commits nothing. */
    synchronized boolean abort() {
        aborted = true;
        return !passed;
    }

    synchronized boolean isAborted() {
        return aborted;
    }

    synchronized Optional<T> committed() {
        return Optional.ofNullable(committed);
    }

    private synchronized T remember(T result) {
        committed = result;
        return result;
    }

    private synchronized void undoPass() {
        passed = false;
    }
}
