package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.HangWait;
import io.evenjoin.core.placement.Locality;
import io.evenjoin.core.placement.StagePlacement;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.OverdueTasks;
import io.evenjoin.spark.shim.ShuffleFiles;
import io.evenjoin.spark.stage.PlacedStage.Ending;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Starts the stages of one join on the application's {@link Scheduler}, and holds what they have in common: their
 * placement, the watch for silent and hung workers, and the timeline. One thread uses it.
 *
 * <p>Several stages may be in flight. Each that is under the load cap is then even by itself, and knows the load of only those
 * that had been counted when it was the newest.
 */
public final class StageRunner {
    private final SparkContext spark;
    private final Scheduler scheduler;
    private final LiveWorkers workers;
    private final JoinPlacement placement;
    private final SilentWorkers silent;
    private final HangWatch hangs;
    private final Timeline timeline;
    private final TaskSettings settings;
    private final Optional<Quorum> quorum;
    private final Duration inputTimeout;
    private final boolean takesClaims;
    private final boolean speculates;
    private final BooleanSupplier computesSide;
    private final long joinStartNanos = System.nanoTime();
    private boolean savesDisk;
    private CompletableFuture<Void> allJobsEnded = CompletableFuture.completedFuture(null);

    /** @param computesSide whether some tasks run Spark's operators, which may have effects */
    public StageRunner(
            SparkContext spark,
            SQLConf conf,
            LiveWorkers workers,
            int plannedWorkers,
            WorkerLoads loads,
            Timeline timeline,
            BooleanSupplier computesSide) {
        this.computesSide = computesSide;
        this.spark = spark;
        this.workers = workers;
        this.timeline = timeline;
        scheduler = Scheduler.of(spark);
        settings = new TaskSettings(conf);
        quorum = Quorum.of(spark, conf).filter(any -> !ExecutorState.isDynamic(spark));
        placement = new JoinPlacement(spark, conf, workers, plannedWorkers, loads, quorum);
        silent = new SilentWorkers(spark, conf, placement, computesSide);
        hangs = new HangWatch(spark, conf, PatienceSettings.hangWait(conf), placement.jobProperty(), computesSide);
        inputTimeout = RetryPolicy.inputTimeout(spark, conf);
        takesClaims = takesClaims(conf);
        // A remote shuffle service may leave room for a further attempt only if Spark's own setting is on.
        speculates = Boolean.parseBoolean(Setting.SPECULATION.choice(conf, "true", "false"))
                && !spark.isLocal()
                && !spark.getConf().contains("spark.speculation")
                && !MapStage.isShuffleRemote();
    }

    /** Says whether later shuffles are to be as small as they can be. */
    public void saveDisk(boolean saves) {
        savesDisk = saves;
    }

    public boolean savesDisk() {
        return savesDisk;
    }

    static boolean takesClaims(SQLConf conf) {
        return Boolean.parseBoolean(Setting.CLAIM_UNITS.choice(conf, "true", "false"));
    }

    /** The costs of tasks that are alike, and may run anywhere. */
    public static List<TaskCost> equalCosts(int tasks) {
        return Collections.nCopies(tasks, new TaskCost(1, 0, List.of()));
    }

    public SparkContext spark() {
        return spark;
    }

    public boolean takesClaims() {
        return takesClaims;
    }

    public TaskClock clock() {
        return timeline.clock();
    }

    /** See {@link io.evenjoin.core.placement.WorkerPool#hasBareMajority}. */
    public boolean hasBareMajority() {
        placement.update();
        return placement.pool().hasBareMajority();
    }

    public TaskSettings settings() {
        return settings;
    }

    /** Starts a result stage that does not count towards the workers' load. Each partition has one value. */
    public <T> Stage<List<T>> start(String name, RDD<T> tasks, List<TaskCost> costs) {
        return start(name, unplaced(tasks), costs, new Ending(costs.size(), speculates), TaskResults::values);
    }

    /** Runs such a stage to its end. */
    public <T> List<T> collect(String name, RDD<T> tasks, List<TaskCost> costs) {
        return start(name, tasks, costs).await();
    }

    /**
     * Like {@link #collect}, for a stage that only samples. Once enough tasks have finished, it waits for the rest only
     * as long again. Returns the values by partition.
     */
    public <T> Map<Integer, T> collectAtLeast(int enough, String name, RDD<T> tasks, List<TaskCost> costs) {
        return start(name, unplaced(tasks), costs, new Ending(enough, speculates), TaskResults::byPartition)
                .await();
    }

    /**
     * Starts a result stage under the load cap. It repeats a task only if that hangs, since a copy joins all the
     * finished units of its task again.
     *
     * @param skipsAfterLoss whether the stage ends as soon as lost shuffle blocks have been made again. A task that had
     *     not run by then has no value.
     */
    public <T> Stage<List<Optional<T>>> startEvenly(
            String name, RDD<T> tasks, List<TaskCost> costs, boolean skipsAfterLoss) {
        PlacedRdd<T> placed = place(tasks, costs);
        if (skipsAfterLoss) {
            placed.skipAfterLoss();
        }
        return start(
                name,
                placed,
                costs,
                new Ending(costs.size(), /* repeatsOverdue= */ false),
                results -> results.values().stream().map(Optional::ofNullable).toList());
    }

