package io.evenjoin.storage.tableformat;

import static java.nio.file.StandardOpenOption.READ;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.store.Uninterrupted;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;

/**
 * Files that a table format's own library has written, and that it never forces to disk. Only a local disk needs this:
 * HDFS has copies on other machines, and an object store confirms only what is durable.
 *
 * @param roots files, or folders of which every file counts. A commit builds on earlier ones, which may be as unforced.
 */
public record UnforcedFiles(List<org.apache.hadoop.fs.Path> roots, Configuration hadoop) {
    private static final String DEVICE = "unix:dev";

    public boolean areLocal() {
        return roots.stream()
                .map(root -> root.toUri().getScheme() == null ? FileSystem.getDefaultUri(hadoop) : root.toUri())
                .anyMatch(Store::isLocal);
    }

    /** Makes the files, and the folders that lead to them, survive a power loss. */
    public void force() throws IOException {
        Set<Path> entries = new LinkedHashSet<>();
        for (org.apache.hadoop.fs.Path root : roots) {
            var location = Location.of(root, hadoop).path().toUri();
            if (Store.isLocal(location) && Files.exists(Path.of(location.getPath()))) {
                addTree(Path.of(location.getPath()), entries);
                addAncestors(Path.of(location.getPath()), entries);
            }
        }
        Concurrently.map(List.copyOf(entries), UnforcedFiles::force);
    }

    /** The same once readers can see the commit, which must then be neither stopped nor reported as failed. */
    public void forceCommitted(Object table) {
        Uninterrupted.run(() -> {
            try {
                force();
            } catch (IOException failure) {
                throw new EvenJoinException(
                        ErrorCode.COMMIT_UNKNOWN,
                        "The result is committed to " + table + ", but may not be on the disk (" + failure + ").",
                        "Check the disk. Do not write the rows again unless the table has lost them.",
                        failure);
            }
        });
    }

    private static void addTree(Path root, Set<Path> entries) throws IOException {
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                entries.add(folder);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (attributes.isRegularFile()) {
                    entries.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return isOfAnotherWriter(failure) ? FileVisitResult.CONTINUE : super.visitFileFailed(file, failure);
            }
        });
    }

    /** Only a folder that may be written, on the same file system, can have got a new entry. */
    private static void addAncestors(Path path, Set<Path> entries) throws IOException {
        Path folder = path.getParent();
        if (folder != null
                && !entries.contains(folder)
                && Files.isWritable(folder)
                && Files.getAttribute(folder, DEVICE).equals(Files.getAttribute(path, DEVICE))) {
            entries.add(folder);
            addAncestors(folder, entries);
        }
    }

    private static Path force(Path entry) throws IOException {
        try (FileChannel channel = FileChannel.open(entry, READ)) {
            channel.force(true);
        } catch (IOException failure) {
            if (!isOfAnotherWriter(failure)) {
                throw failure;
            }
        }
        return entry;
    }

    /** Others commit to the same folder, and their temporary files come and go. */
    private static boolean isOfAnotherWriter(IOException failure) {
        return failure instanceof NoSuchFileException || failure instanceof AccessDeniedException;
    }
}
