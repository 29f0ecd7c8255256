package io.evenjoin.cli.errand;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.storage.store.Daemons;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;

/**
 * Keeps Spark's own placement off the executors that the lookouts have cut off, until they are back. Spark has no way to
 * say so, but it offers nothing to an executor that it believes to be on its way out. Really ending one would not do:
 * its successor would start on the same machine with a clean record.
 */
final class Sideline implements AutoCloseable {
    private final SparkContext spark;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("sideline"));
    private Set<String> sidelined = Set.of();

    @SuppressWarnings("FutureReturnValueIgnored") // It fails only once Spark has stopped.
    Sideline(SparkContext spark) {
        this.spark = spark;
        if (spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend backend) {
            timer.scheduleWithFixedDelay(() -> follow(backend, Reachability.cutOff()), 0, 500, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void follow(CoarseGrainedSchedulerBackend backend, Set<String> cutOff) {
        synchronized (backend) {
            sidelined.forEach(backend.executorsPendingToRemove()::remove);
            cutOff.forEach(executor -> backend.executorsPendingToRemove().put(executor, true));
        }
        sidelined = cutOff;
        runningTasks().forEach((task, executor) -> {
            if (cutOff.contains(executor)) {
                spark.killTaskAttempt((Long) task, true, "its worker is cut off");
            }
        });
        cutOff.forEach(((MapOutputTrackerMaster) spark.env().mapOutputTracker())::removeOutputsOnExecutor);
    }

    private Map<Object, String> runningTasks() {
        TaskSchedulerImpl scheduler = (TaskSchedulerImpl) spark.taskScheduler();
        synchronized (scheduler) {
            return Map.copyOf(asJava(scheduler.taskIdToExecutorId()));
        }
    }
}
