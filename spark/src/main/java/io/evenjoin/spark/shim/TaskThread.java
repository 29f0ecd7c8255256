package io.evenjoin.spark.shim;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.unsafe.Platform;
import scala.Option;

/**
 * A second thread of a task. It has the task's context, which only Spark may set, and without which a lost shuffle block
 * would not be reported as one.
 */
public final class TaskThread {
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final TaskContext task;
    private final Thread thread;

    public TaskThread(TaskContext task, String purpose, Runnable work) {
        this.task = task;
        thread = new Thread(
                () -> {
                    TaskContext$.MODULE$.setTaskContext(task);
                    try {
                        work.run();
                        ended.complete(null);
                    } catch (Throwable failure) {
                        ended.completeExceptionally(failure);
                    }
                },
                "evenjoin-" + purpose + "-" + task.taskAttemptId());
        thread.setDaemon(true);
        thread.start();
    }

    /** Waits for the work, and throws its failure as if it had run on this thread. */
    public void await() {
        try {
            ended.get();
        } catch (ExecutionException failed) {
            Platform.throwException(failed.getCause());
        } catch (InterruptedException killed) {
            Platform.throwException(killed);
        }
    }

    /** Like {@link #await}, but stops the work and throws if it takes longer than this. */
    public void awaitOrStop(Duration limit) {
        try {
            ended.get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException failed) {
            Platform.throwException(failed.getCause());
        } catch (InterruptedException | TimeoutException unfinished) {
            stop();
            Platform.throwException(unfinished);
        }
    }

    /** Ends the work, which must not outlast the task: Spark then frees the buffers that it reads. */
    public void stop() {
        Option<FetchFailedException> real = task.fetchFailed();
        thread.interrupt();
        ended.exceptionally(failure -> null).join();
        // Spark records an interrupted read as a lost block. If the task then failed for any reason, Spark would
        // discard all the shuffle output of that block's executor.
        task.setFetchFailed(real.isDefined() ? real.get() : null);
    }
}
