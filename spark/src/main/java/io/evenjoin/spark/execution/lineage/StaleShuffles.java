package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shuffle.FrameSerializer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/**
 * Finds the shuffles under a side that may hold a mixture of two computations. After a loss Spark runs only the lost map
 * tasks again. If one of them then sends its rows elsewhere, as under a random salt, the later stage's surviving outputs
 * have seen the old rows and its other outputs the new, so that rows are lost and doubled.
 *
 * <p>No plan can tell whether a task will come out the same. So a shuffle is <i>stale</i> if one of its outputs was begun
 * before an output of a shuffle that it reads. It is stale too if that shuffle has lost an output, whose age is then
 * unknown.
 *
 * <pre>
 *   attempts' ids    first shuffle    1  2  9        its third task has run again
 *                    second shuffle   4  5  10       stale: 4 and 5 are older than 9
 *                    the copy         11 12 13       stale, once the second shuffle is discarded
 * </pre>
 *
 * <p>The ages do not say what a shuffle's readers get if it may have had {@link LateDuplicates}, so it is stale then too.
 *
 * <p>One of the {@link RepeatedShuffles} has no age: whatever has read it has got the same rows.
 */
public final class StaleShuffles {
    private static final long INCOMPLETE = Long.MAX_VALUE;

    private final Map<Integer, Long> newestByShuffle = new HashMap<>();
    private boolean found;

    private record Inputs(List<ShuffleDependency<?, ?, ?>> shuffles, List<RDD<?>> caches) {}

    private StaleShuffles() {}

    /** Discards the outputs of the stale ones among this shuffle and all under it. Returns whether there were any. */
    public static boolean discard(ShuffleDependency<?, ?, ?> shuffle) {
        StaleShuffles search = new StaleShuffles();
        if (MapOutputs.areNamedByAttempt()) {
            search.newestOutput(shuffle);
        }
        return search.found;
    }

    /** Likewise for those under a cache. Returns the newest of their outputs, or the greatest long if some are missing. */
    public static long newestUnder(RDD<?> cache) {
        return MapOutputs.areNamedByAttempt() ? new StaleShuffles().newestInput(cache) : -1;
    }

    /** The newest output among the shuffles that a cache reads. It discards nothing. */
    static long newestInPlaceUnder(RDD<?> cache) {
        return inputsOf(cache).shuffles.stream()
                .flatMap(shuffle -> MapOutputs.attempts(shuffle).stream())
                .filter(any -> MapOutputs.areNamedByAttempt())
                .reduce(-1L, Math::max);
    }

    /** The same with the ages that the caches under it had when they were last looked at. */
    static long newestKnownUnder(RDD<?> cache) {
        return inputsOf(cache).caches.stream()
                .map(lower ->
                        WatchedCaches.contains(lower) ? WatchedCaches.lastAge(lower) : UnwatchedCaches.lastAge(lower))
                .reduce(newestInPlaceUnder(cache), Math::max);
    }

    private long newestInput(RDD<?> stage) {
        Inputs inputs = inputsOf(stage);
        return LongStream.concat(
                        inputs.caches.stream()
                                .mapToLong(cache -> WatchedCaches.contains(cache)
                                        ? WatchedCaches.age(cache)
                                        : UnwatchedCaches.age(cache)),
                        inputs.shuffles.stream().mapToLong(this::newestOutput))
                .max()
                .orElse(-1);
    }

    private long newestOutput(ShuffleDependency<?, ?, ?> shuffle) {
        if (!newestByShuffle.containsKey(shuffle.shuffleId())) {
            newestByShuffle.put(shuffle.shuffleId(), shuffle.rdd().getNumPartitions() == 0 ? -1 : check(shuffle));
        }
        return newestByShuffle.get(shuffle.shuffleId());
    }

    private long check(ShuffleDependency<?, ?, ?> shuffle) {
        long newestInput = newestInput(shuffle.rdd());
        boolean hasOneContent = RepeatedShuffles.hasOneContent(shuffle);
        long firstSafe = hasOneContent ? newestInput : Math.max(newestInput, LateDuplicates.firstSafeAttempt(shuffle));
        List<Long> outputs = MapOutputs.attempts(shuffle);
        if (outputs.stream().anyMatch(attempt -> attempt < firstSafe)) {
            RepeatedShuffles.doubt(shuffle);
            MapOutputs.discard(shuffle);
            found = true;
            return INCOMPLETE;
        }
        boolean isComplete = outputs.size() == shuffle.rdd().getNumPartitions();
        // A missing output may have been older than its input, unless that has no age either.
        if (hasOneContent && (isComplete || newestInput < 0)) {
            return -1;
        }
        return isComplete ? Collections.max(outputs) : INCOMPLETE;
    }

    /**
     * Leaves out the shuffles of another join of ours, whose readers compare every rerun with the first run, and those
     * under a cache, which is checked as a whole. Spark never runs those under an RDD without
     * partitions.
     */
    private static Inputs inputsOf(RDD<?> stage) {
        Lineage found = Lineage.ofStage(
                stage,
                rdd -> rdd.getNumPartitions() > 0
                        && (rdd.id() == stage.id() || !rdd.getStorageLevel().isValid()));
        return new Inputs(
                found.shuffles().stream()
                        .filter(shuffle -> !(shuffle.serializer() instanceof FrameSerializer))
                        .toList(),
                found.closed().stream()
                        .filter(rdd -> rdd.getNumPartitions() > 0)
                        .toList());
    }
}
