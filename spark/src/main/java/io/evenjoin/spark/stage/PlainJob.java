package io.evenjoin.spark.stage;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.RetryPolicy;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.concurrent.duration.Duration;

/**
 * An ordinary Spark job within a write, without the load cap. If Spark gives it up, its finished tasks are kept while
 * {@link RetryPolicy.ForStage} submits the others again.
 */
public final class PlainJob {
    /** What the tasks do, which decides how soon one that seems to hang is run again. */
    public enum Work {
        FILES,
        SPARKS_OPERATORS
    }

    private PlainJob() {}

    /**
     * Returns the one value of each partition.
     *
     * @param afterFailure gets the values so far after a failure that is not the query's own, and may throw another
     */
    public static <T> List<T> run(String name, Work work, RDD<T> tasks, BiConsumer<List<T>, Exception> afterFailure) {
        TaskResults<T> results = new TaskResults<>(tasks);
        RetryPolicy.ForStage retries = new RetryPolicy.ForStage(
                name, RetryPolicy.inputTimeout(tasks.context(), SQLConf.get()), System.nanoTime());
        // A task may be waiting for a machine that is gone. The property ends with the write's own thread.
        tasks.context().setInterruptOnCancel(true);
        while (true) {
            try {
                PlainStage.runUnfinished(tasks.context(), SQLConf.get(), results, work, Duration.Inf());
                return results.values();
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                boolean resubmits = retries.shouldResubmit(failure, results.finished());
                if (resubmits || JobFailures.of(failure).code() == ErrorCode.JOB_FAILED) {
                    afterFailure.accept(results.values(), failure);
                }
                if (!resubmits) {
                    throw failure;
                }
            }
        }
    }
}
