package io.evenjoin.spark.stage;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.failure.Quorum;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.MapStage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.internal.SQLConf;
import scala.concurrent.ExecutionContext;
import scala.runtime.BoxedUnit;

/**
 * Runs each stage of a join as an ordinary Spark job, and waits for it. Spark schedules the tasks, speculates if it is set
 * to, and makes lost output again. All that we add is {@link PlacedRdd}, which keeps the load even.
 */
public final class StageRunner {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final String INTERRUPT_ON_CANCEL = "spark.job.interruptOnCancel";

    private final SparkContext spark;
    private final LiveWorkers workers;
    private final WorkerLoads loads;
    private final Timeline timeline;
    private final Optional<Quorum> quorum;
    private final Duration placementWait;
    private final Duration inputTimeout;

    public StageRunner(SparkContext spark, SQLConf conf, LiveWorkers workers, WorkerLoads loads, Timeline timeline) {
        this.spark = spark;
        this.workers = workers;
        this.loads = loads;
        this.timeline = timeline;
        quorum = Quorum.of(spark, conf).filter(any -> !ExecutorState.isDynamic(spark));
        placementWait = Setting.PLACEMENT_WAIT_SECONDS.seconds(conf);
        inputTimeout = RetryPolicy.inputTimeout(spark, conf);
    }

    /** Runs a result stage, and returns the one value of each partition. */
    public <T> List<T> collect(String name, RDD<T> tasks, List<TaskCost> costs) {
        TaskPlacement placement = place(costs);
        RDD<T> placed = new PlacedRdd<>(tasks, placement);
        TaskResults<T> results = new TaskResults<>(placed);
        run(name, placed, costs, placement, results::submitUnfinished);
        return results.values();
    }

    /** Runs the map stage of the shuffle that is made from these mappers. */
    public <T, S extends ShuffleDependency<?, ?, ?>> S shuffle(
            String name, RDD<T> mappers, List<TaskCost> costs, Function<RDD<T>, S> dependency) {
        TaskPlacement placement = place(costs);
        RDD<T> placed = new PlacedRdd<>(mappers, placement);
        S shuffle = dependency.apply(placed);
        run(name, placed, costs, placement, () -> MapStage.submit(shuffle));
        return shuffle;
    }

    private TaskPlacement place(List<TaskCost> costs) {
        quorum.ifPresent(needed -> needed.await(() -> workers.now().size()));
        List<Worker> live = workers.now();
        Optional<LoadCap> cap = spark.isLocal() || live.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        new LoadCap(costs, live, LiveWorkers.coresPerWorker(spark, live.size()), loads.volumes()));
        TaskPlacement placement =
                new TaskPlacement(cap, placementWait, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        updateWorkers(placement);
        return placement;
    }

    private void run(
            String name,
            RDD<?> placed,
            List<TaskCost> costs,
            TaskPlacement placement,
            Supplier<SimpleFutureAction<?>> submit) {
        int tasks = costs.size();
        StageProgress progress = timeline.begin(name, costs);
        RetryPolicy.ForStage retries = new RetryPolicy.ForStage(name, inputTimeout);
        try (TaskEvents unused = new TaskEvents(placed, placement, progress)) {
            for (boolean done = tasks == 0; !done; ) {
                try {
                    done = await(submitInterruptibly(submit), placement, retries, tasks);
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    throw new EvenJoinException(ErrorCode.INTERRUPTED, "The join was interrupted.", "Run it again.", e);
                } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                    if (!retries.shouldResubmit(
                            failure, tasks - placement.unfinished(tasks).size())) {
                        throw failure;
                    }
                }
            }
        }
        timeline.end();
    }

    /**
     * Returns whether the stage is done, or throws the job's failure as Spark would. However this ends, the job no longer runs.
     *
     * <p>A job whose tasks are all being declined is given up, which loses no work. Once Spark's locality wait has run out it
     * offers them to every free core, and two such jobs can each occupy the cores that the other waits for. Submitting the
     * tasks again starts that wait anew.
     */
    private boolean await(SimpleFutureAction<?> job, TaskPlacement placement, RetryPolicy.ForStage retries, int tasks)
            throws InterruptedException {
        CountDownLatch ended = new CountDownLatch(1);
        job.onComplete(
                outcome -> {
                    ended.countDown();
                    return BoxedUnit.UNIT;
                },
                ExecutionContext.global());
        try {
            while (!ended.await(POLL.toMillis(), TimeUnit.MILLISECONDS)) {
                List<Integer> unfinished = placement.unfinished(tasks);
                timeline.advance(unfinished);
                updateWorkers(placement);
                if (placement.takeStall() && retries.shouldResubmitStalled(tasks - unfinished.size())) {
                    return false;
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

    /** Tells the placement which workers are up, and throws if they have been too few for the timeout. */
    private void updateWorkers(TaskPlacement placement) {
        List<Worker> live = workers.now();
        placement.setWorkers(live, quorum.isPresent() && !quorum.get().isMetBy(live.size()));
        quorum.flatMap(needed -> needed.check(live.size())).ifPresent(tooFew -> {
            throw tooFew;
        });
    }

    /** Makes Spark interrupt the tasks that it cancels. One may be waiting for a machine that is gone, and must give up its core. */
    private SimpleFutureAction<?> submitInterruptibly(Supplier<SimpleFutureAction<?>> submit) {
        String before = spark.getLocalProperty(INTERRUPT_ON_CANCEL);
        spark.setLocalProperty(INTERRUPT_ON_CANCEL, "true");
        try {
            return submit.get();
        } finally {
            spark.setLocalProperty(INTERRUPT_ON_CANCEL, before);
        }
    }
}
