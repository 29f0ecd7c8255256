package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.placement.Worker;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.spark.ExecutorAllocationClient;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.resource.ResourceProfile;
import org.apache.spark.scheduler.HealthTracker;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.BlockManagerMessages;
import org.apache.spark.storage.RDDBlockId;
import scala.Option;
import scala.concurrent.ExecutionContext;
import scala.reflect.ClassTag;

/**
 * What the driver knows of its executors. The public status tracker gives no executor ids, and does not say which
 * executors take tasks; a stage's load is planned by both.
 */
public final class ExecutorState {
    private static final long REPLY_SECONDS = 5;

    private ExecutorState() {}

    /** The executors that get tasks: not those that are excluded, decommissioning or being removed. None if local. */
    public static Set<String> activeIds(SparkContext spark) {
        return spark.schedulerBackend() instanceof ExecutorAllocationClient cluster
                ? asJava(cluster.getExecutorIds()).stream()
                        .filter(id -> cluster.isExecutorActive(id) && !isExcluded(spark, id))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    /**
     * How many tasks the executors can run at once. {@code spark.default.parallelism}, the public figure, is often set
     * to many times that. A cluster that has no executor yet counts as two cores, as it does for Spark.
     */
    public static int cores(SparkContext spark) {
        int slots = spark.maxNumConcurrentTasks(spark.resourceProfileManager().defaultResourceProfile());
        return Math.max(spark.isLocal() ? 1 : 2, slots);
    }

    /** How many executors have registered with the scheduler, active or not. Not for a local master. */
    public static int registered(SparkContext spark) {
        return spark.getExecutorIds().size();
    }

    public static Set<String> registeredIds(SparkContext spark) {
        return Set.copyOf(asJava(spark.getExecutorIds()));
    }

    /** The executors whose block manager has started. It starts a little after the executor registers. */
    public static List<Worker> started(SparkContext spark) {
        return asJava(spark.env().blockManager().master().getMemoryStatus()).keySet().stream()
                .filter(manager -> !manager.isDriver())
                .map(ExecutorState::workerOf)
                .toList();
    }

    /** Those of these executors that are running tasks, of any job. */
    public static List<Worker> runningTasks(SparkContext spark, List<Worker> executors) {
        return executors.stream()
                .filter(executor -> spark.taskScheduler() instanceof TaskSchedulerImpl scheduler
                        && scheduler.isExecutorBusy(executor.id()))
                .toList();
    }

    /** Whether an executor could start a task now. One that was started for another resource profile cannot. */
    public static boolean hasFreeCore(SparkContext spark, String id) {
        if (!(spark.schedulerBackend() instanceof CoarseGrainedSchedulerBackend cluster)) {
            return true;
        }
        // The count is an integer or a decimal, depending on the version of Spark.
        Option<?> free = cluster.getExecutorAvailableCpus(id);
        return free.isDefined()
                && ((Number) free.get()).doubleValue() >= spark.conf().getDouble("spark.task.cpus", 1)
                && cluster.getExecutorResourceProfileId(id) == ResourceProfile.DEFAULT_RESOURCE_PROFILE_ID();
    }

    /** Whether an executor is being decommissioned, or has lately left that way. */
    public static boolean hasGivenNotice(SparkContext spark, String id) {
        return spark.taskScheduler().getExecutorDecommissionState(id).isDefined();
    }

    /** Those of these executors that answer a call. To the scheduler, a frozen one only looks busy. */
    public static List<Worker> answering(SparkContext spark, List<Worker> executors) {
        List<CompletableFuture<List<Worker>>> replies = executors.stream()
                .map(executor -> ping(spark, executor.id())
                        .completeOnTimeout(false, REPLY_SECONDS, TimeUnit.SECONDS)
                        .thenApply(answered -> answered ? List.of(executor) : List.<Worker>of()))
                .toList();
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    /** Asks for the status of a block that does not exist, which costs nothing. */
    public static CompletableFuture<Boolean> ping(SparkContext spark, String id) {
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        var endpoint = spark.env().blockManager().master().getExecutorEndpointRef(id);
        if (endpoint.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        endpoint.get()
                .ask(new BlockManagerMessages.GetBlockStatus(new RDDBlockId(-1, 0), false), ClassTag.AnyRef())
                .onComplete(reply -> answered.complete(reply.isSuccess()), ExecutionContext.global());
        return answered;
    }

    /** The executor that this process is. */
    public static Worker self() {
        return workerOf(SparkEnv.get().blockManager().blockManagerId());
    }

    /** Under dynamic allocation, Spark starts no executor until it has tasks, and releases idle ones. */
    public static boolean isDynamic(SparkContext spark) {
        return spark.executorAllocationManager().isDefined();
    }

    /** The heap of one executor, which several settings and environment variables may set. */
    public static long heapBytes(SparkContext spark) {
        return spark.isLocal() ? Runtime.getRuntime().maxMemory() : (long) spark.executorMemory() << 20;
    }

    /** The hosts that have a partition's data. The public method looks neither at an RDD's parents nor at the cache. */
    public static List<String> preferredHosts(RDD<?> rdd, int partition) {
        return asJava(rdd.context().getPreferredLocs(rdd, partition)).stream()
                .map(location -> location.host())
                .toList();
    }

    private static Worker workerOf(BlockManagerId manager) {
        return new Worker(manager.executorId(), manager.host());
    }

    /** Whether {@code spark.excludeOnFailure} has excluded the executor or its host. */
    private static boolean isExcluded(SparkContext spark, String id) {
        if (!(spark.taskScheduler() instanceof TaskSchedulerImpl scheduler)
                || scheduler.healthTrackerOpt().isEmpty()) {
            return false;
        }
        HealthTracker health = scheduler.healthTrackerOpt().get();
        synchronized (scheduler) {
            return health.isExecutorExcluded(id)
                    || asJava(health.excludedNodeList()).stream()
                            .anyMatch(host ->
                                    scheduler.getExecutorsAliveOnHost(host).exists(ids -> ids.contains(id)));
        }
    }
}
