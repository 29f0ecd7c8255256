package io.evenjoin.spark.execution.lineage;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.CachedBlocks;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.TaskResults;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.rdd.RDD;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/**
 * Keeps to one computation each cache whose rows may come out differently. It is filled by a job of its own before it is
 * read, and again after a loss, so that no two readers compute a partition at once. To {@link StaleShuffles} it is a
 * stage like any other, with the age of that job's tasks. If a shuffle under it has run again since its oldest partition,
 * all its partitions are discarded.
 */
public final class WatchedCaches {
    private static final int ATTEMPTS = 10;
    private static final long NONE = -1;

    /** Each value is also the lock for filling its cache. */
    private static final Map<RDD<?>, AtomicReference<Filling>> WATCHED =
            Collections.synchronizedMap(new WeakHashMap<>());

    /**
     * @param input the newest output of a shuffle under the cache
     * @param seen the same with the ages of the caches under it
     * @param age the newest attempt that may have computed a partition
     */
    private record Filling(List<Set<String>> holders, long input, long seen, long age) {
        static Filling now(RDD<?> cache, long age) {
            return new Filling(
                    CachedBlocks.holders(cache),
                    StaleShuffles.newestInPlaceUnder(cache),
                    StaleShuffles.newestKnownUnder(cache),
                    age);
        }
    }

    private WatchedCaches() {}

    /** Fills the cache, and watches it from now on. One that Spark may evict for good cannot be held to its rows. */
    public static void fill(RDD<?> cache) {
        if (cache.getNumPartitions() == 0) {
            return;
        }
        if (cache.getStorageLevel().useDisk()) {
            WATCHED.computeIfAbsent(cache, any -> new AtomicReference<>());
            age(cache);
        } else {
            UnwatchedCaches.age(cache);
            if (CachedBlocks.holders(cache).stream().allMatch(Set::isEmpty)) {
                read(cache);
            }
        }
    }

    static boolean contains(RDD<?> cache) {
        return WATCHED.containsKey(cache) && cache.getStorageLevel().isValid();
    }

    static long lastAge(RDD<?> cache) {
        Filling last = WATCHED.get(cache).get();
        return last == null ? NONE : last.age;
    }

    /** Mends the cache if it has to. A shuffle that has read it is stale if one of its outputs is older than this. */
    static long age(RDD<?> cache) {
        AtomicReference<Filling> last = WATCHED.get(cache);
        synchronized (last) {
            Filling now = Filling.now(cache, NONE);
            // What a cache held when we first saw it is the user's table.
            Filling before = last.get() == null ? now : last.get();
            if (now.holders.stream().anyMatch(Set::isEmpty) || now.input > before.input) {
                last.set(refill(cache, now.holders.stream().allMatch(Set::isEmpty), before.seen));
            } else if (!now.holders.equals(before.holders)) {
                // A partition has moved, or some reader has computed it again.
                last.set(new Filling(now.holders, before.input, before.seen, Collections.max(read(cache))));
            } else {
                last.set(before);
            }
            return last.get().age;
        }
    }

    /** @param input what the partitions that are in place have seen */
    private static Filling refill(RDD<?> cache, boolean isEmpty, long input) {
        for (int attempt = 1; attempt <= ATTEMPTS; attempt++) {
            List<Long> tasks = read(cache);
            long oldest = isEmpty || attempt > 1 ? Collections.min(tasks) : input;
            if (StaleShuffles.newestUnder(cache) <= oldest) {
                return Filling.now(cache, Collections.max(tasks));
            }
            CachedBlocks.discard(cache);
        }
        throw new EvenJoinException(
                ErrorCode.NOT_REPEATABLE,
                "A shuffle under a cached side was lost each time that the cache was filled.",
                "Run the query again.");
    }

    /**
     * Computes what the cache lacks, and returns the ids of the attempts. Unlike {@code collect}, it completes no lazy
     * checkpoint, whose lineage we still need.
     */
    public static <T> List<Long> read(RDD<T> cache) {
        TaskResults<Long> attempts = new TaskResults<>(new MappedRdd<T, Long>(
                cache, (rows, task) -> List.of(task.taskAttemptId()).iterator()));
        try {
            Await.result(attempts.submitUnfinished(), Duration.Inf());
        } catch (InterruptedException | TimeoutException e) {
            return ExceptionUtils.rethrow(e);
        }
        return attempts.values();
    }
}
