package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.BlockManagerMaster;
import org.apache.spark.storage.BlockManagerMessages.UpdateBlockInfo;
import org.apache.spark.storage.StorageLevel;
import scala.reflect.ClassTag;

/** The driver's record of who has the pieces of each broadcast. A task fetches a piece from any one of them. */
public final class BroadcastCopies {
    private BroadcastCopies() {}

    /** Sends no more tasks to these executors for a piece that the driver has too. Returns how many such copies they had. */
    public static int forgetOn(SparkContext spark, Set<String> executorIds) {
        BlockManagerMaster master = spark.env().blockManager().master();
        int forgotten = 0;
        for (BlockId piece : Set.copyOf(asJava(master.getMatchingBlockIds(BlockId::isBroadcast, false)))) {
            List<BlockManagerId> holders = asJava(master.getLocations(piece));
            for (BlockManagerId holder : holders) {
                if (executorIds.contains(holder.executorId())
                        && holders.stream().anyMatch(BlockManagerId::isDriver)) {
                    master.driverEndpoint().askSync(removal(holder, piece), ClassTag.AnyRef());
                    forgotten++;
                }
            }
        }
        return forgotten;
    }

    /** The other constructor's parameters differ between versions of Spark. */
    private static UpdateBlockInfo removal(BlockManagerId holder, BlockId piece) {
        UpdateBlockInfo update = new UpdateBlockInfo();
        update.blockManagerId_$eq(holder);
        update.blockId_$eq(piece);
        update.storageLevel_$eq(StorageLevel.NONE());
        return update;
    }
}
