package io.evenjoin.storage.store;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.security.AccessControlException;

/**
 * Measures the free space of HDFS. A name node counts only the data nodes that have reported since it started. So a
 * figure that is too low is accepted only after it has held for a while, and for longer if replicas are missing.
 *
 * @param replicas the fewest that a commit accepts
 */
record FreeSpace(DistributedFileSystem hdfs, int replicas) {
    /**
     * The wait for data nodes to reconnect, which they try every second. An empty one leaves no other sign of absence.
     */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(2);
    /**
     * The wait when replicas are missing. After the name node's power loss, a data node's pending call must time out
     * first.
     */
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);

    /** See {@link Store#freeBytes}. */
    long bytes(long wantedBytes) throws IOException {
        Polling restart = new Polling(RESTART_TIMEOUT);
        Polling reconnect = new Polling(RECONNECT_TIMEOUT);
        while (true) {
            FsStatus disks = hdfs.getStatus();
            int asked = Math.max(replicas, hdfs.getDefaultReplication());
            long freeBytes = disks.getRemaining() / asked;
            if (freeBytes < wantedBytes) {
                freeBytes = disks.getRemaining() / Math.min(asked, mostReplicas());
            }
            if (freeBytes >= wantedBytes) {
                return freeBytes;
            }
            boolean starting = disks.getCapacity() == 0 || hdfs.isInSafeMode();
            if (starting || hdfs.getLowRedundancyBlocksCount() > 0) {
                if (!restart.pause()) {
                    return starting ? Long.MAX_VALUE : freeBytes;
                }
                reconnect = new Polling(RECONNECT_TIMEOUT);
            } else if (!reconnect.pause()) {
                return freeBytes;
            }
        }
    }

    /** One for each data node. In doubt it is too low, so that no result which fits is refused. */
    private int mostReplicas() throws IOException {
        try {
            return Math.max(replicas, hdfs.getDataNodeStats(DatanodeReportType.LIVE).length);
        } catch (AccessControlException onlyForTheSuperuser) {
            return replicas;
        }
    }
}
