package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.List;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskSetManager;

/**
 * Asks Spark's scheduler for speculative attempts in the stages of one join. Spark launches them, takes the first result
 * and kills the loser as usual. Its own switch for that holds for all jobs, and is read only as the application starts.
 */
public final class OverdueTasks {
    /** Shorter delays are common on a healthy machine, and a second attempt would hardly be done sooner. */
    private static final long LEAST_MILLIS = 2000;

    private static final int TOLERATED_FACTOR = 2;

    private OverdueTasks() {}

    /** Acts on the stages of the jobs that have this local property, once all their tasks have begun and half have ended. */
    public static void speculate(SparkContext spark, String property) {
        synchronized (spark.taskScheduler()) {
            RunningAttempts.stagesWith(spark, property)
                    .filter(stage -> !stage.isZombie() && OtherJobs.unstarted(stage) <= 0)
                    .filter(stage -> 2 * stage.tasksSuccessful() >= stage.numTasks())
                    .forEach(OverdueTasks::speculate);
        }
    }

    private static void speculate(TaskSetManager stage) {
        // The tasks of the two sides differ, so the median may be that of the smaller side.
        long[] millis = asJava(stage.taskInfos()).values().stream()
                .filter(TaskInfo::successful)
                .mapToLong(TaskInfo::duration)
                .sorted()
                .toArray();
        if (millis.length == 0) {
            return; // Its finished tasks are those of an earlier attempt of the stage.
        }
        long tolerated = Math.max(LEAST_MILLIS, TOLERATED_FACTOR * millis[3 * millis.length / 4]);
        long now = System.currentTimeMillis();
        List<TaskInfo> overdue = RunningAttempts.runningIn(stage)
                .filter(attempt -> now - attempt.launchTime() > tolerated)
                .toList();
        for (TaskInfo attempt : overdue) {
            int task = attempt.index();
            if (!stage.successful()[task]
                    && stage.copiesRunning()[task] == 1
                    && stage.speculatableTasks().add(task)) {
                stage.addPendingTask(task, /* resolveRacks= */ true, /* speculatable= */ true);
            }
        }
    }
}
