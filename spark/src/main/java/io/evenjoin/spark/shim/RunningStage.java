package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.ShuffleMapStage;
import org.apache.spark.scheduler.ShuffleMapTask;
import org.apache.spark.scheduler.Stage;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.scheduler.TaskSetManager;
import scala.Option;
import scala.Tuple2;
import scala.Tuple3;

/** One attempt of a stage of any job, as Spark's scheduler has it. */
public final class RunningStage {
    /** Older versions of Spark give these names to the RDD that brings a plan's rows, or a sample of them, to the driver. */
    private static final Set<String> COLLECTORS =
            Set.of("mapPartitionsInternal", "BroadcastExchange", "Subquery", "Exchange");

    private final SparkContext spark;
    private final TaskSetManager tasks;

    RunningStage(SparkContext spark, TaskSetManager tasks) {
        this.spark = spark;
        this.tasks = tasks;
    }

    /** All but those whose tasks can only run together. */
    public static List<RunningStage> all(SparkContext spark) {
        synchronized (spark.taskScheduler()) {
            return RunningAttempts.stagesIn(spark.taskScheduler().rootPool())
                    .filter(stage -> !stage.isBarrier())
                    .map(stage -> new RunningStage(spark, stage))
                    .toList();
        }
    }

    public int id() {
        return tasks.taskSet().stageId();
    }

    /** The local properties of its job. */
    public Properties properties() {
        return Optional.ofNullable(tasks.taskSet().properties()).orElseGet(Properties::new);
    }

    /** Whether Spark waits for its tasks. Those of an abandoned attempt may still hold their cores. */
    public boolean isAwaited() {
        return !tasks.isZombie();
    }

    public boolean writesShuffle() {
        return tasks.tasks()[0] instanceof ShuffleMapTask;
    }

    /** Whether its tasks only send rows to the driver, as for a broadcast, a subquery or {@code collect}. */
    public boolean collectsRows() {
        return stage().map(Stage::rdd).filter(RunningStage::isCollector).isPresent();
    }

    /** Whether each of its tasks has the same partition of this RDD as its only input, and can run again by itself. */
    public boolean beginsWith(RDD<?> first) {
        return !tasks.isBarrier()
                && stage().filter(stage -> isMadeOnlyOf(stage.rdd(), first)).isPresent();
    }

    public List<TaskInfo> attempts() {
        synchronized (spark.taskScheduler()) {
            return RunningAttempts.runningIn(tasks).toList();
        }
    }

    /** The shuffles that it reads, and those from which they were made. */
    public Set<ShuffleDependency<?, ?, ?>> shufflesBelow() {
        Set<ShuffleDependency<?, ?, ?>> shuffles = new HashSet<>();
        for (Deque<Stage> readers = new ArrayDeque<>(stage().stream().toList()); !readers.isEmpty(); ) {
            for (Stage parent : asJava(readers.pop().parents())) {
                if (parent instanceof ShuffleMapStage mappers && shuffles.add(mappers.shuffleDep())) {
                    readers.push(parent);
                }
            }
        }
        return shuffles;
    }

    /** Interrupts an attempt, which counts as no failure. The task's next attempt asks anew where the shuffle blocks are. */
    public void restart(TaskInfo attempt, String reason) {
        synchronized (spark.taskScheduler()) {
            tasks.tasks()[attempt.index()].epoch_$eq(
                    ((MapOutputTrackerMaster) spark.env().mapOutputTracker()).getEpoch());
        }
        spark.killTaskAttempt(attempt.taskId(), /* interruptThread= */ true, reason);
    }

    /** Fails the jobs that need it, with this cause. The public API can only cancel them. */
    public void fail(RuntimeException cause) {
        tasks.abort(cause.getMessage(), Option.apply(cause));
    }

    private Optional<Stage> stage() {
        Option<Stage> stage = spark.dagScheduler().stageIdToStage().get(id());
        return stage.isEmpty() ? Optional.empty() : Optional.of(stage.get());
    }

    private static boolean isMadeOnlyOf(RDD<?> rdd, RDD<?> first) {
        return rdd.id() == first.id()
                || (rdd.dependencies().size() == 1
                        && rdd.dependencies().head() instanceof OneToOneDependency<?> input
                        && isMadeOnlyOf(input.rdd(), first));
    }

    private static boolean isCollector(RDD<?> last) {
        Class<?> element = last.elementClassTag().runtimeClass();
        return (element == Tuple2.class || element == Tuple3.class)
                && last.scope()
                        .exists(scope -> scope.id().startsWith("spark_plan_") || COLLECTORS.contains(scope.name()));
    }
}
