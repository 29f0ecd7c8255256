package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.MissingFileSearch;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.version.FileVersion;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Lists each folder of a table once, and all those of one level in parallel. It keeps all that a later step would list
 * them for again: the hidden names, and on a remote file system the files' versions and hosts.
 */
public final class TreeListing {
    /** Knows of no folder. */
    static final TreeListing NONE = new TreeListing(null);

    private final FileSystem fileSystem;
    private final Queue<FileStatus> files = new ConcurrentLinkedQueue<>();
    private final Map<Path, FileVersion> versions = new ConcurrentHashMap<>();
    private final Map<Path, Set<String>> hiddenByFolder = new ConcurrentHashMap<>();

    private TreeListing(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /** Lists a file or a tree, once any files that an interrupted overwrite has set aside are back. */
    static TreeListing of(Path root, Configuration hadoop) throws IOException {
        FileSystem fileSystem = root.getFileSystem(hadoop);
        // On a local disk, the search also follows links and sees names that Hadoop skips.
        if (!TableFiles.isLocal(root)) {
            new MissingFileSearch(hadoop).inTopsOf(Set.of(root));
            try {
                TreeListing listing = new TreeListing(fileSystem).walk(root);
                if (listing.hiddenByFolder.values().stream()
                        .flatMap(Set::stream)
                        .noneMatch(MissingFileSearch::isOfAJob)) {
                    return listing;
                }
            } catch (FileNotFoundException perhapsSetAside) {
                // If the folder is really gone, the second walk says so.
            }
        }
        new MissingFileSearch(hadoop).inTreesOf(Set.of(root));
        return new TreeListing(fileSystem).walk(root);
    }

    /** False only if the folder was listed, and had no entry of this hidden name. */
    public boolean mayHaveHidden(Path folder, String name) {
        Set<String> hidden = hiddenByFolder.get(folder);
        return hidden == null || hidden.contains(name);
    }

    /** The visible files that have bytes, in no fixed order. */
    Collection<FileStatus> files() {
        return files;
    }

    /** The versions of those of these files for which the listing gave one. */
    Map<Path, FileVersion> versionsOf(List<FileStatus> some) {
        Map<Path, FileVersion> found = new HashMap<>();
        some.forEach(file -> found.computeIfAbsent(file.getPath(), versions::get));
        return found;
    }

    private TreeListing walk(Path root) throws IOException {
        FileStatus top = fileSystem.getFileStatus(root);
        if (!top.isDirectory() && top.getLen() > 0) {
            files.add(withHosts(top));
        }
        for (List<Path> level = top.isDirectory() ? List.of(top.getPath()) : List.of(); !level.isEmpty(); ) {
            level = level.size() == 1 ? visit(level.get(0)) : visitAll(level);
        }
        return this;
    }

    private List<Path> visitAll(List<Path> folders) throws IOException {
        try {
            return Concurrently.map(folders, this::visit).stream()
                    .flatMap(List::stream)
                    .toList();
        } catch (IOException wrapper) {
            throw wrapper.getCause() instanceof IOException ofFolder ? ofFolder : wrapper;
        }
    }

    /** Returns the folder's visible subfolders. */
    private List<Path> visit(Path folder) throws IOException {
        boolean isLocal = TableFiles.isLocal(folder);
        List<Path> subfolders = new ArrayList<>();
        List<String> hidden = new ArrayList<>();
        for (FileStatus entry : isLocal ? listLocal(folder) : FileVersion.list(folder, fileSystem)) {
            Path path = entry.getPath();
            if (!TableFiles.isVisible(path.getName())) {
                hidden.add(path.getName());
            } else if (entry.isDirectory()) {
                subfolders.add(path);
            } else if (entry.getLen() > 0) {
                files.add(withHosts(entry));
                if (!isLocal) {
                    versions.put(path, FileVersion.ofListed(entry));
                }
            }
        }
        hiddenByFolder.put(folder, Set.copyOf(hidden));
        return subfolders;
    }

    /** Lists until Hadoop has found every name that was there just before. See {@link LocalListing}. */
    private List<FileStatus> listLocal(Path folder) throws IOException {
        SymbolicLinks.requireValidIn(folder.toUri().getPath(), TableFiles::isVisible);
        for (int attempt = 1; ; attempt++) {
            File[] before = new File(folder.toUri().getPath()).listFiles();
            List<FileStatus> children = List.of(fileSystem.listStatus(folder));
            Set<String> found = children.stream()
                    .filter(child -> !LocalListing.hidesData(child))
                    .map(child -> child.getPath().getName())
                    .collect(Collectors.toSet());
            List<File> skipped = Stream.ofNullable(before)
                    .flatMap(Arrays::stream)
                    .filter(entry -> TableFiles.isVisible(entry.getName()) && !found.contains(entry.getName()))
                    .toList();
            if (skipped.isEmpty()) {
                return children;
            }
            skipped.forEach(LocalListing::lookAt);
            if (attempt == LocalListing.ATTEMPTS) {
                throw new EvenJoinException(
                        ErrorCode.INPUT_CHANGED,
                        "Files such as " + skipped.get(0) + " kept vanishing while their folder was listed.",
                        "Run it again when nothing moves or deletes them.");
            }
        }
    }

    /** Keeps only the hosts of the blocks. HDFS's own description of a block takes kilobytes. */
    private FileStatus withHosts(FileStatus file) throws IOException {
        if (TableFiles.isLocal(file.getPath())) {
            return file;
        }
        BlockLocation[] blocks = file instanceof LocatedFileStatus located && located.getBlockLocations() != null
                ? located.getBlockLocations()
                : fileSystem.getFileBlockLocations(file, 0, file.getLen());
        List<BlockLocation> kept = new ArrayList<>();
        for (BlockLocation block : blocks == null ? new BlockLocation[0] : blocks) {
            String[] hosts = Arrays.stream(block.getHosts())
                    .filter(host -> !host.equals("localhost"))
                    .toArray(String[]::new);
            if (hosts.length > 0) {
                kept.add(new BlockLocation(null, hosts, block.getOffset(), block.getLength()));
            }
        }
        return kept.isEmpty() ? file : new LocatedFileStatus(file, kept.toArray(BlockLocation[]::new));
    }
}
