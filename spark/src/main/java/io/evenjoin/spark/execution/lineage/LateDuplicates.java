package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shuffle.FrameSerializer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.ShuffleDependency;

/**
 * Says which outputs of a shuffle may have replaced others. After a failed fetch Spark starts the unfinished map tasks
 * again, even those that still run. Both attempts may succeed, and the later replaces the output of the earlier, which the
 * next stage may have read by then. Spark keeps no record of that, and may even go on telling the executors of the earlier.
 *
 * <pre>
 *   attempts' ids    first shuffle    1  2  9        its third task has run again
 *                    second shuffle   10 11          5 has ended before 11, which then took its place
 *                    its readers      12 13          12 has read the output of 5
 * </pre>
 *
 * That takes a loss in a shuffle that the map tasks read, and it ends with the job. We look between jobs, so an output is
 * safe if it began after we first saw the loss.
 */
public final class LateDuplicates {
    private static final long NEVER = -1;
    private static final Map<ShuffleDependency<?, ?, ?>, Loss> SEEN = new WeakHashMap<>();
    private static final Set<ShuffleDependency<?, ?, ?>> RAN_ALONE =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private record Loss(List<Object> outputs, long nextAttempt) {}

    private LateDuplicates() {}

    /** Notes a shuffle that a job of its own has made before anything read it, as under adaptive execution. */
    public static void ranAlone(ShuffleDependency<?, ?, ?> shuffle) {
        RAN_ALONE.add(shuffle);
    }

    /** The id from which on the shuffle's outputs are safe. The readers of ours compare what they get with its checksums. */
    static long firstSafeAttempt(ShuffleDependency<?, ?, ?> written) {
        if (written.serializer() instanceof FrameSerializer
                || (RAN_ALONE.contains(written) && MapOutputs.lost(written).isEmpty())) {
            return NEVER;
        }
        return Lineage.ofStage(written.rdd(), rdd -> rdd.getNumPartitions() > 0).shuffles().stream()
                .mapToLong(LateDuplicates::lastLossSeenAt)
                .reduce(NEVER, Math::max);
    }

    /** Notes the shuffle's losses, and returns the id of the first attempt after the last was noted. */
    public static synchronized long lastLossSeenAt(ShuffleDependency<?, ?, ?> shuffle) {
        List<Object> lost = MapOutputs.lost(shuffle);
        if (lost.isEmpty()) {
            return NEVER;
        }
        Loss now = new Loss(lost, MapOutputs.nextAttempt(shuffle.rdd().context()));
        return SEEN.merge(shuffle, now, (before, any) -> before.outputs.equals(lost) ? before : now).nextAttempt;
    }
}
