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
    private final TaskSetManager stage;

    private LaunchedAttempt(int partition, TaskInfo info, TaskSetManager stage) {
        this.stage = stage;
        this.partition = partition;
        this.info = info;
    }

    /**
     * Returns the attempt that the scheduler is launching on this thread, if its job has this local property. Several
     * stages of such a job may have that partition, and the attempt is then the newest.
     */
    public static Optional<LaunchedAttempt> of(SparkContext spark, String property, int partition) {
        if (!Thread.holdsLock(spark.taskScheduler())) {
            return Optional.empty();
        }
        return RunningAttempts.stagesWith(spark, property)
                .flatMap(stage -> newest(stage, partition))
                .max(Comparator.comparingLong(attempt -> attempt.info.taskId()));
    }

    /** Likewise, for any job. */
    public static Optional<LaunchedAttempt> of(SparkContext spark) {
        if (!Thread.holdsLock(spark.taskScheduler())) {
            return Optional.empty();
        }
        long id = MapOutputs.nextAttempt(spark) - 1;
        return RunningAttempts.stagesIn(spark.taskScheduler().rootPool())
                .filter(stage -> stage.taskInfos().contains(id))
                .findAny()
                .map(stage -> withId(stage, id));
    }

    /** Returns the attempt with this id, unless it has ended. */
    public static Optional<TaskAttempt> running(SparkContext spark, long id) {
        TaskSchedulerImpl scheduler = (TaskSchedulerImpl) spark.taskScheduler();
        synchronized (scheduler) {
            return Optional.ofNullable(scheduler.taskIdToTaskSetManager().get(id))
                    .map(stage -> withId(stage, id));
        }
    }

    public RunningStage stage(SparkContext spark) {
        return new RunningStage(spark, stage);
    }

    private static LaunchedAttempt withId(TaskSetManager stage, long id) {
        TaskInfo info = stage.taskInfos().apply(id);
        return new LaunchedAttempt(info.partitionId(), info, stage);
    }

    private static Stream<LaunchedAttempt> newest(TaskSetManager stage, int partition) {
        Option<Object> index = stage.partitionToIndex().get(partition);
        return index.isEmpty() || stage.taskAttempts()[(Integer) index.get()].isEmpty()
                ? Stream.empty()
                : Stream.of(new LaunchedAttempt(partition, stage.taskAttempts()[(Integer) index.get()].head(), stage));
    }

    /**
     * Lets the task's next attempt have this one's number, which Spark takes from the length of the task's list of
     * attempts. Call it during the launch, and only for an attempt that will write nothing. Spark still knows the attempt
     * by its id, and so frees its core and offers its task again.
     */
    public void giveNumberBack() {
        stage.taskAttempts()[info.index()] =
                stage.taskAttempts()[info.index()].iterator().drop(1).toList();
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
        return stage.taskSet().stageAttemptId() > 0;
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
    public boolean isAbandoned() {
        return stage.isZombie();
    }

    @Override
    public boolean hasSucceeded() {
        return info.successful();
    }
}
