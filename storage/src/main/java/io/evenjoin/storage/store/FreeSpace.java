package io.evenjoin.storage.store;

import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * How much fits into HDFS. A name node counts the disks that have reported since it started, and does not know of the
 * others. So too low a figure is believed only once it has held for a while, and for longer if copies are missing.
 */
record FreeSpace(DistributedFileSystem hdfs, int copies) {
    /** A data node tries a name node that refuses it every second. An empty one leaves no other sign that it is missing. */
    private static final Duration RECONNECTING = Duration.ofSeconds(2);
    /** After a power loss nothing refuses it, and it first waits out a call. One that takes longer than this is dead. */
    private static final Duration RETURNING = Duration.ofSeconds(30);

    /** As {@link Store#freeBytes}. */
    long bytes(long wantedBytes) throws IOException {
        Polling returning = new Polling(RETURNING);
        Polling reconnecting = new Polling(RECONNECTING);
        while (true) {
            FsStatus disks = hdfs.getStatus();
            long freeBytes = disks.getRemaining() / copies;
            if (freeBytes >= wantedBytes) {
                return freeBytes;
            }
            boolean starting = disks.getCapacity() == 0 || hdfs.isInSafeMode();
            if (starting || hdfs.getLowRedundancyBlocksCount() > 0) {
                if (!returning.pause()) {
                    return starting ? Long.MAX_VALUE : freeBytes;
                }
                reconnecting = new Polling(RECONNECTING);
            } else if (!reconnecting.pause()) {
                return freeBytes;
            }
        }
    }
}
