package io.evenjoin.resilience.shim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static scala.collection.JavaConverters.mapAsJavaMap;
import static scala.collection.JavaConverters.seqAsJavaList;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskKilled;
import org.apache.spark.TaskState;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import scala.collection.immutable.List$;
import scala.reflect.ClassTag;

/**
 * Applies the failure detector's findings to Spark's scheduler. Spark can only remove an executor for good, and its
 * replacement would start on the same bad machine with a clean record. An exclusion can be taken back.
 *
 * <pre>
 *   excluded  --&gt; gets no tasks; its running attempts end as killed, which Spark does not count as failures
 *   dead      --&gt; its map output is unregistered too, unless a service has it, so that Spark runs those map tasks again
 * </pre>
 */
public final class SchedulerControl {
    private final SparkContext spark;
    private final CoarseGrainedSchedulerBackend backend;
    private final TaskSchedulerImpl scheduler;
    /** Only the marks that this class has set: Spark sets the same mark when an executor disconnects. */
    private final Set<String> marked = new HashSet<>();

    public SchedulerControl(SparkContext spark) {
        this.spark = spark;
        backend = (CoarseGrainedSchedulerBackend) spark.schedulerBackend();
        scheduler = (TaskSchedulerImpl) spark.taskScheduler();
    }

    public Set<String> registeredExecutors() {
        return Set.copyOf(seqAsJavaList(backend.getExecutorIds()));
    }

    /** Excludes these executors and readmits all others. Returns those that are really excluded. */
    public Set<String> exclude(Set<String> executors) {
        Set<String> excluded = sparingTheLast(executors);
        stopOffers(excluded);
        abandonTasks(excluded);
        return excluded;
    }

    /** Whether a remote shuffle service has told Spark that no map output is lost with its executor. */
    public boolean storesShuffleReliably() {
        return spark.shuffleDriverComponents().supportsReliableStorage();
    }

    /** Spark aborts a running job that loses a part of such a shuffle, since its rows may come out differently. */
    public boolean needsUnrepeatableShuffle() {
        var stages = spark.dagScheduler().shuffleIdToMapStage();
        return mapAsJavaMap(outputs().shuffleStatuses()).keySet().stream()
                .map(stages::get)
                .anyMatch(stage -> stage.isDefined()
                        && stage.get().rdd().outputDeterministicLevel().equals(DeterministicLevel.INDETERMINATE()));
    }

    /**
     * Unregisters the map output of these executors. Repeat it while they are dead, since a task's success may reach
     * the scheduler late.
     */
    public void unregisterMapOutput(Set<String> executors) {
        executors.forEach(outputs()::removeOutputsOnExecutor);
    }

    private MapOutputTrackerMaster outputs() {
        return (MapOutputTrackerMaster) spark.env().mapOutputTracker();
    }

    /** If no executor of a resource profile would be left, none is excluded: its tasks would wait for ever. */
    private Set<String> sparingTheLast(Set<String> excluded) {
        Collection<List<String>> profiles = registeredExecutors().stream()
                .collect(groupingBy(backend::getExecutorResourceProfileId))
                .values();
        return profiles.stream()
                .filter(executors -> !excluded.containsAll(executors))
                .flatMap(List::stream)
                .filter(excluded::contains)
                .collect(toSet());
    }

    /**
     * Stops task offers by marking each executor as "pending loss reason". Spark offers such an executor nothing, but
     * does not remove it.
     */
    private void stopOffers(Set<String> excluded) {
        synchronized (backend) {
            marked.stream().filter(id -> !excluded.contains(id)).forEach(backend.executorsPendingLossReason()::remove);
            marked.retainAll(excluded);
            excluded.stream().filter(backend::isExecutorActive).forEach(id -> {
                backend.executorsPendingLossReason().add(id);
                marked.add(id);
            });
        }
    }

    /** Reports each attempt as killed on its executor's behalf. Spark ignores whatever the attempt reports later. */
    private void abandonTasks(Set<String> excluded) {
        synchronized (scheduler) {
            Map.copyOf(mapAsJavaMap(scheduler.taskIdToExecutorId())).forEach((task, executor) -> {
                if (excluded.contains(executor)) {
                    String reason = "executor " + executor + " is excluded by the failure detector";
                    scheduler.killTaskAttempt((Long) task, true, reason);
                    scheduler.statusUpdate((Long) task, TaskState.KILLED(), killed(reason));
                }
            });
        }
    }

    private ByteBuffer killed(String reason) {
        TaskKilled killed = new TaskKilled(reason, List$.MODULE$.empty(), List$.MODULE$.empty(), List$.MODULE$.empty());
        return spark.env().closureSerializer().newInstance().serialize(killed, ClassTag.apply(TaskKilled.class));
    }
}
