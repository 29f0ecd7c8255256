package io.evenjoin.spark.failure;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.settings.Setting;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.internal.SQLConf;

/** Rings when tasks have gone on finding no copy of some input, with never a patience between two such failures. */
public final class MissingInputCheck extends SparkListener implements HealthCheck {
    /**
     * With a tenth of hundreds of workers away, some block has all its copies on them. That is no rare loss, but what any
     * such outage looks like, so the job waits for as long as machines take to restart.
     */
    private static final int WORKERS_PER_EXTRA_PATIENCE = 100;

    /** Spark gives a stage up after four failures of a task, and the stage's other tasks must have time to finish. */
    private static final Duration LINGERING = Duration.ofSeconds(5);

    /** Marks our job's stages, or one job's lost input would fail its neighbours in a batch. The job's thread inherits it. */
    private static final String PROPERTY = "evenjoin.watch";

    private final String id = UUID.randomUUID().toString();
    private final Set<Integer> ownStages = new HashSet<>();
    private final SparkContext spark;
    private final long patienceMillis;
    private long sinceMillis;
    private long latestMillis;
    private volatile EvenJoinException alarm;

    MissingInputCheck(SparkContext spark, Duration patience) {
        this.spark = spark;
        this.patienceMillis = patience.toMillis();
        spark.setLocalProperty(PROPERTY, id);
        spark.addSparkListener(this);
    }

    /** How long a job waits for input of which no copy is in reach. */
    public static Duration patience(SparkContext spark, SQLConf conf) {
        int workers = spark.isLocal() ? 1 : spark.getExecutorIds().size();
        return Duration.ofSeconds(Setting.PATIENCE_SECONDS.number(conf))
                .multipliedBy(1L + workers / WORKERS_PER_EXTRA_PATIENCE);
    }

    /** Makes a task that finds no copy of its input take its time over failing. */
    public static void lingerOnFailure(TaskContext task) {
        task.addTaskFailureListener((failed, failure) -> {
            if (JobFailures.unreachableInput(failure).isPresent()) {
                LockSupport.parkNanos(LINGERING.toNanos());
            }
        });
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        if (event.properties() != null && id.equals(event.properties().getProperty(PROPERTY))) {
            ownStages.add(event.stageInfo().stageId());
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd task) {
        if (ownStages.contains(task.stageId())
                && task.reason() instanceof ExceptionFailure failure
                && failure.exception().isDefined()) {
            JobFailures.unreachableInput(failure.exception().get())
                    .ifPresent(error -> note(
                            error, task.taskInfo().launchTime(), task.taskInfo().finishTime()));
        }
    }

    @Override
    public Optional<EvenJoinException> check() {
        return Optional.ofNullable(alarm);
    }

    @Override
    public void close() {
        spark.setLocalProperty(PROPERTY, null);
        spark.removeSparkListener(this);
    }

    private void note(EvenJoinException error, long launchMillis, long failureMillis) {
        if (failureMillis - latestMillis > patienceMillis) {
            // The task has been waiting on silent data nodes for some of its time.
            sinceMillis = Math.max(launchMillis, failureMillis - patienceMillis / 2);
        }
        latestMillis = failureMillis;
        if (failureMillis - sinceMillis >= patienceMillis) {
            alarm = error;
        }
    }
}
