package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.TaskInfo;

/** Finds the tasks of one RDD among Spark's events, and tells the stage's progress of them, until it is closed. */
final class TaskEvents extends SparkListener implements AutoCloseable {
    private final RDD<?> tasks;
    private final StageProgress progress;
    private final Set<Integer> stageIds = new HashSet<>();
    private final Map<Long, Integer> taskByAttempt = new HashMap<>();

    TaskEvents(RDD<?> tasks, StageProgress progress) {
        this.progress = progress;
        this.tasks = tasks;
        tasks.context().addSparkListener(this);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (Expressions.list(event.stageInfo().rddInfos()).stream().anyMatch(rdd -> rdd.id() == tasks.id())) {
            stageIds.add(event.stageInfo().stageId());
        }
    }

    @Override
    public void onTaskStart(SparkListenerTaskStart event) {
        TaskInfo task = event.taskInfo();
        if (stageIds.contains(event.stageId())) {
            taskByAttempt.put(task.taskId(), task.partitionId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        TaskInfo task = event.taskInfo();
        if (taskByAttempt.remove(task.taskId()) != null && task.successful()) {
            progress.succeeded(task.partitionId(), Expressions.list(task.accumulables()));
        }
    }

    @Override
    public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        for (var attempt : Expressions.list(heartbeat.accumUpdates())) {
            Integer task = taskByAttempt.get((Long) attempt._1());
            if (task != null) {
                progress.advanced(task, Expressions.list(attempt._4()));
            }
        }
    }

    @Override
    public void close() {
        tasks.context().removeSparkListener(this);
    }
}
