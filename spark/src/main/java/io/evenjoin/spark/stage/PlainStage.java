package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/** Runs tasks outside a join's run, as an ordinary Spark job without the load cap. */
public final class PlainStage {
    static final String PROPERTY_PREFIX = "evenjoin.plain.";

    private static final Duration POLL = Duration.fromNanos(StallTimer.POLL.toNanos());

    private PlainStage() {}

    /** Returns the one value of each partition. Finished tasks are kept while {@link RetryPolicy} submits the others again. */
    public static <T> List<T> collect(String name, RDD<T> tasks, SQLConf conf) {
        return run(name, tasks, conf, Duration.Inf()).values();
    }

    /**
     * Likewise, for work that the caller can do by itself. It gives the remaining tasks up once none has finished for the
     * timeout, and returns the values so far by partition.
     */
    public static <T> Map<Integer, T> collectUnlessStalled(String name, RDD<T> tasks, SQLConf conf) {
        return run(
                        name,
                        tasks,
                        conf,
                        Duration.fromNanos(TimeUnit.SECONDS.toNanos(Setting.TIMEOUT_SECONDS.number(conf))))
                .byPartition();
    }

    private static <T> TaskResults<T> run(String name, RDD<T> tasks, SQLConf conf, Duration patience) {
        TaskResults<T> results = new TaskResults<>(tasks);
        RetryPolicy.ForStage retries =
                new RetryPolicy.ForStage(name, RetryPolicy.inputTimeout(tasks.context(), conf), System.nanoTime());
        while (true) {
            try {
                runUnfinished(tasks.context(), conf, results, PlainJob.Work.FILES, patience);
                return results;
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                if (!retries.shouldResubmit(failure, results.finished())) {
                    throw failure;
                }
            }
        }
    }

    /**
     * Runs the unfinished tasks as one job, and throws its failure. An interrupt cancels it, and so does a time in which no
     * task finishes.
     */
    static void runUnfinished(
            SparkContext spark, SQLConf conf, TaskResults<?> results, PlainJob.Work work, Duration patience) {
        String property = PROPERTY_PREFIX + UUID.randomUUID();
        HangWatch hangs = new HangWatch(
                spark, conf, PatienceSettings.hangWait(conf), property, () -> work == PlainJob.Work.SPARKS_OPERATORS);
        SimpleFutureAction<?> job = submit(spark, property, results);
        try {
            int finished = results.finished();
            for (long sinceNanos = System.nanoTime(); !endsWithin(job, POLL); ) {
                hangs.repeat(HangWatch.Results.SCAN, LiveWorkers.find(spark));
                if (results.finished() > finished) {
                    finished = results.finished();
                    sinceNanos = System.nanoTime();
                } else if (Duration.fromNanos(System.nanoTime() - sinceNanos).gt(patience)) {
                    return;
                }
            }
            Await.result(job, Duration.Inf());
        } catch (InterruptedException interrupt) {
            throw JobFailures.interrupted(interrupt);
        } catch (TimeoutException ofSpark) {
            throw JobFailures.of(ofSpark);
        } finally {
            if (!job.isCompleted()) {
                job.cancel();
            }
        }
    }

    private static SimpleFutureAction<?> submit(SparkContext spark, String property, TaskResults<?> results) {
        spark.setLocalProperty(property, spark.isLocal() ? null : "true");
        try {
            return results.submitUnfinished();
        } finally {
            spark.setLocalProperty(property, null);
        }
    }

    private static boolean endsWithin(SimpleFutureAction<?> job, Duration time) throws InterruptedException {
        try {
            Await.ready(job, time);
            return true;
        } catch (TimeoutException stillRunning) {
            return false;
        }
    }
}
