package io.evenjoin.storage.store;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Measures the free space of HDFS. A name node counts only the data nodes that have reported since it started. So a
 * figure that is too low is accepted only after it has held for a while, and for longer if replicas are missing.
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
            long freeBytes = disks.getRemaining() / replicas;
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
}
