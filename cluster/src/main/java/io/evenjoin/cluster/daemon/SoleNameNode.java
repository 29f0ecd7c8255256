package io.evenjoin.cluster.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs.BlockReportReplica;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.metrics2.annotation.Metrics;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/**
 * The name node of the only coordinator, which has no peer to tell it that its disk is old. It enters safe mode, in
 * which it deletes nothing, whenever a data node reports a block that its store never made. HDFS looks for such blocks
 * only while it starts, and would give their ids to new ones.
 */
@Metrics(context = "dfs")
public final class SoleNameNode extends NameNode {
    private SoleNameNode() throws IOException {
        super(new HdfsConfiguration());
    }

    public static void main(String[] args) throws IOException {
        DefaultMetricsSystem.initialize("NameNode");
        new SoleNameNode().join();
    }

    /** NameNode's constructor calls this once it has loaded the store, and before anybody can write. */
    @Override
    protected NameNodeRpcServer createRpcServer(Configuration conf) throws IOException {
        return new Calls(conf, this);
    }

    @Override
    public long getBytesWithFutureGenerationStamps() {
        return getRpcServer() instanceof Calls calls ? calls.foreignBytes.get() : 0;
    }

    private static final class Calls extends NameNodeRpcServer {
        private final AtomicLong foreignBytes = new AtomicLong();
        private final BlockIdManager ids;
        private final SkippedStamps skipped;

        Calls(Configuration conf, NameNode nameNode) throws IOException {
            super(conf, nameNode);
            ids = namesystem.getBlockManager().getBlockIdManager();
            Path store = Path.of(FSNamesystem.getNamespaceDirs(conf).iterator().next());
            long lastUsed = ids.getGenerationStamp();
            skipped = SkippedStamps.skipAfter(lastUsed, store.resolve("skipped-stamps"));
            ids.setGenerationStamp(skipped.last());
            ids.setLastAllocatedContiguousBlockId(ids.getLastAllocatedContiguousBlockId() + skipped.last() - lastUsed);
        }

        @Override
        public DatanodeCommand blockReport(
                DatanodeRegistration node, String pool, StorageBlockReport[] reports, BlockReportContext context)
                throws IOException {
            long bytes = foreignBytesIn(reports);
            if (bytes > 0) {
                foreignBytes.addAndGet(bytes);
                setSafeMode(SafeModeAction.SAFEMODE_ENTER, /* isChecked= */ false);
            }
            return super.blockReport(node, pool, reports, context);
        }

        private long foreignBytesIn(StorageBlockReport[] reports) {
            long bytes = 0;
            for (StorageBlockReport report : reports) {
                for (BlockReportReplica block : report.getBlocks()) {
                    long stamp = block.getGenerationStamp();
                    if (stamp > ids.getGenerationStamp() || skipped.contains(stamp)) {
                        bytes += block.getBytesOnDisk();
                    }
                }
            }
            return bytes;
        }
    }
}
