package io.evenjoin.spark.shim;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;
import scala.jdk.javaapi.CollectionConverters;

/** The blocks of a persisted RDD. */
public final class CachedBlocks {
    private CachedBlocks() {}

    /** For each partition, the executors that have it. */
    public static List<Set<String>> holders(RDD<?> cache) {
        return places(cache).stream()
                .map(places -> places.stream().map(BlockManagerId::executorId).collect(Collectors.toSet()))
                .toList();
    }

    /** The same, with their hosts. */
    public static List<List<BlockManagerId>> places(RDD<?> cache) {
        BlockId[] blocks = IntStream.range(0, cache.getNumPartitions())
                .mapToObj(partition -> new RDDBlockId(cache.id(), partition))
                .toArray(BlockId[]::new);
        // A failed fetch makes Spark forget a local master's blocks for good, though its tasks still read them.
        BlockManager own = SparkEnv.get().blockManager();
        if (cache.context().isLocal() && own.master().getMemoryStatus().isEmpty()) {
            return Stream.of(blocks)
                    .map(block -> own.getStatus(block).exists(status -> status.isCached())
                            ? List.of(own.blockManagerId())
                            : List.<BlockManagerId>of())
                    .toList();
        }
        return CollectionConverters.asJava(
                        SparkEnv.get().blockManager().master().getLocations(blocks))
                .stream()
                .map(places -> CollectionConverters.asJava(places))
                .toList();
    }

    /** Removes one partition in the background, wherever it is. A task may call this. */
    public static void discard(RDD<?> cache, int partition) {
        SparkEnv.get().blockManager().master().removeBlock(new RDDBlockId(cache.id(), partition));
    }

    /** Makes the next job that reads the RDD compute all of it again. It stays persisted. */
    public static void discard(RDD<?> cache) {
        SparkEnv.get().blockManager().master().removeRdd(cache.id(), /* blocking= */ true);
        if (cache.context().isLocal()) {
            SparkEnv.get().blockManager().removeRdd(cache.id());
        }
    }
}
