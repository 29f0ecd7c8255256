package io.evenjoin.spark.stage;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.placement.CappedStage;
import io.evenjoin.core.placement.CappedStage.Activity;
import io.evenjoin.core.placement.Patience;
import io.evenjoin.core.placement.StallPolicy;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerPool;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.RunningAttempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/** The placements of a join's stages, with their one {@link WorkerPool} and {@link StallPolicy}. */
final class JoinPlacement {
    private final SparkContext spark;
    private final LiveWorkers workers;
    private final WorkerLoads loads;
    private final WorkerPool pool;
    private final Optional<Quorum> quorum;
    private final int plannedWorkers;
    private final Patience patience;
    private final StallPolicy stalls;
    private final List<CappedStage> stages = new ArrayList<>();
    private final List<PlacedRdd<?>> declining = new ArrayList<>();
    private final Map<StallTimer, Activity> unseen = new WeakHashMap<>();
    private Set<Worker> executorsUp = Set.of();
    private Set<Worker> hung = Set.of();

    JoinPlacement(
            SparkContext spark,
            SQLConf conf,
            LiveWorkers workers,
            int plannedWorkers,
            WorkerLoads loads,
            Optional<Quorum> quorum) {
        this.spark = spark;
        this.workers = workers;
        this.loads = loads;
        this.quorum = quorum;
        this.plannedWorkers = plannedWorkers;
        patience = PatienceSettings.of(spark, conf);
        pool = new WorkerPool(workers.history(), patience.awaitsMissing());
        stalls = new StallPolicy(pool, patience, new StalledCluster(spark, workers));
    }

    StallPolicy stalls() {
        return stalls;
    }

    /** Returns what has happened in all the join's stages since the last look of the stage that has this timer. */
    Activity takeActivity(StallTimer ofStage) {
        Activity fresh = stalls.takeActivity();
        unseen.putIfAbsent(ofStage, Activity.NONE);
        unseen.replaceAll((any, earlier) -> earlier.plus(fresh));
        return unseen.put(ofStage, Activity.NONE);
    }

    WorkerPool pool() {
        return pool;
    }

    /** The local property that marks the jobs whose tasks may be declined. */
    String jobProperty() {
        return workers.jobProperty();
    }

    /** Begins a stage. Those before it are still placed, if their tasks run again. */
    void begin(PlacedRdd<?> stage) {
        declining.add(stage);
        begin(stage.placement());
    }

    void begin(CappedStage stage) {
        stages.add(stage);
        int expected = ExpectedWorkers.of(spark);
        // The limit of dynamic allocation is a ceiling, and no promise.
        int ofDynamic = patience.awaitsMissing() ? Math.min(plannedWorkers, expected) : 0;
        pool.beginStage(ExecutorState.isDynamic(spark) ? ofDynamic : expected);
        update();
        stalls.begin(stage);
    }

    /** Takes note of the workers that are up. Throws if they have been too few for the timeout. */
    void update() {
        executorsUp = Set.copyOf(workers.now());
        quorum.ifPresent(needed -> {
            needed.check(spark, () -> LiveWorkers.count(spark)).ifPresent(tooFew -> {
                throw tooFew;
            });
            pool.noteQuorum(needed.isMetBy(spark, () -> LiveWorkers.count(spark)));
        });
        pool.update(ExecutorState.cores(spark));
        for (CappedStage stage : stages) {
            if (stage == stages.get(stages.size() - 1)) {
                stage.follow(loads.volumes());
            } else {
                stage.update();
            }
        }
    }

    /**
     * Whether a stalled stage should be cancelled and submitted again. That helps if Spark keeps offering its tasks to their
     * own hosts, or if other jobs want its cores. It must cost no running task, not even one that seems to hang.
     */
    boolean shouldResubmit() {
        return (waiting().stream().anyMatch(PlacedRdd::prefersHosts)
                        || RunningAttempts.othersWantCores(spark, jobProperty(), LiveWorkers.JOB_PROPERTY_PREFIX))
                && !hasRunningTasks()
                && hung.isEmpty();
    }

    /** See {@link WorkerPool#noteStuck}. */
    void noteStuck(Set<Worker> silent, Set<Worker> hanging) {
        hung = hanging;
        Set<Worker> stuck = new HashSet<>(silent);
        stuck.addAll(hanging);
        pool.noteStuck(stuck);
    }

    boolean hasRunningTasks() {
        return stages.stream().anyMatch(CappedStage::hasRunningTasks);
    }

    /** Whether map tasks are running again, or waiting to. */
    boolean isRemakingOutput() {
        return hasDeclinedTasks()
                || declining.stream().anyMatch(stage -> stage.placement().awaitsResults());
    }

    boolean hasDeclinedTasks() {
        return !waiting().isEmpty();
    }

    /** As of the last {@link #update}. */
    Set<Worker> executorsUp() {
        return executorsUp;
    }

    /** For the next submission. A task's own hosts may be among those that have no room. */
    void dropPreferences() {
        waiting().forEach(PlacedRdd::preferNoHost);
    }

    /** Acts on a stall that has lasted so long. */
    void stalled(String stage, Duration time, int unfinishedTasks) {
        if (!stalls.outlasts(time, unfinishedTasks)) {
            throw busyWorkers(stage, time);
        }
    }

    private List<PlacedRdd<?>> waiting() {
        return declining.stream()
                .filter(stage -> stage.placement().hasWaitingTasks())
                .toList();
    }

    private static EvenJoinException busyWorkers(String stage, Duration time) {
        return new EvenJoinException(
                ErrorCode.WORKERS_BUSY,
                "Stage '%s' has waited %d s for workers that are busy with other jobs. The free ones cannot finish it with an even load."
                        .formatted(stage, time.toSeconds()),
                "Run it again, raise %s to wait longer, or unset %s to go on with the free workers."
                        .formatted(Setting.PLACEMENT_WAIT_SECONDS.key(), Setting.ACCEPT_UNEVEN_LOAD.key()));
    }
}
