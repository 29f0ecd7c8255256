package io.evenjoin.spark.execution.lineage;

import io.evenjoin.spark.shim.CachedBlocks;
import io.evenjoin.spark.shim.MapOutputs;
import io.evenjoin.spark.shuffle.FrameSerializer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;

/**
 * The caches that {@link WatchedCaches} cannot fill and hold to their rows: those that Spark may evict, and the persisted
 * RDDs under a DataFrame, such as a lazy checkpoint. Their partitions have no ages. But they can be a mixture only if a
 * shuffle under them has lost an output and runs again, and then all of them are discarded.
 */
public final class UnwatchedCaches {
    private static final long NONE = -1;
    private static final Map<RDD<?>, Look> LAST = Collections.synchronizedMap(new WeakHashMap<>());
    private static final Set<RDD<?>> REPEATABLE =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /**
     * @param input the newest output of a shuffle under the cache
     * @param lost the outputs that those had lost when the cache was last discarded
     * @param age the first attempt after that
     */
    private record Look(long input, List<Object> lost, long age) {}

    private UnwatchedCaches() {}

    /** Notes a cache whose rows are known to come out the same each time, so that it need never be discarded. */
    public static void trust(RDD<?> cache) {
        REPEATABLE.add(cache);
    }

    static long lastAge(RDD<?> cache) {
        Look last = LAST.get(cache);
        return last == null ? NONE : last.age;
    }

    /** Discards the cache if it has to. A shuffle that has read it is stale if one of its outputs is older than this. */
    public static long age(RDD<?> cache) {
        if (REPEATABLE.contains(cache) || !MapOutputs.areNamedByAttempt()) {
            return NONE;
        }
        List<ShuffleDependency<?, ?, ?>> shuffles = shufflesUnder(cache);
        long input = shuffles.stream()
                .flatMap(shuffle -> MapOutputs.attempts(shuffle).stream())
                .reduce(NONE, Math::max);
        // What a complete cache held when we first saw it is the user's table.
        Look before = LAST.getOrDefault(cache, new Look(input, List.of(), NONE));
        Look now = new Look(input, before.lost, before.age);
        if (!lostBy(shuffles).equals(before.lost)
                && (input > before.input || CachedBlocks.holders(cache).stream().anyMatch(Set::isEmpty))
                && !cache.isCheckpointed()) {
            StaleShuffles.newestUnder(cache);
            CachedBlocks.discard(cache);
            now = new Look(input, lostBy(shuffles), MapOutputs.nextAttempt(cache.context()));
        }
        LAST.put(cache, now);
        return now.age;
    }

    private static List<Object> lostBy(List<ShuffleDependency<?, ?, ?>> shuffles) {
        return shuffles.stream()
                .flatMap(shuffle -> MapOutputs.lost(shuffle).stream())
                .toList();
    }

    /** At any depth, but not those of another join of ours, whose readers compare every rerun with the first run. */
    private static List<ShuffleDependency<?, ?, ?>> shufflesUnder(RDD<?> cache) {
        Predicate<ShuffleDependency<?, ?, ?>> isSparks = shuffle -> !(shuffle.serializer() instanceof FrameSerializer);
        Lineage found = Lineage.of(cache, rdd -> rdd.getNumPartitions() > 0 && !REPEATABLE.contains(rdd), isSparks);
        return found.shuffles().stream().filter(isSparks).toList();
    }
}
