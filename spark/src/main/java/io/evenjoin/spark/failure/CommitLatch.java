package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The point of no return, between a job's thread and its watchdog. Either the gate is shut first, and the job can never
 * commit however long it lingers; or the job passes first, and nobody may say that it failed.
 */
public final class CommitLatch<T> {
    private boolean shut;
    private boolean passed;
    private T committed;

    /** Runs a commit that calls {@link #pass} before its first step that a reader could see. */
    public T guard(Supplier<T> commit) {
        try {
            return remember(commit.get());
        } catch (EvenJoinException failure) {
            if (failure.code() != ErrorCode.COMMIT_UNKNOWN) {
                turnBack();
            }
            throw failure;
        }
    }

    public synchronized void pass() {
        if (shut) {
            throw new EvenJoinException(ErrorCode.INTERRUPTED, "The job was stopped.", "Run it again.");
        }
        passed = true;
    }

    /** Returns whether it is now certain that the job commits nothing. */
    synchronized boolean shut() {
        shut = true;
        return !passed;
    }

    synchronized boolean isShut() {
        return shut;
    }

    synchronized Optional<T> committed() {
        return Optional.ofNullable(committed);
    }

    private synchronized T remember(T result) {
        committed = result;
        return result;
    }

    private synchronized void turnBack() {
        passed = false;
    }
}
