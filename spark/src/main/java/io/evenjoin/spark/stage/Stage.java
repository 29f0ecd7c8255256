package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.StallTimer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import scala.concurrent.ExecutionContext;
import scala.runtime.BoxedUnit;

/**
 * A stage in flight, which takes as many Spark jobs as it needs. The thread that has started it must {@link #await} it or
 * close it. Its tasks run meanwhile, but it is looked after only while that thread waits for some stage.
 */
public abstract class Stage<T> implements AutoCloseable {
    final SparkContext spark;
    final String name;

    private final String mark;
    private final Scheduler scheduler;
    private final Thread owner = Thread.currentThread();
    private final Queue<Runnable> news = new ConcurrentLinkedQueue<>();
    private final Map<Integer, SimpleFutureAction<?>> jobs = new HashMap<>();
    private long dueNanos = System.nanoTime();
    private boolean isSubmitted;

    /** Null while it is in flight. */
    private Supplier<T> outcome;

    /** What follows a look. */
    enum Next {
        GO_ON,
        /** Its jobs are cancelled, and it is submitted again after a pause in which others can take its cores. */
        YIELD
    }

    /** @param mark see {@link Scheduler#submit} */
    Stage(SparkContext spark, String name, String mark) {
        this.spark = spark;
        this.name = name;
        this.mark = mark;
        scheduler = Scheduler.of(spark);
    }

    /** Returns the stage's result, or throws its failure as Spark would. Either way its jobs have ended or are being cancelled. */
    public final T await() {
        if (!isOfThisThread()) {
            throw new IllegalStateException("Stage '" + name + "' was started by another thread");
        }
        scheduler.runUntilEnded(this);
        return outcome.get();
    }

    /** Cancels the stage, unless it has ended. */
    @Override
    public final void close() {
        fail(new CancellationException("Stage '" + name + "' was cancelled"));
    }

    /** Starts the jobs that are missing. It is called first, and after each look. */
    abstract void submitDue();

    /** Is called several times a second while the stage is submitted and incomplete. */
    abstract Next look();

    abstract boolean isComplete();

    /** Whether a complete stage need not wait for its spare tasks. */
    boolean mayEnd() {
        return true;
    }

    abstract T result();

    /** Whether the stage is submitted again after this failure of its own work. Its jobs have been cancelled. */
    abstract boolean recovers(Exception failure);

    /** Is called once, however the stage ends. */
    void release() {}

    /**
     * Starts a job, and returns a future that completes when Spark's scheduler is done with it.
     *
     * @param ended is called on the stage's own thread, unless the job has been cancelled
     */
    final CompletableFuture<Void> submit(Supplier<SimpleFutureAction<?>> start, Consumer<SimpleFutureAction<?>> ended) {
        SimpleFutureAction<?> job = Scheduler.submit(spark, name, mark, start);
        jobs.put(idOf(job), job);
        CompletableFuture<Void> forgotten = new CompletableFuture<>();
        job.onComplete(
                any -> {
                    forgotten.complete(null);
                    post(() -> Optional.ofNullable(jobs.remove(idOf(job))).ifPresent(ended));
                    return BoxedUnit.UNIT;
                },
                ExecutionContext.global());
        return forgotten;
    }

    static int idOf(SimpleFutureAction<?> job) {
        return (Integer) job.jobIds().head();
    }

    /** Throws what an ended job has failed with, which may be a checked exception. */
    static void requireSuccess(SimpleFutureAction<?> job) {
        job.value().get().get();
    }

    /** Has the stage's own thread do this soon. May be called on any thread. */
    final void post(Runnable action) {
        news.add(action);
        scheduler.wake();
    }

    final Set<Integer> runningJobs() {
        return jobs.keySet();
    }

    /** New jobs may follow. */
    void cancelJobs() {
        jobs.values().stream().filter(job -> !job.isCompleted()).forEach(SimpleFutureAction::cancel);
        jobs.clear();
    }

    final void dueAfter(Duration time) {
        dueNanos = System.nanoTime() + time.toNanos();
    }

    final boolean isDue() {
        return dueNanos - System.nanoTime() <= 0;
    }

    final long idleNanos() {
        return news.isEmpty() ? dueNanos - System.nanoTime() : 0;
    }

    final boolean isOfThisThread() {
        return owner.equals(Thread.currentThread());
    }

    final boolean hasEnded() {
        return outcome != null;
    }

    /** Does what is due. A failure is kept for {@link #await}, since the thread may be waiting for another stage. */
    final void step() {
        try {
            if (!hasEnded()) {
                advance();
                if (isComplete() && mayEnd()) {
                    T result = result();
                    end(() -> result);
                }
            }
        } catch (Throwable failure) {
            fail(failure);
        }
    }

    private void fail(Throwable failure) {
        end(() -> ExceptionUtils.rethrow(failure));
    }

    private void advance() {
        try {
            for (Runnable next = news.poll(); next != null; next = news.poll()) {
                next.run();
            }
            if (!isComplete() && isDue()) {
                isSubmitted = !isSubmitted || look() == Next.GO_ON;
                if (!isSubmitted) {
                    cancelJobs();
                } else if (!isComplete()) {
                    submitDue();
                }
                dueAfter(StallTimer.POLL);
            }
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            cancelJobs();
            if (!recovers(failure)) {
                throw failure;
            }
            isSubmitted = false;
            dueAfter(Duration.ZERO);
        }
    }

    final void end(Supplier<T> ending) {
        if (!hasEnded()) {
            outcome = ending;
            scheduler.forget(this);
            try {
                cancelJobs();
            } finally {
                release();
            }
        }
    }
}
