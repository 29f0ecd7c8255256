package io.evenjoin.cli.session;

import io.evenjoin.reference.JobRunner;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.stage.TaskResults;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.FutureConverters;

/**
 * Runs work that is no join on the workers. It needs no even load, so Spark places it; but among hundreds of machines
 * some are always failing, and it must not wait for those.
 *
 * <pre>
 *   a worker is cut off       --> the failure detector takes its tasks away
 *   a task hangs nonetheless  --> Spark starts a second attempt elsewhere
 *   Spark gives the job up    --> only its unfinished tasks are submitted again
 * </pre>
 */
public final class AuxiliaryJobs implements JobRunner {
    private static final Map<String, String> SETTINGS = Map.of(
            "spark.task.maxFailures", "10",
            // Making a worker's blocks again takes less time than waiting for it, otherwise 30 s for each try.
            "spark.shuffle.io.connectionTimeout", "10s");

    private final SparkSession spark;

    /** The session must have been started with {@link #settings}. */
    public AuxiliaryJobs(SparkSession spark) {
        this.spark = spark;
    }

    public static SparkSettings settings(SparkSettings given) {
        return new SparkSettings(SETTINGS, given.cluster()).with(given.values());
    }

    /** The one value of each partition. Errands that were started earlier have the first claim on a free worker. */
    @Override
    public <T> CompletableFuture<List<T>> start(JavaRDD<T> tasks) {
        Errand<T> errand = new Errand<>(tasks);
        return CompletableFuture.supplyAsync(
                () -> JobMonitor.watchReading(spark, errand::await),
                work -> DaemonThreads.named("errand").newThread(work).start());
    }

    private static final class Errand<T> {
        private final TaskResults<T> results;
        private SimpleFutureAction<?> job;

        Errand(JavaRDD<T> tasks) {
            results = new TaskResults<>(tasks.rdd());
            job = results.submitUnfinished();
        }

        List<T> await() {
            if (job.isCompleted()) {
                job = results.submitUnfinished();
            }
            FutureConverters.asJava(job)
                    .toCompletableFuture()
                    .exceptionally(thrownBelow -> null)
                    .join();
            job.value().get().get();
            return results.values();
        }
    }
}
