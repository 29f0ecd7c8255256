package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.List;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;

/**
 * The task attempts of some jobs that were running at one moment, as Spark's scheduler has them. The public API learns of attempts
 * through the listener bus, which any slow listener of the application delays without limit.
 */
public final class RunningAttempts {
    private final Object scheduler;
    private final List<TaskInfo> attempts;

    /** Takes those of the jobs that have this local property. */
    public RunningAttempts(SparkContext spark, String property) {
        scheduler = spark.taskScheduler();
        synchronized (scheduler) {
            attempts = asJava(spark.taskScheduler().rootPool().getSortedTaskSetQueue()).stream()
                    .filter(stage -> stage.taskSet().properties() != null
                            && stage.taskSet().properties().getProperty(property) != null)
                    .flatMap(stage -> asJava(stage.runningTasksSet()).stream().map(stage.taskInfos()::apply))
                    .toList();
        }
    }

    public boolean isEmpty() {
        return attempts.isEmpty();
    }

    public boolean haveEnded() {
        synchronized (scheduler) {
            return attempts.stream().allMatch(TaskInfo::finished);
        }
    }

    /** Whether there were some, and all have since been killed. */
    public boolean wereKilled() {
        synchronized (scheduler) {
            return !isEmpty() && attempts.stream().allMatch(TaskInfo::killed);
        }
    }
}
