package io.evenjoin.storage.store;

import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.CannotObtainBlockLengthException;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** HDFS cannot open a file that was being written when all its data nodes stopped. By itself, it closes that after 20 minutes. */
public final class UnclosedFiles {
    private UnclosedFiles() {}

    /** Opens any file, and has such a one closed first. */
    public static FSDataInputStream open(DistributedFileSystem hdfs, Path file) throws IOException {
        try {
            return hdfs.open(file);
        } catch (CannotObtainBlockLengthException unclosed) {
            hdfs.recoverLease(file);
            Polling polling = new Polling(Store.LEASE_TIMEOUT);
            while (!hdfs.isFileClosed(file)) {
                if (!polling.pause()) {
                    throw unclosed;
                }
            }
            return hdfs.open(file);
        }
    }
}
