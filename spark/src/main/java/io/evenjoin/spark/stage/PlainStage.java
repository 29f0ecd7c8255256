package io.evenjoin.spark.stage;

import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/** Runs tasks outside a join's run, as an ordinary Spark job without the load cap. */
public final class PlainStage {
    private PlainStage() {}

    /** Returns the one value of each partition. Finished tasks are kept while {@link RetryPolicy} submits the others again. */
    public static <T> List<T> collect(String name, RDD<T> tasks, SQLConf conf) {
        TaskResults<T> results = new TaskResults<>(tasks);
        RetryPolicy.ForStage retries =
                new RetryPolicy.ForStage(name, RetryPolicy.inputTimeout(tasks.context(), conf), System.nanoTime());
        while (true) {
            try {
                await(results.submitUnfinished());
                return results.values();
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                if (!retries.shouldResubmit(failure, results.finished())) {
                    throw failure;
                }
            }
        }
    }

    /** Waits for a job, and throws its failure. An interrupt cancels it. */
    public static void await(SimpleFutureAction<?> job) {
        try {
            Await.result(job, Duration.Inf());
        } catch (InterruptedException interrupt) {
            job.cancel();
            throw JobFailures.interrupted(interrupt);
        } catch (TimeoutException ofSpark) {
            throw JobFailures.of(ofSpark);
        }
    }
}
