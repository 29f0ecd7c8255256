package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Worker;
import io.evenjoin.spark.rows.Expressions;
import java.util.HashSet;
import java.util.Set;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.TaskInfo;

/** Tells a {@link TaskPlacement} where the tasks of its RDD start and end, until it is closed. */
final class TaskEvents extends SparkListener implements AutoCloseable {
    private final RDD<?> tasks;
    private final TaskPlacement placement;
    private final Set<Integer> stageIds = new HashSet<>();

    TaskEvents(RDD<?> tasks, TaskPlacement placement) {
        this.tasks = tasks;
        this.placement = placement;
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
            placement.started(task.taskId(), task.partitionId(), new Worker(task.executorId(), task.host()));
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        TaskInfo task = event.taskInfo();
        if (stageIds.contains(event.stageId())) {
            placement.ended(task.taskId(), task.partitionId(), task.successful());
        }
    }

    @Override
    public void close() {
        placement.end();
        tasks.context().removeSparkListener(this);
    }
}
