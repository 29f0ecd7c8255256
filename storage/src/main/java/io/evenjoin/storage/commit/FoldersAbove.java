package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/**
 * The folders that hold a path which is about to be written. If an overwrite has set one of them aside, the write would
 * make it anew, and its old files could never go back.
 */
public final class FoldersAbove {
    private FoldersAbove() {}

    /** Waits for a live overwrite's second rename, or undoes a dead one's first. The path must be qualified. */
    public static void restore(Configuration hadoop, Path path) {
        try {
            for (Path folder : mayHaveMoved(hadoop, path)) {
                Optional<MissingFiles> missing = MissingFiles.find(
                        hadoop, folder, partition -> overlap(Location.child(folder, partition), path));
                if (missing.isPresent()) {
                    missing.get().restore();
                }
            }
        } catch (IOException e) {
            throw StorageFailure.opening(path, e);
        }
    }

    /** Waits for the jobs of a table above that are replacing the partition which has this path. It would make them stop halfway. */
    static void awaitReplacements(Configuration hadoop, Path path) throws IOException {
        Path written = path.getName().equals(InPlaceOutput.NAME) ? path.getParent() : path;
        for (Path table : mayHaveMoved(hadoop, written)) {
            try {
                FolderOutput.of(hadoop, new Path(table, InPlaceOutput.NAME).toString())
                        .writers()
                        .awaitMoves(moves -> moves.replaced().stream()
                                .anyMatch(partition -> overlap(Location.child(table, partition), written)));
            } catch (AccessDeniedException | AccessControlException denied) {
                // Such a job still compares what it sets aside.
            }
        }
    }

    /** The folders above that are missing, and those of which the path lies in a partition. The outermost is first. */
    private static Deque<Path> mayHaveMoved(Configuration hadoop, Path path) throws IOException {
        Deque<Path> folders = new ArrayDeque<>();
        for (Path below = path;
                !below.isRoot()
                        && (PartitionFolders.isPartition(below.getName()) || isMissing(hadoop, below.getParent()));
                below = below.getParent()) {
            folders.push(below.getParent());
        }
        return folders;
    }

    private static boolean isMissing(Configuration hadoop, Path folder) throws IOException {
        try {
            return !folder.getFileSystem(hadoop).exists(folder);
        } catch (AccessControlException denied) {
            // The write cannot make such a folder either.
            return false;
        }
    }

    private static boolean overlap(Path one, Path other) {
        return (one + "/").startsWith(other + "/") || (other + "/").startsWith(one + "/");
    }
}
