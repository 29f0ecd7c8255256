package io.evenjoin.cluster.daemon;

import io.evenjoin.storage.store.DaemonThreads;
import java.lang.reflect.Method;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManager;
import org.apache.hadoop.hdfs.server.blockmanagement.NumberReplicas;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.slf4j.LoggerFactory;

/**
 * Deletes a damaged copy that takes the only place for a sound one. HDFS deletes it only after it has made a new copy on
 * another data node, so never if every data node has one.
 */
final class DamagedCopies {
    private static final int SOUND_COPIES_KEPT = 2;

    private DamagedCopies() {}

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs as long as the name node, and logs its own failure.
    static void watch(NameNode nameNode) {
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("damaged-copies"))
                .scheduleWithFixedDelay(() -> delete(nameNode), 5, 5, TimeUnit.SECONDS);
    }

    static void delete(NameNode nameNode) {
        FSNamesystem names = nameNode.getNamesystem();
        names.writeLock(RwLockMode.GLOBAL);
        try {
            if (nameNode.isActiveState() && !nameNode.isInSafeMode()) {
                delete(names.getBlockManager());
            }
        } catch (ReflectiveOperationException | RuntimeException failure) {
            LoggerFactory.getLogger(DamagedCopies.class).warn("Damaged copies remain; will try again", failure);
        } finally {
            names.writeUnlock(RwLockMode.GLOBAL, "deleteDamagedCopies");
        }
    }

    private static void delete(BlockManager blocks) throws ReflectiveOperationException {
        Object damaged = FieldUtils.readField(blocks, "corruptReplicas", /* forceAccess= */ true);
        for (Object each : ((Set<?>) MethodUtils.invokeMethod(damaged, /* forceAccess= */ true, "getCorruptBlocksSet"))
                .toArray()) {
            BlockInfo block = blocks.getStoredBlock((Block) each);
            NumberReplicas copies = blocks.countNodes(block);
            if (copies.liveReplicas() >= SOUND_COPIES_KEPT
                    && copies.liveReplicas() + copies.corruptReplicas()
                            >= blocks.getDatanodeManager().getNumLiveDataNodes()) {
                Method invalidate = BlockManager.class.getDeclaredMethod(
                        "invalidateCorruptReplicas", BlockInfo.class, Block.class, NumberReplicas.class);
                invalidate.setAccessible(true);
                invalidate.invoke(blocks, block, new Block(block), copies);
            }
        }
    }
}
