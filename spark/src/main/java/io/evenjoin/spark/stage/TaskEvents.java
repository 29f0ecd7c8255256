package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.TaskInfo;

/** Finds the tasks of some RDDs among Spark's events, and tells the stage's progress of them, until it is closed. */
final class TaskEvents extends SparkListener implements AutoCloseable {
    private final SparkContext spark;
    private final StageProgress progress;
    private final Map<Integer, Integer> firstTaskByRdd = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> firstTaskByStage = new HashMap<>();
    private final Map<Long, Integer> taskByAttempt = new HashMap<>();

    TaskEvents(SparkContext spark, StageProgress progress) {
        this.progress = progress;
        this.spark = spark;
        spark.addSparkListener(this);
    }

    /** @param firstTask the number by which the progress knows the RDD's first partition */
    void follow(RDD<?> tasks, int firstTask) {
        firstTaskByRdd.put(tasks.id(), firstTask);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        Expressions.list(event.stageInfo().rddInfos()).stream()
                .filter(rdd -> firstTaskByRdd.containsKey(rdd.id()))
                .forEach(rdd -> firstTaskByStage.put(event.stageInfo().stageId(), firstTaskByRdd.get(rdd.id())));
    }

    @Override
    public void onTaskStart(SparkListenerTaskStart event) {
        TaskInfo task = event.taskInfo();
        if (firstTaskByStage.containsKey(event.stageId())) {
            taskByAttempt.put(task.taskId(), firstTaskByStage.get(event.stageId()) + task.partitionId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        TaskInfo task = event.taskInfo();
        Integer number = taskByAttempt.remove(task.taskId());
        if (number != null && task.successful()) {
            progress.succeeded(number, Expressions.list(task.accumulables()));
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
        spark.removeSparkListener(this);
    }
}
