package io.evenjoin.spark.failure;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.DaemonThreads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** A job on a thread of its own. Neither Spark nor HDFS can always be interrupted, so it may have to be left behind. */
final class JobThread<T> {
    /** For a stopped job to clean up, or to finish a commit that is under way. */
    private static final Duration GRACE = Duration.ofSeconds(15);

    private final CommitLatch<T> gate = new CommitLatch<>();
    private final FutureTask<T> job;
    private final Thread thread;

    JobThread(Function<CommitLatch<T>, T> work) {
        job = new FutureTask<>(() -> work.apply(gate));
        thread = DaemonThreads.named("evenjoin-job").newThread(job);
        thread.start();
    }

    /** How a job waits: it ends there if it is stopped. */
    static void pause(Duration time) {
        try {
            Thread.sleep(time.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw interrupted(e);
        }
    }

    static EvenJoinException interrupted(InterruptedException cause) {
        return new EvenJoinException(
                ErrorCode.INTERRUPTED, "The job was interrupted, and committed nothing.", "Run it again.", cause);
    }

    /** The result, or nothing while the job still runs. Throws its failure. */
    Optional<T> await(Duration limit) throws InterruptedException {
        try {
            return Optional.of(job.get(limit.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException stillRunning) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw JobFailures.of(e.getCause());
        }
    }

    /** Throws the reason, unless the job has passed its gate: then it has committed, or its outcome is unknown. */
    T stop(EvenJoinException reason) {
        if (gate.shut()) {
            thread.interrupt();
        }
        try {
            Optional<T> result = await(GRACE);
            if (result.isPresent()) {
                return result.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (EvenJoinException failure) {
            reason.addSuppressed(failure);
        }
        return gate.committed().orElseThrow(() -> gate.shut() ? reason : unknown(reason));
    }

    private static EvenJoinException unknown(EvenJoinException reason) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "The result may or may not be committed. " + reason.problem(),
                "Run the same command again, which settles it.",
                reason);
    }
}
