package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.placement.Worker;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.Schedulable;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskSetManager;

/**
 * The task attempts of some jobs that were running at one moment, as Spark's scheduler has them. The public API learns
 * of attempts through the listener bus, which any slow listener of the application delays without limit.
 */
public final class RunningAttempts {
    private static final String QUERY = "spark.sql.execution.root.id";

    /** A declined attempt never lasts so long. */
    private static final long DECLINED_MILLIS = 1000;

    private final Object scheduler;
    private final List<Attempt> attempts;

    private record Attempt(TaskSetManager stage, TaskInfo info) {
        boolean isTaskDone() {
            return stage.successful()[info.index()];
        }
    }

    /**
     * Takes the running attempts of the jobs that have this local property. It leaves out those of an abandoned stage,
     * and those whose task has already succeeded.
     */
    public RunningAttempts(SparkContext spark, String property) {
        scheduler = spark.taskScheduler();
        synchronized (scheduler) {
            attempts = stagesWith(spark, property)
                    .filter(stage -> !stage.isZombie())
                    .flatMap(stage -> runningIn(stage).map(info -> new Attempt(stage, info)))
                    .filter(attempt -> !attempt.isTaskDone())
                    .toList();
        }
    }

    private RunningAttempts(Object scheduler, List<Attempt> attempts) {
        this.scheduler = scheduler;
        this.attempts = attempts;
    }

    /** Leaves out the attempts on some executors. */
    public RunningAttempts without(Predicate<Worker> executors) {
        return new RunningAttempts(
                scheduler,
                attempts.stream()
                        .filter(attempt -> !executors.test(new Worker(attempt.info.executorId(), attempt.info.host())))
                        .toList());
    }

    /**
     * Whether a job without this local property could use another core: it has a task that has not started, or may be
     * declining tasks, as a property with this prefix shows.
     */
    public static boolean othersWantCores(SparkContext spark, String property, String prefix) {
        synchronized (spark.taskScheduler()) {
            List<TaskSetManager> own = stagesWith(spark, property).toList();
            return stagesIn(spark.taskScheduler().rootPool())
                    .filter(stage -> !own.contains(stage) && !stage.isZombie())
                    .anyMatch(stage -> OtherJobs.unstarted(stage) > 0 || hasPrefix(stage, prefix));
        }
    }

    /**
     * The ids of the executors that are worth waiting for: they run a task of this thread's query, or have begun one since
     * that time. In a job with a property of this prefix, an attempt that may have been declined does not count.
     */
    public static Set<String> executorsThatGetOn(SparkContext spark, long sinceMillis, String prefix) {
        String query = spark.getLocalProperty(QUERY);
        long now = System.currentTimeMillis();
        synchronized (spark.taskScheduler()) {
            return stagesIn(spark.taskScheduler().rootPool())
                    .flatMap(stage -> runningIn(stage)
                            .filter(attempt ->
                                    !hasPrefix(stage, prefix) || now - attempt.launchTime() > DECLINED_MILLIS)
                            .filter(attempt ->
                                    attempt.launchTime() >= sinceMillis - DECLINED_MILLIS || isOf(stage, query)))
                    .map(TaskInfo::executorId)
                    .collect(Collectors.toSet());
        }
    }

    /** The executors that run any attempt of the jobs that have this local property, even of an abandoned stage. */
    public static Set<Worker> executorsOf(SparkContext spark, String property) {
        synchronized (spark.taskScheduler()) {
            return executorsOf(stagesWith(spark, property));
        }
    }

    /**
     * The executors that run a job with another property of this prefix, if some such job has a task that waits for a core.
     */
    public static Set<Worker> executorsOfWaitingJobs(SparkContext spark, String property, String prefix) {
        synchronized (spark.taskScheduler()) {
            List<TaskSetManager> own = stagesWith(spark, property).toList();
            List<TaskSetManager> others = stagesIn(spark.taskScheduler().rootPool())
                    .filter(stage -> !own.contains(stage) && !stage.isZombie() && hasPrefix(stage, prefix))
                    .toList();
            boolean waits = others.stream().anyMatch(stage -> OtherJobs.unstarted(stage) > 0);
            return waits ? executorsOf(others.stream()) : Set.of();
        }
    }

    /**
     * Whether the jobs that have this local property are running on some of these executors, and on no others.
     *
     * @param declines whether tasks are being declined. One is then running at all times, so young attempts do not count.
     */
    public static boolean areAllOn(SparkContext spark, String property, Set<String> executorIds, boolean declines) {
        long now = System.currentTimeMillis();
        synchronized (spark.taskScheduler()) {
            List<Attempt> running = new RunningAttempts(spark, property).attempts;
            List<String> used = running.stream()
                    .filter(attempt -> !declines || now - attempt.info.launchTime() > DECLINED_MILLIS)
                    .map(attempt -> attempt.info.executorId())
                    .toList();
            return !used.isEmpty() && executorIds.containsAll(used);
        }
    }

    private static Set<Worker> executorsOf(Stream<TaskSetManager> stages) {
        return stages.flatMap(RunningAttempts::runningIn)
                .map(attempt -> new Worker(attempt.executorId(), attempt.host()))
                .collect(Collectors.toSet());
    }

    static Stream<TaskInfo> runningIn(TaskSetManager stage) {
        return asJava(stage.runningTasksSet()).stream().map(stage.taskInfos()::apply);
    }

    private static boolean isOf(TaskSetManager stage, String query) {
        Properties properties = stage.taskSet().properties();
        return query != null && properties != null && query.equals(properties.getProperty(QUERY));
    }

    private static boolean hasPrefix(TaskSetManager stage, String prefix) {
        Properties properties = stage.taskSet().properties();
        return properties != null
                && properties.stringPropertyNames().stream().anyMatch(name -> name.startsWith(prefix));
    }

    /** Returns the stages of the jobs that have this local property. The caller holds the scheduler's lock. */
    static Stream<TaskSetManager> stagesWith(SparkContext spark, String property) {
        return stagesIn(spark.taskScheduler().rootPool())
                .filter(stage -> stage.taskSet().properties() != null
                        && stage.taskSet().properties().getProperty(property) != null);
    }

    /** All stages in a pool. Spark's own list leaves out those that have no task left to start. */
    static Stream<TaskSetManager> stagesIn(Schedulable pool) {
        return pool instanceof TaskSetManager stage
                ? Stream.of(stage)
                : pool.schedulableQueue().stream().flatMap(RunningAttempts::stagesIn);
    }

    public boolean isEmpty() {
        return attempts.isEmpty();
    }

    /** One that has lost to another attempt of its task counts as ended, since its executor may be frozen. */
    public boolean haveEnded() {
        synchronized (scheduler) {
            return attempts.stream().allMatch(attempt -> attempt.info.finished() || attempt.isTaskDone());
        }
    }

    /** What has become of them, once they {@link #haveEnded}. An attempt that is declined ends as killed. */
    public Watched outcome() {
        if (isEmpty()) {
            return Watched.NONE;
        }
        synchronized (scheduler) {
            return attempts.stream().allMatch(attempt -> attempt.info.killed())
                    ? Watched.ALL_DECLINED
                    : Watched.SOME_RAN;
        }
    }
}
