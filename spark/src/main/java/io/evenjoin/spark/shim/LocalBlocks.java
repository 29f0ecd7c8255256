package io.evenjoin.spark.shim;

import java.io.Serializable;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * Numbered blocks on the disk of the executor that wrote them. The public API caches only whole partitions of an RDD,
 * and a task cannot decide whether to cache its own.
 *
 * @param rddId of an RDD that does not exist. The blocks are stored as its partitions, so that Spark can remove them
 *     all at once.
 */
public record LocalBlocks(int rddId) implements Serializable {
    public static LocalBlocks create(SparkContext spark) {
        return new LocalBlocks(spark.newRddId());
    }

    public void put(int block, Iterator<byte[]> values) {
        store().putIterator(
                        new RDDBlockId(rddId, block),
                        CollectionConverters.asScala(values),
                        StorageLevel.DISK_ONLY(),
                        false,
                        ClassTag.apply(byte[].class));
    }

    /** Looks on this executor only. */
    public Optional<Iterator<Object>> get(int block) {
        var found = store().getLocalValues(new RDDBlockId(rddId, block));
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(CollectionConverters.asJava(found.get().data()));
    }

    /** Removes the blocks from every executor, in the background. */
    public void removeAll() {
        var unused = CompletableFuture.runAsync(() -> store().master().removeRdd(rddId, false));
    }

    private static BlockManager store() {
        return SparkEnv.get().blockManager();
    }
}
