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
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.OverdueTasks;
import io.evenjoin.spark.shim.RunningAttempts;
import io.evenjoin.spark.shim.ShuffleFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.concurrent.ExecutionContext;
import scala.runtime.BoxedUnit;

/**
 * Runs each stage of a join as an ordinary Spark job, and waits for it. Spark schedules the tasks, speculates if it is
 * set to or {@link OverdueTasks} or {@link HangWatch} asks, and makes lost output again. All that we add is {@link PlacedRdd}, which keeps the load even.
 *
 * <p>A stage has <i>stalled</i> if all its attempts are declined: the workers that have room for its tasks are away, or
 * busy with other jobs. {@link io.evenjoin.core.placement.StallPolicy} says how that ends. If its declined attempts occupy cores that others want,
 * it is cancelled, and after a pause submitted again. That lets jobs exchange their workers, since Spark's fair scheduler
 * gives a free core back to the job that had it.
 */
public final class StageRunner {
    private static final Duration POLL = StallTimer.POLL;
    private static final String INTERRUPT_ON_CANCEL = "spark.job.interruptOnCancel";

    private final SparkContext spark;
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

    static boolean takesClaims(SQLConf conf) {
        return Boolean.parseBoolean(Setting.CLAIM_UNITS.choice(conf, "true", "false"));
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

    /**
     * Runs a result stage that does not count towards the workers' load, and returns the one value of each partition.
     */
    public <T> List<T> collect(String name, RDD<T> tasks, List<TaskCost> costs) {
        return collect(name, unplaced(tasks), costs, costs.size(), speculates).values();
    }

    /**
     * Like {@link #collect}, for a stage that only samples. Once enough tasks have finished, it waits for the rest only
     * as long again. Returns the values by partition.
     */
    public <T> Map<Integer, T> collectAtLeast(int enough, String name, RDD<T> tasks, List<TaskCost> costs) {
        return collect(name, unplaced(tasks), costs, enough, speculates).byPartition();
    }

    /**
     * Like {@link #collect}, under the load cap. It repeats a task only if that hangs, since a copy joins all the
     * finished units of its task again.
     *
     * @param skipsAfterLoss whether the stage ends as soon as lost shuffle blocks have been made again. A task that had
     *     not run by then has no value.
     */
    public <T> List<Optional<T>> collectEvenly(
            String name, RDD<T> tasks, List<TaskCost> costs, boolean skipsAfterLoss) {
        PlacedRdd<T> placed = place(tasks, costs);
        if (skipsAfterLoss) {
            placed.skipAfterLoss();
        }
        return collect(name, placed, costs, costs.size(), /* repeatsOverdue= */ false).values().stream()
                .map(Optional::ofNullable)
                .toList();
    }

    /** Runs a stage whose tasks claim its units under the load cap, and returns the results that count. */
    public <T> List<ClaimingTask.Result<T>> collectByClaims(
            String name, ClaimableUnits units, ClaimingStage.Tasks<T> tasks) {
        return new ClaimingStage<>(name, units, tasks, this, spark, placement).run(timeline);
    }

    /** Runs the map stage of the shuffle that is made from these mappers, under the load cap. */
    public <T, S extends ShuffleDependency<?, ?, ?>> S shuffle(
            String name, RDD<T> mappers, List<TaskCost> costs, Function<RDD<T>, S> dependency) {
        PlacedRdd<T> placed = place(mappers, costs);
        if (MapStage.isShuffleRemote()) {
            placed.spareAttemptNumbers();
        }
        S shuffle = dependency.apply(placed);
        new Stage(
                        name,
                        placed,
                        costs.size(),
                        speculates,
                        () -> MapStage.submit(shuffle),
                        () -> MapStage.finished(shuffle))
                .run(costs);
        // A mapper runs again when its host is lost, and should then read one of its other replicas.
        placed.prefer(Locality.hostsWithInput(costs));
        silent.addWritten(shuffle.shuffleId());
        return shuffle;
    }

    /**
     * Removes shuffles in the background, once Spark's scheduler is done with the last job. Until it has seen a job's
     * cancellation it acts on its fetch failures, and Spark 3.5 stops altogether if their shuffle is gone.
     */
    public void removeShuffles(List<Integer> shuffleIds) {
        silent.remove(shuffleIds);
        var unused = allJobsEnded.thenRun(() -> ShuffleFiles.remove(spark, shuffleIds));
    }

    private <T> TaskResults<T> collect(
            String name, PlacedRdd<T> placed, List<TaskCost> costs, int enough, boolean repeatsOverdue) {
        TaskResults<T> results = new TaskResults<>(placed);
        new Stage(name, placed, enough, repeatsOverdue, results::submitUnfinished, results::finished).run(costs);
        return results;
    }

    private <T> PlacedRdd<T> place(RDD<T> tasks, List<TaskCost> costs) {
        return new PlacedRdd<>(
                tasks, new StagePlacement(costs, placement.pool()), placement.jobProperty(), clock(), settings);
    }

    <T> PlacedRdd<T> unplaced(RDD<T> tasks) {
        return new PlacedRdd<>(tasks, null, placement.jobProperty(), clock(), settings);
    }

    HangWait hangWait() {
        return hangs.leastWait();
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

    RetryPolicy.ForStage retries(String stage) {
        return new RetryPolicy.ForStage(stage, inputTimeout, joinStartNanos);
    }

    /**
     * Submits a job, and has Spark interrupt the tasks that it cancels. One may be waiting for a machine that is gone,
     * and must give up its core.
     */
    SimpleFutureAction<?> submit(Supplier<SimpleFutureAction<?>> job) {
        awaitQuorum();
        placement.update();
        String before = spark.getLocalProperty(INTERRUPT_ON_CANCEL);
        spark.setLocalProperty(INTERRUPT_ON_CANCEL, "true");
        spark.setLocalProperty(placement.jobProperty(), spark.isLocal() ? null : "true");
        try {
            return job.get();
        } finally {
            spark.setLocalProperty(INTERRUPT_ON_CANCEL, before);
            spark.setLocalProperty(placement.jobProperty(), null);
        }
    }

    /** To be called for each job that is submitted. The action runs on another thread. */
    void whenEnded(SimpleFutureAction<?> job, Runnable action) {
        CompletableFuture<Void> forgotten = new CompletableFuture<>();
        allJobsEnded = CompletableFuture.allOf(allJobsEnded, forgotten);
        job.onComplete(
                outcome -> {
                    forgotten.complete(null);
                    action.run();
                    return BoxedUnit.UNIT;
                },
                ExecutionContext.global());
    }

    private final class Stage {
        private final String name;
        private final PlacedRdd<?> placed;
        private final int enough;
        private final boolean repeatsOverdue;
        private final Supplier<SimpleFutureAction<?>> submitUnfinished;
        private final IntSupplier finished;
        private final long startNanos = System.nanoTime();
        private final StallTimer stall = new StallTimer(System::nanoTime);
        private long nanosUntilEnough = POLL.toNanos();

        Stage(
                String name,
                PlacedRdd<?> placed,
                int enough,
                boolean repeatsOverdue,
                Supplier<SimpleFutureAction<?>> submitUnfinished,
                IntSupplier finished) {
            this.placed = placed;
            this.name = name;
            this.enough = enough;
            this.repeatsOverdue = repeatsOverdue;
            this.submitUnfinished = submitUnfinished;
            this.finished = finished;
        }

        void run(List<TaskCost> costs) {
            if (placed.isCapped()) {
                placement.begin(placed);
            }
            placed.prefer(
                    placed.isCapped() ? Locality.evenHosts(costs, workers.now()) : Locality.hostsWithInput(costs));
            StageProgress progress = timeline.begin(name, costs);
            RetryPolicy.ForStage retries = retries(name);
            try (TaskEvents events = new TaskEvents(spark, progress)) {
                events.follow(placed, 0);
                for (boolean done = costs.isEmpty(); !done; ) {
                    try {
                        stall.noteSubmission();
                        done = await(submit(submitUnfinished), progress);
                        if (!done) {
                            Thread.sleep(POLL.toMillis());
                            placement.dropPreferences();
                            placed.noteResubmission();
                        }
                    } catch (InterruptedException e) {
                        throw JobFailures.interrupted(e);
                    } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                        if (!retries.shouldResubmit(failure, finished.getAsInt())) {
                            throw failure;
                        }
                    }
                }
            }
            timeline.end(costs.size());
        }

        /**
         * Returns false if the stage must be submitted again, or throws the job's failure as Spark would. However this ends, the
         * job has ended or is being cancelled.
         */
        private boolean await(SimpleFutureAction<?> job, StageProgress progress) throws InterruptedException {
            CountDownLatch ended = new CountDownLatch(1);
            whenEnded(job, ended::countDown);
            HangWatch.Results results = placed.isCapped() ? HangWatch.Results.JOIN : HangWatch.Results.SCAN;
            try {
                RunningAttempts watched = new RunningAttempts(spark, placement.jobProperty());
                while (!ended.await(POLL.toMillis(), TimeUnit.MILLISECONDS)) {
                    timeline.advance();
                    if (hasWaitedForTheLastTasks()) {
                        return true;
                    }
                    if (passOverStuckWorkers(name, results, stall.motionless(progress.share()))) {
                        return false;
                    }
                    if (repeatsOverdue && !computesSide.getAsBoolean()) {
                        OverdueTasks.speculate(spark, placement.jobProperty());
                    }
                    watched = watched.without(placement.pool()::isStuck);
                    if (watched.haveEnded()) {
                        if (hasStalled(watched.outcome()) && placement.shouldResubmit()) {
                            return false;
                        }
                        watched = new RunningAttempts(spark, placement.jobProperty());
                    } else if (stall.takeHang()) {
                        placement.stalls().passOverRunningTasks();
                    }
                }
                job.value().get().get();
                return true;
            } finally {
                if (!job.isCompleted()) {
                    job.cancel();
                }
            }
        }

        private boolean hasWaitedForTheLastTasks() {
            long elapsed = System.nanoTime() - startNanos;
            if (enough == placed.getNumPartitions() || finished.getAsInt() < enough) {
                nanosUntilEnough = elapsed + POLL.toNanos();
            }
            return elapsed > 2 * nanosUntilEnough;
        }

        /** Takes note of the attempts since the last look. Those that were running then have all ended. */
        private boolean hasStalled(Watched watched) {
            if (!stall.look(placement.stalls().takeActivity(), watched)) {
                return false;
            }
            awaitQuorum();
            placement.stalled(name, stall.stalled(), placed.getNumPartitions() - finished.getAsInt());
            return watched == Watched.ALL_DECLINED && stall.shouldYield();
        }
    }

    /**
     * Waits while the workers are too few, so that a minority does not take the whole load. Throws after the timeout.
     */
    void awaitQuorum() {
        quorum.ifPresent(needed -> needed.await(spark, () -> workers.now().size()));
    }
}
