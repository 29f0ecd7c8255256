package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.JobFailures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;

/**
 * Runs the stages of all the joins and writes of one application, and owns the budgets that they share. A stage's
 * tasks have fixed work ({@link ListStage}) or claim it ({@link ClaimingStage}). Spark still gives the tasks their cores.
 *
 * <pre>
 *   StageRunner, PlainStage --> start --> a Stage in flight --> submit --> Spark's scheduler
 *                                             ^                                  |
 *   Stage.await --> runUntilEnded ------------+-- news, or time for a look &lt;-----+
 * </pre>
 *
 * It has no thread. A thread that waits for one stage moves all the stages that it has started. So their jobs have its
 * job group, pool and settings, and the state of a join needs no locks.
 */
public final class Scheduler {
    private static final String INTERRUPT_ON_CANCEL = "spark.job.interruptOnCancel";
    private static final String DESCRIPTION = "spark.job.description";
    private static final String CALL_SITE = "callSite.short";

    private static final Map<SparkContext, Scheduler> BY_APPLICATION = new WeakHashMap<>();

    private final TableBudget tables = new TableBudget();
    private final List<Stage<?>> inFlight = new ArrayList<>();

    private Scheduler() {}

    public static synchronized Scheduler of(SparkContext spark) {
        return BY_APPLICATION.computeIfAbsent(spark, any -> new Scheduler());
    }

    /** The executors' memory for the tables of streamed joins. */
    public TableBudget tables() {
        return tables;
    }

    /** Submits the stage's first job, and returns the stage. */
    <T> Stage<T> start(Stage<T> stage) {
        synchronized (this) {
            inFlight.add(stage);
        }
        stage.step();
        return stage;
    }

    void runUntilEnded(Stage<?> awaited) {
        try {
            while (!awaited.hasEnded()) {
                awaitWork().forEach(Stage::step);
            }
        } catch (InterruptedException interrupt) {
            ofThisThread()
                    .forEach(stage -> stage.end(() -> {
                        throw JobFailures.interrupted(interrupt);
                    }));
        }
    }

    /** May be called on any thread. */
    synchronized void wake() {
        notifyAll();
    }

    synchronized void forget(Stage<?> stage) {
        inFlight.remove(stage);
    }

    /**
     * Starts every Spark job of a stage. Spark is to interrupt the tasks that it cancels: one may be waiting for a machine
     * that is gone, and must give up its core.
     *
     * @param mark the local property by which the stage knows its jobs on a cluster
     */
    static <T> T submit(SparkContext spark, String stage, String mark, Supplier<T> job) {
        String ofUser = spark.getLocalProperty(DESCRIPTION);
        Map<String, String> properties = new HashMap<>();
        properties.put(INTERRUPT_ON_CANCEL, "true");
        properties.put(DESCRIPTION, ofUser == null || ofUser.isBlank() ? title(stage) : title(stage) + ": " + ofUser);
        properties.put(mark, spark.isLocal() ? null : "true");
        return named(spark, stage, () -> with(spark, properties, job));
    }

    /** Spark names a result stage after the place where its job is submitted, and a map stage after where its RDD is made. */
    static <T> T named(SparkContext spark, String stage, Supplier<T> work) {
        return with(spark, Map.of(CALL_SITE, title(stage)), work);
    }

    private static String title(String stage) {
        return "evenjoin " + stage;
    }

    private static <T> T with(SparkContext spark, Map<String, String> properties, Supplier<T> work) {
        Map<String, String> before = new HashMap<>();
        properties.keySet().forEach(key -> before.put(key, spark.getLocalProperty(key)));
        properties.forEach(spark::setLocalProperty);
        try {
            return work.get();
        } finally {
            before.forEach(spark::setLocalProperty);
        }
    }

    /** Returns this thread's stages, once one of them has something to do. */
    private synchronized List<Stage<?>> awaitWork() throws InterruptedException {
        List<Stage<?>> own = ofThisThread();
        while (!Thread.interrupted()) {
            long idleNanos = own.stream().mapToLong(Stage::idleNanos).min().orElseThrow();
            if (idleNanos <= 0) {
                return own;
            }
            TimeUnit.NANOSECONDS.timedWait(this, idleNanos);
        }
        throw new InterruptedException();
    }

    private synchronized List<Stage<?>> ofThisThread() {
        return inFlight.stream().filter(Stage::isOfThisThread).toList();
    }
}
