package io.evenjoin.cluster.daemon;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URI;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManager;
import org.apache.hadoop.hdfs.server.namenode.FSEditLog;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.namenode.ha.HAContext;
import org.apache.hadoop.metrics2.annotation.Metrics;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/**
 * The name node of one of several coordinators, which starts as a standby.
 *
 * <p>Our writes need two copies or more, but safe mode must end with one, since workers may be lost. HDFS miscounts when those
 * two numbers differ: a block that it reads from the journal after its copies were reported never counts as safe, and safe mode
 * may then never end. So they are equal for as long as this name node reads the journal, and takes no writes.
 */
@Metrics(context = "dfs")
public final class StandbyNameNode extends NameNode {
    StandbyNameNode(Configuration conf) throws IOException {
        super(conf);
    }

    public static void main(String[] args) throws IOException {
        DefaultMetricsSystem.initialize("NameNode");
        Configuration conf = new HdfsConfiguration();
        JournalNames.of(URI.create(conf.get(DFSConfigKeys.DFS_NAMENODE_SHARED_EDITS_DIR_KEY)))
                .watch();
        NameNode nameNode = new StandbyNameNode(conf);
        CopyCount.publish(nameNode, RaisedCopies.watch(nameNode));
        DamagedCopies.watch(nameNode);
        nameNode.join();
    }

    @Override
    protected NameNodeRpcServer createRpcServer(Configuration conf) throws IOException {
        OldTokens.refuse(namesystem, conf);
        return super.createRpcServer(conf);
    }

    /** Its methods run under the lock that every write needs. */
    @Override
    protected HAContext createHAContext() {
        return new NameNodeHAContext() {
            @Override
            public void startStandbyServices() throws IOException {
                takeMinCopiesFrom(DFSConfigKeys.DFS_NAMENODE_SAFEMODE_REPLICATION_MIN_KEY);
                super.startStandbyServices();
            }

            @Override
            public void startActiveServices() throws IOException {
                super.startActiveServices();
                takeMinCopiesFrom(DFSConfigKeys.DFS_NAMENODE_REPLICATION_MIN_KEY);
                skipBlockIds();
            }
        };
    }

    /**
     * If all coordinators have come from backups, data nodes hold blocks that the journal has forgotten. One with the id of a
     * new block would be read in its place. The skip is logged, since a name node cannot follow a peer to a lower id.
     */
    private void skipBlockIds() {
        BlockIdManager ids = namesystem.getBlockManager().getBlockIdManager();
        long last = ids.getLastAllocatedContiguousBlockId() + SkippedBlockIds.randomSkip();
        ids.setLastAllocatedContiguousBlockId(last);
        Failable.run(() -> {
            Method log = FSEditLog.class.getDeclaredMethod("logAllocateBlockId", long.class);
            log.setAccessible(true);
            log.invoke(namesystem.getEditLog(), last);
        });
        namesystem.getEditLog().logSync();
    }

    private void takeMinCopiesFrom(String setting) {
        short copies = (short) getConf().getInt(setting, 1);
        Failable.run(() -> {
            Field minCopies = BlockManager.class.getField("minReplication");
            minCopies.setAccessible(true);
            minCopies.setShort(namesystem.getBlockManager(), copies);
        });
    }
}
