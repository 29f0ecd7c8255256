package io.evenjoin.storage.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * Checks what a recursive delete would: the right to change each folder of a tree that is not empty. A rename asks only
 * the parent, so an overwrite could otherwise replace what is write-protected. On HDFS, it also refuses to
 * delete an {@link EncryptionZone}.
 */
final class DeletePermission {
    private DeletePermission() {}

    static void require(java.nio.file.Path folder) throws IOException {
        if (!Files.isDirectory(folder, NOFOLLOW_LINKS)) {
            return;
        }
        try (Stream<java.nio.file.Path> listing = Files.list(folder)) {
            List<java.nio.file.Path> children = listing.toList();
            if (!children.isEmpty()) {
                folder.getFileSystem().provider().checkAccess(folder, AccessMode.WRITE, AccessMode.EXECUTE);
            }
            for (java.nio.file.Path child : children) {
                require(child);
            }
        } catch (NoSuchFileException gone) {
            // Another job has removed it.
        }
    }

    static void require(DistributedFileSystem hdfs, Path folder) throws IOException {
        try {
            require(hdfs, hdfs.getFileStatus(folder));
        } catch (FileNotFoundException gone) {
            // There is nothing to delete.
        }
    }

    private static void require(DistributedFileSystem hdfs, FileStatus folder) throws IOException {
        try {
            EncryptionZone.requireNoRoot(hdfs, folder);
            FileStatus[] children = folder.isDirectory() ? hdfs.listStatus(folder.getPath()) : new FileStatus[0];
            if (children.length > 0) {
                hdfs.access(folder.getPath(), FsAction.ALL);
            }
            String user = UserGroupInformation.getCurrentUser().getShortUserName();
            if (folder.getPermission().getStickyBit()
                    && Stream.of(children).anyMatch(child -> !child.getOwner().equals(user))) {
                // Only its owner and a superuser may delete those. No other call asks for just that; this one changes
                // nothing.
                hdfs.setPermission(folder.getPath(), folder.getPermission());
            }
            for (FileStatus child : children) {
                require(hdfs, child);
            }
        } catch (FileNotFoundException gone) {
            // Another job has removed it.
        }
    }
}
