package io.evenjoin.cluster.daemon;

import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.lang3.stream.Streams;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.AddBlockFlag;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs.BlockReportReplica;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockIdManager;
import org.apache.hadoop.hdfs.server.namenode.FSEditLog;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.protocol.BlockCommand;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.hdfs.server.protocol.VolumeFailureSummary;
import org.apache.hadoop.metrics2.annotation.Metrics;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/**
 * The name node of the only coordinator, which has no peer to tell it that its disk is old. It enters safe mode, in
 * which it deletes nothing, whenever a data node reports a block that its store never made. HDFS looks for such blocks
 * only while it starts, and would give their ids to new ones.
 *
 * <p>Blocks are judged by their ids. Generation stamps prove nothing: the recovery of a pipeline or a lease gives them
 * to replicas before the store is sure to remember them.
 */
@Metrics(context = "dfs")
public final class SoleNameNode extends NameNode {
    SoleNameNode(Configuration conf) throws IOException {
        super(conf);
    }

    public static void main(String[] args) throws IOException {
        DefaultMetricsSystem.initialize("NameNode");
        NameNode nameNode = new SoleNameNode(new HdfsConfiguration());
        CopyCount.publish(nameNode, RaisedCopies.watch(nameNode));
        DamagedCopies.watch(nameNode);
        nameNode.join();
    }

    /** NameNode's constructor calls this once it has loaded the store, and before anybody can write. */
    @Override
    protected NameNodeRpcServer createRpcServer(Configuration conf) throws IOException {
        OldTokens.refuse(namesystem, conf);
        return new Calls(conf, this);
    }

    @Override
    public long getBytesWithFutureGenerationStamps() {
        return getRpcServer() instanceof Calls calls ? calls.foreignBytes.get() : 0;
    }

    private static final class Calls extends NameNodeRpcServer {
        /** HDFS orders a recovery again if the order is lost. */
        private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);

        private final AtomicLong foreignBytes = new AtomicLong();
        private final BlockIdManager ids;
        private final SkippedBlockIds skipped;

        Calls(Configuration conf, NameNode nameNode) throws IOException {
            super(conf, nameNode);
            ids = namesystem.getBlockManager().getBlockIdManager();
            Path store = Path.of(FSNamesystem.getNamespaceDirs(conf).iterator().next());
            skipped = SkippedBlockIds.skipAfter(
                    ids.getLastAllocatedContiguousBlockId(), store.resolve("skipped-block-ids"));
            ids.setLastAllocatedContiguousBlockId(skipped.last());
            // Past every stamp of an earlier run, logged or not, since HDFS's own check goes by stamps.
            ids.setGenerationStampIfGreater(skipped.last());
        }

        /** HDFS answers a repeated call at once, when the block may not be on disk yet. A crash would make it foreign. */
        @Override
        public LocatedBlock addBlock(
                String file,
                String client,
                ExtendedBlock previous,
                DatanodeInfo[] excluded,
                long fileId,
                String[] favored,
                EnumSet<AddBlockFlag> flags)
                throws IOException {
            stayInSafeModeIfOld();
            LocatedBlock block = super.addBlock(file, client, previous, excluded, fileId, favored, flags);
            fsync(file, fileId, client, /* lastBlockLength= */ -1);
            return block;
        }

        /** A truncate in a snapshot copies the last block under a new id, and HDFS may order that before the id is on disk. */
        @Override
        public HeartbeatResponse sendHeartbeat(
                DatanodeRegistration node,
                StorageReport[] reports,
                long cacheBytes,
                long cachedBytes,
                int transfers,
                int connections,
                int failedVolumes,
                VolumeFailureSummary failures,
                boolean wantsLease,
                SlowPeerReports slowPeers,
                SlowDiskReports slowDisks)
                throws IOException {
            stayInSafeModeIfOld();
            HeartbeatResponse response = super.sendHeartbeat(
                    node,
                    reports,
                    cacheBytes,
                    cachedBytes,
                    transfers,
                    connections,
                    failedVolumes,
                    failures,
                    wantsLease,
                    slowPeers,
                    slowDisks);
            if (foreignBytes.get() > 0) {
                Arrays.setAll(response.getCommands(), i -> unlessItDeletes(response.getCommands()[i]));
            }
            if (Streams.of(response.getCommands()).anyMatch(Calls::makesABlock)) {
                FSEditLog log = namesystem.getEditLog();
                long written = log.getLastWrittenTxId();
                Polling polling = new Polling(SYNC_TIMEOUT);
                while (log.getSyncTxId() < written) {
                    if (!polling.pause()) {
                        throw new IOException("The edit log has not reached the disk");
                    }
                }
            }
            return response;
        }

        /** HDFS leaves any safe mode when its disk was nearly full, and has space again. */
        private void stayInSafeModeIfOld() throws IOException {
            if (foreignBytes.get() > 0 && !namesystem.isInSafeMode()) {
                setSafeMode(SafeModeAction.SAFEMODE_ENTER, /* isChecked= */ false);
            }
        }

        private static DatanodeCommand unlessItDeletes(DatanodeCommand command) {
            return command instanceof BlockCommand blocks && command.getAction() == DatanodeProtocol.DNA_INVALIDATE
                    ? new BlockCommand(command.getAction(), blocks.getBlockPoolId(), new Block[0])
                    : command;
        }

        private static boolean makesABlock(DatanodeCommand command) {
            return command instanceof BlockRecoveryCommand recovery
                    && recovery.getRecoveringBlocks().stream().anyMatch(block -> block.getNewBlock() != null);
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
                    long id = block.getBlockId();
                    if (id > ids.getLastAllocatedContiguousBlockId() || skipped.contains(id)) {
                        bytes += block.getBytesOnDisk();
                    }
                }
            }
            return bytes;
        }
    }
}
