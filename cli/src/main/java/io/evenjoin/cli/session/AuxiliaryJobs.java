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
import scala.jdk.javaapi.FutureConverters;

/**
 * Runs Spark jobs other than joins: those of {@code generate --cluster} and {@code verify --on-workers}. They need no
 * even load, so Spark places their tasks. They survive failing machines as follows:
 *
 * <pre>
 *   a worker is unreachable   --> the failure detector excludes it, and its tasks run elsewhere
 *   a task hangs nonetheless  --> Spark starts a speculative attempt
 *   Spark aborts the job      --> only its unfinished tasks are submitted again
 * </pre>
 */
public final class AuxiliaryJobs implements JobRunner {
    private static final Map<String, String> SETTINGS = Map.of(
            "spark.task.maxFailures", "10",
            // Recomputing a lost worker's shuffle blocks is quicker than waiting 30 s on each try to fetch them.
            "spark.shuffle.io.connectionTimeout", "10s");

    private final JobMonitor monitor;

    /** The session must have been started with {@link #settings}. */
    public AuxiliaryJobs(Session session) {
        monitor = session.monitor();
    }

    public static SparkSettings settings(SparkSettings given) {
        return new SparkSettings(SETTINGS, given.cluster()).with(given.values());
    }

    /** Jobs that were started earlier get a free worker first. */
    @Override
    public <T> CompletableFuture<List<T>> start(JavaRDD<T> tasks) {
        ResumableJob<T> job = new ResumableJob<>(tasks);
        return CompletableFuture.supplyAsync(
                () -> monitor.runReading(job::await),
                work -> DaemonThreads.named("auxiliary-job").newThread(work).start());
    }

    private static final class ResumableJob<T> {
        private final TaskResults<T> results;
        private SimpleFutureAction<?> job;

        ResumableJob(JavaRDD<T> tasks) {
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
