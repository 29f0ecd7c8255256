package io.evenjoin.spark.shim;

import io.evenjoin.core.placement.TaskAttempt;
import io.evenjoin.core.placement.Worker;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskLocality;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.TaskSetManager;
import scala.Option;

/**
 * A task attempt, read from Spark's scheduler while it is being launched. The public API reports an attempt only
 * afterwards, through the listener bus.
 */
public final class LaunchedAttempt implements TaskAttempt {
    private final int partition;
    private final TaskInfo info;
    private final int stageAttempt;

    private LaunchedAttempt(int partition, TaskInfo info, int stageAttempt) {
        this.stageAttempt = stageAttempt;
        this.partition = partition;
        this.info = info;
    }

    /**
     * Returns the attempt that the scheduler is launching on this thread, if its job has this local property. Several
     * stages of such a job may have that partition, and the attempt is then the newest.
     */
    public static Optional<TaskAttempt> of(SparkContext spark, String property, int partition) {
        if (!Thread.holdsLock(spark.taskScheduler())) {
            return Optional.empty();
        }
        return RunningAttempts.stagesWith(spark, property)
                .flatMap(stage -> newest(stage, partition))
                .max(Comparator.comparingLong(attempt -> attempt.info.taskId()))
                .map(TaskAttempt.class::cast);
    }

    /** Returns the attempt with this id, unless it has ended. */
    public static Optional<TaskAttempt> running(SparkContext spark, long id) {
        TaskSchedulerImpl scheduler = (TaskSchedulerImpl) spark.taskScheduler();
        synchronized (scheduler) {
            return Optional.ofNullable(scheduler.taskIdToTaskSetManager().get(id))
                    .map(stage -> {
                        TaskInfo info = stage.taskInfos().apply(id);
                        return new LaunchedAttempt(
                                info.partitionId(), info, stage.taskSet().stageAttemptId());
                    });
        }
    }

    private static Stream<LaunchedAttempt> newest(TaskSetManager stage, int partition) {
        Option<Object> index = stage.partitionToIndex().get(partition);
        return index.isEmpty() || stage.taskAttempts()[(Integer) index.get()].isEmpty()
                ? Stream.empty()
                : Stream.of(new LaunchedAttempt(
                        partition,
                        stage.taskAttempts()[(Integer) index.get()].head(),
                        stage.taskSet().stageAttemptId()));
    }

    @Override
    public int task() {
        return partition;
    }

    @Override
    public int number() {
        return info.attemptNumber();
    }

    @Override
    public Worker executor() {
        // Under a local master, the scheduler may know the executor by another host name than its blocks have.
        return info.executorId().equals("driver") ? ExecutorState.self() : new Worker(info.executorId(), info.host());
    }

    @Override
    public boolean followsLoss() {
        return stageAttempt > 0;
    }

    @Override
    public boolean isSpeculative() {
        return info.speculative();
    }

    @Override
    public boolean isOnPreferredHost() {
        return info.taskLocality().equals(TaskLocality.NODE_LOCAL());
    }

    @Override
    public boolean isRunning() {
        return info.running();
    }

    @Override
    public boolean hasSucceeded() {
        return info.successful();
    }
}
