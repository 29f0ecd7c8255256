package io.evenjoin.spark.shim;

import java.io.Serializable;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.BroadcastBlockId;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import scala.Option;
import scala.reflect.ClassTag;

/**
 * Like {@link LocalBlocks}, but the driver knows where each block is, so that any executor can read it. They are stored as
 * fields of a broadcast that does not exist, since those may have any name. For an RDD's blocks, dynamic allocation keeps a
 * bit for every number up to the greatest.
 */
public record SharedBlocks(int rddId) implements Serializable {
    /** Spark numbers its broadcasts from 0. */
    private static final long FIRST_BROADCAST = 1L << 62;

    private static final ClassTag<byte[]> BYTES = ClassTag.apply(byte[].class);

    public static SharedBlocks create(SparkContext spark) {
        return new SharedBlocks(spark.newRddId());
    }

    /** Does nothing if this executor has the block already. */
    public void put(long block, byte[] value) {
        store().putSingle(idOf(block), value, StorageLevel.DISK_ONLY(), true, BYTES);
        // Dynamic allocation keeps an executor that has a block of an RDD.
        RDDBlockId marker = new RDDBlockId(rddId, 0);
        if (store().getStatus(marker).isEmpty()) {
            store().putSingle(marker, new byte[0], StorageLevel.DISK_ONLY(), true, BYTES);
        }
    }

    public boolean isHere(long block) {
        return store().getStatus(idOf(block)).isDefined();
    }

    /** Empty if no executor that has the block answers. */
    public Optional<byte[]> get(long block) {
        Option<byte[]> found = store().getSingle(idOf(block), BYTES);
        return found.isEmpty() ? Optional.empty() : Optional.of(found.get());
    }

    /** Removes the blocks in the background, and tells dynamic allocation. */
    public void removeAll(SparkContext spark) {
        var unused = CompletableFuture.runAsync(() -> {
            store().master()
                    .removeBroadcast(FIRST_BROADCAST + rddId, /* removeFromMaster= */ true, /* blocking= */ false);
            spark.unpersistRDD(rddId, false);
        });
    }

    private BroadcastBlockId idOf(long block) {
        return new BroadcastBlockId(FIRST_BROADCAST + rddId, "shared" + Long.toHexString(block));
    }

    private static BlockManager store() {
        return SparkEnv.get().blockManager();
    }
}
