package io.evenjoin.cluster.daemon;

import java.util.Iterator;
import java.util.function.LongSupplier;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.INode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.apache.hadoop.metrics2.util.MBeans;
import org.apache.hadoop.util.Time;

/**
 * Counts, inside the name node, the blocks that lack copies, and says how old the facts behind that count are. HDFS's own
 * figures are the lengths of its work queues, and a block that lacks a copy can be in none of them for a moment.
 */
public final class CopyCount implements CopyCountMXBean {
    private final NameNode nameNode;
    private final FSNamesystem names;
    private final RaisedCopies raised;

    private CopyCount(NameNode nameNode, RaisedCopies raised) {
        this.nameNode = nameNode;
        this.names = nameNode.getNamesystem();
        this.raised = raised;
    }

    static void publish(NameNode nameNode, RaisedCopies raised) {
        MBeans.register("NameNode", "CopyCount", new CopyCount(nameNode, raised));
    }

    @Override
    public long getAgeMillis() {
        if (!nameNode.isActiveState() || nameNode.isInSafeMode() || !raised.isDone()) {
            return Long.MAX_VALUE;
        }
        return locked(() -> names.getBlockManager().getDatanodeManager().getDatanodes().stream()
                .filter(DatanodeDescriptor::isAlive)
                .mapToLong(CopyCount::ageMillis)
                .max()
                .orElse(0));
    }

    @Override
    public long getBlocksLackingCopies() {
        return locked(() -> {
            long lacking = 0;
            Iterator<? extends INode> entries =
                    names.getFSDirectory().getINodeMap().getMapIterator();
            while (entries.hasNext()) {
                INode entry = entries.next();
                for (BlockInfo block : entry.isFile() ? entry.asFile().getBlocks() : BlockInfo.EMPTY_ARRAY) {
                    lacking += lacksCopies(block) ? 1 : 0;
                }
            }
            return lacking;
        });
    }

    /** Until a restarted data node has listed its blocks, HDFS credits it with those that it had before. */
    private static long ageMillis(DatanodeDescriptor node) {
        return node.checkBlockReportReceived() ? Time.monotonicNow() - node.getLastUpdateMonotonic() : Long.MAX_VALUE;
    }

    private boolean lacksCopies(BlockInfo block) {
        return block.isCompleteOrCommitted()
                && names.getBlockManager().countNodes(block).liveReplicas() < block.getReplication();
    }

    private long locked(LongSupplier read) {
        names.readLock(RwLockMode.GLOBAL);
        try {
            return read.getAsLong();
        } finally {
            names.readUnlock(RwLockMode.GLOBAL, "countCopies");
        }
    }
}
