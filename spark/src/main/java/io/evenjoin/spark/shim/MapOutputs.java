package io.evenjoin.spark.shim;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** The driver's record of which attempt wrote each map output of a shuffle. */
public final class MapOutputs {
    private MapOutputs() {}

    /**
     * Whether an output is named by the id of its attempt, which grows through the application. A remote shuffle
     * service has ids of its own, and Spark 2's protocol has none.
     */
    public static boolean areNamedByAttempt() {
        SparkEnv env = SparkEnv.get();
        return env.shuffleManager() instanceof SortShuffleManager
                && !env.conf().getBoolean("spark.shuffle.useOldFetchProtocol", false);
    }

    /** The ids of the outputs that are in place. */
    public static List<Long> attempts(ShuffleDependency<?, ?, ?> shuffle) {
        Option<ShuffleStatus> status = tracker().shuffleStatuses().get(shuffle.shuffleId());
        return status.isEmpty() ? List.of() : status.get().withMapStatuses(MapOutputs::idsOf);
    }

    /** The map tasks that have no output in place. */
    public static List<Integer> missing(ShuffleDependency<?, ?, ?> shuffle) {
        Option<ShuffleStatus> status = tracker().shuffleStatuses().get(shuffle.shuffleId());
        return status.isEmpty()
                ? List.of()
                : CollectionConverters.asJava(status.get().findMissingPartitions()).stream()
                        .map(Integer.class::cast)
                        .toList();
    }

    /** The last output that each map task has lost, if any. Each is equal only to itself. */
    public static List<Object> lost(ShuffleDependency<?, ?, ?> shuffle) {
        Option<ShuffleStatus> status = tracker().shuffleStatuses().get(shuffle.shuffleId());
        return status.isEmpty()
                ? List.of()
                : status.get()
                        .withMapStatuses(
                                any -> Stream.<Object>of((Object[]) status.get().mapStatusesDeleted())
                                        .filter(Objects::nonNull)
                                        .toList());
    }

    /** For each map task, its output of {@link #lost} and then the one that is in place, as far as it has them. */
    public static List<List<Object>> byMapper(ShuffleDependency<?, ?, ?> shuffle) {
        Option<ShuffleStatus> status = tracker().shuffleStatuses().get(shuffle.shuffleId());
        return status.isEmpty()
                ? List.of()
                : status.get().withMapStatuses(inPlace -> outputsOf(status.get().mapStatusesDeleted(), inPlace));
    }

    /** The id that the next attempt of any task will get. */
    public static long nextAttempt(SparkContext spark) {
        return spark.taskScheduler() instanceof TaskSchedulerImpl scheduler
                ? scheduler.nextTaskId().get()
                : -1;
    }

    /** Makes the next job that needs the shuffle run all its map tasks again. */
    public static void discard(ShuffleDependency<?, ?, ?> shuffle) {
        tracker().unregisterAllMapAndMergeOutput(shuffle.shuffleId());
    }

    /** Likewise, for only the map tasks whose output is on these executors. Returns how many they are. */
    public static int discardOn(Set<String> executorIds, int shuffleId) {
        Option<ShuffleStatus> status = tracker().shuffleStatuses().get(shuffleId);
        MapStatus[] outputs = status.isEmpty() ? new MapStatus[0] : status.get().withMapStatuses(MapStatus[]::clone);
        int discarded = 0;
        for (int mapper = 0; mapper < outputs.length; mapper++) {
            if (outputs[mapper] != null
                    && executorIds.contains(outputs[mapper].location().executorId())) {
                tracker().unregisterMapOutput(shuffleId, mapper, outputs[mapper].location());
                discarded++;
            }
        }
        return discarded;
    }

    private static List<List<Object>> outputsOf(MapStatus[] lost, MapStatus[] inPlace) {
        return IntStream.range(0, inPlace.length)
                .mapToObj(mapper -> Stream.<Object>of(lost[mapper], inPlace[mapper])
                        .filter(Objects::nonNull)
                        .toList())
                .toList();
    }

    private static List<Long> idsOf(MapStatus[] outputs) {
        return Stream.of(outputs).filter(Objects::nonNull).map(MapStatus::mapId).toList();
    }

    private static MapOutputTrackerMaster tracker() {
        return (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
    }
}
