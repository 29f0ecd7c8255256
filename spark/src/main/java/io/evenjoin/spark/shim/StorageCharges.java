package io.evenjoin.spark.shim;

import java.io.Serializable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.KnownSizeEstimation;
import scala.reflect.ClassTag;

/**
 * Heap that outlives a task, charged to an executor's storage memory as a broadcast's is. Each charge is a block that
 * refers to its owner, and so keeps it alive. The public API has no memory that belongs to no task.
 */
public record StorageCharges(LocalBlocks blocks) implements Serializable {
    private static final AtomicInteger NEXT_BLOCK = new AtomicInteger();

    private record Charge(Object owner, long estimatedSize) implements KnownSizeEstimation {}

    public static StorageCharges create(SparkContext spark) {
        return new StorageCharges(LocalBlocks.create(spark));
    }

    /** Returns false if Spark has not that much, even after it has evicted cached blocks. */
    public boolean add(Object owner, long bytes) {
        return SparkEnv.get()
                .blockManager()
                .putSingle(
                        new RDDBlockId(blocks.rddId(), NEXT_BLOCK.getAndIncrement() & Integer.MAX_VALUE),
                        new Charge(owner, bytes),
                        StorageLevel.MEMORY_ONLY(),
                        false,
                        ClassTag.AnyRef());
    }

    /** Ends the charges on every executor, in the background. */
    public void removeAll() {
        blocks.removeAll();
    }
}