    /** Starts a stage whose tasks claim its units under the load cap. */
    public <T> Stage<Void> startClaims(String name, ClaimableUnits units, ClaimingStage.Tasks<T> tasks) {
        return scheduler.start(new ClaimingStage<>(this, name, units, tasks));
    }

    /** Starts the map stage of the shuffle that is made from these mappers, under the load cap. */
    public <T, S extends ShuffleDependency<?, ?, ?>, R> Stage<R> startMappers(
            String name, RDD<T> mappers, List<TaskCost> costs, Function<RDD<T>, S> dependency, Function<S, R> result) {
        PlacedRdd<T> placed = Scheduler.named(spark, name, () -> place(mappers, costs));
        if (MapStage.isShuffleRemote()) {
            placed.spareAttemptNumbers();
        }
        S shuffle = dependency.apply(placed);
        ListStage.Tasks<R> tasks = new ListStage.Tasks<>(
                costs.size(), () -> MapStage.submit(shuffle), () -> MapStage.finished(shuffle), () -> {
                    // A mapper runs again when its host is lost, and should then read one of its other replicas.
                    placed.prefer(Locality.hostsWithInput(costs));
                    silent.addWritten(shuffle.shuffleId());
                    return result.apply(shuffle);
                });
        return scheduler.start(
                new PlacedStage<>(this, name, placed, costs, tasks, new Ending(costs.size(), speculates)));
    }

    /**
     * Removes shuffles in the background, once Spark's scheduler is done with the last job. Until it has seen a job's
     * cancellation it acts on its fetch failures, and Spark 3.5 stops altogether if their shuffle is gone.
     */
    public void removeShuffles(List<Integer> shuffleIds) {
        silent.remove(shuffleIds);
        var unused = allJobsEnded.thenRun(() -> ShuffleFiles.remove(spark, shuffleIds));
    }

    <T> PlacedRdd<T> unplaced(RDD<T> tasks) {
        return new PlacedRdd<>(tasks, null, placement.jobProperty(), clock(), settings);
    }

    JoinPlacement placement() {
        return placement;
    }

    Timeline timeline() {
        return timeline;
    }

    List<Worker> workers() {
        return workers.now();
    }

    HangWait hangWait() {
        return hangs.leastWait();
    }

    RetryPolicy.ForStage retries(String stage) {
        return new RetryPolicy.ForStage(stage, inputTimeout, joinStartNanos);
    }

    /** Submits a job, once there are enough workers. See {@link Stage#submit}. */
    void submit(Supplier<CompletableFuture<Void>> job) {
        awaitQuorum();
        placement.update();
        allJobsEnded = CompletableFuture.allOf(allJobsEnded, job.get());
    }

    /**
     * Passes over the executors that are silent or hang, and throws if nobody can go on. Every stage calls it several times
     * a second. Returns whether the stage must be submitted again.
     */
    boolean passOverStuckWorkers(String stage, HangWatch.Results results, Duration motionless) {
        placement.update();
        hangs.requireProgress(stage, motionless, placement.executorsUp());
        Set<Worker> unanswering = silent.find();
        placement.noteStuck(unanswering, hangs.repeat(results, placement.executorsUp()));
        return silent.passOver(unanswering);
    }

    void repeatOverdueTasks() {
        if (!computesSide.getAsBoolean()) {
            OverdueTasks.speculate(spark, placement.jobProperty());
        }
    }

    /** Returns whether a stage's stall has grown since its last look, and if so acts on that. */
    boolean hasStalled(String stage, StallTimer stall, Watched watched, IntSupplier unfinished) {
        if (!stall.look(placement.takeActivity(stall), watched)) {
            return false;
        }
        awaitQuorum();
        placement.stalled(stage, stall.stalled(), unfinished.getAsInt());
        return true;
    }

    private <T, R> Stage<R> start(
            String name, PlacedRdd<T> placed, List<TaskCost> costs, Ending ending, Function<TaskResults<T>, R> result) {
        return scheduler.start(
                new PlacedStage<>(this, name, placed, costs, ListStage.Tasks.collecting(placed, result), ending));
    }

    private <T> PlacedRdd<T> place(RDD<T> tasks, List<TaskCost> costs) {
        return new PlacedRdd<>(
                tasks, new StagePlacement(costs, placement.pool()), placement.jobProperty(), clock(), settings);
    }

    /** Waits while the workers are too few, so that a minority does not take the whole load. Throws after the timeout. */
    private void awaitQuorum() {
        quorum.ifPresent(needed -> needed.await(spark, () -> workers.now().size()));
    }
}
