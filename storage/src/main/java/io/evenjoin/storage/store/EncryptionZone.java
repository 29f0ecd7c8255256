package io.evenjoin.storage.store;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Keeps an overwrite from deleting an encryption zone of HDFS. A zone is a property of its root folder, so it goes with
 * that folder, and the new one holds its files in clear or under an outer zone's key.
 */
public final class EncryptionZone {
    /** The refusal. Its file is the zone's root. */
    public static final class WouldBeLostException extends AccessDeniedException {
        private static final long serialVersionUID = 1;

        WouldBeLostException(String root) {
            super(root);
        }
    }

    private EncryptionZone() {}

    static void requireNoRoot(DistributedFileSystem hdfs, FileStatus folder) throws IOException {
        if (folder.isDirectory()
                && folder.isEncrypted()
                && hdfs.getEZForPath(folder.getPath())
                        .getPath()
                        .equals(folder.getPath().toUri().getPath())) {
            throw new WouldBeLostException(folder.getPath().toString());
        }
    }
}
