package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.version.FileVersion;
import io.evenjoin.storage.version.FileVersions;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.UnsupportedFileSystemException;

/**
 * The files of a Parquet table: one file, or all under a folder. As in Spark, files of no bytes and names that start
 * with a dot or an underscore do not count.
 */
public record TableFiles(FileSystem fileSystem, Path root, List<FileStatus> files, TreeListing listing) {
    /** For files that were found in another way. */
    public TableFiles(FileSystem fileSystem, Path root, List<FileStatus> files) {
        this(fileSystem, root, files, TreeListing.NONE);
    }

    public static TableFiles list(Configuration hadoop, String location) throws IOException {
        try {
            return WholeTable.list(hadoop, location);
        } catch (IOException failure) {
            Optional<EvenJoinException> denial = StorageFailure.deniedInput(location, failure);
            if (denial.isPresent()) {
                throw denial.get();
            }
            throw failure;
        }
    }

    static TableFiles listReadable(Configuration hadoop, String location) throws IOException {
        Path root = qualified(hadoop, location);
        FileSystem fileSystem = root.getFileSystem(hadoop);
        TreeListing listing;
        try {
            listing = TreeListing.of(root, hadoop);
        } catch (FileNotFoundException missing) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    location + " does not exist.",
                    remedyFor(location, fileSystem, root),
                    missing);
        }
        return of(fileSystem, root, location, listing.files(), listing);
    }

    /** Checks and sorts files that were found in another way. */
    public static TableFiles of(FileSystem fileSystem, Path root, List<FileStatus> found) {
        return of(fileSystem, root, root.toString(), found, TreeListing.NONE);
    }

    private static TableFiles of(
            FileSystem fileSystem, Path root, String location, Collection<FileStatus> found, TreeListing listing) {
        List<FileStatus> files = new ArrayList<>(found);
        if (files.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    location + " holds no Parquet file, nor any other that has bytes.",
                    "Check the path. Even an empty table needs one file, for its columns.");
        }
        files.sort(Comparator.comparing(FileStatus::getPath));
        TableFiles table = new TableFiles(fileSystem, root, files, listing);
        table.requireOneLayout();
        return table;
    }

    /** The location as an absolute path with a scheme, so that it means the same on every machine. */
    public static Path qualified(Configuration hadoop, String location) throws IOException {
        try {
            Path path = new Path(location);
            if ("hdfs".equals(path.toUri().getScheme())
                    && path.toUri().getAuthority() == null
                    && !"hdfs".equals(FileSystem.getDefaultUri(hadoop).getScheme())) {
                throw new IllegalArgumentException("it names no host");
            }
            Path qualified = path.getFileSystem(hadoop).makeQualified(path);
            if (isLocal(qualified)) {
                SymbolicLinks.requireNoParentOfLink(location.replaceFirst("^file:", ""));
            }
            return qualified;
        } catch (UnsupportedFileSystemException | IllegalArgumentException failure) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "'" + location + "' is not a usable path: " + failure.getMessage() + ".",
                    "Give a local path, or one like hdfs://host:port/folder or s3a://bucket/folder.",
                    failure);
        }
    }

    public long bytes() {
        return files.stream().mapToLong(FileStatus::getLen).sum();
    }

    public FileVersions versions() {
        Map<Path, FileVersion> listed = listing.versionsOf(files);
        return listed.size() == files.size()
                ? new FileVersions(listed)
                : FileVersions.asListed(files, fileSystem.getConf());
    }

    public boolean isLocal() {
        return isLocal(root);
    }

    /** The columns that the folder names define, outermost first. */
    public List<PartitionColumn> partitionColumns() {
        Map<String, Set<String>> values = new LinkedHashMap<>();
        firstInEachFolder().stream()
                .flatMap(file -> foldersOf(file).stream())
                .filter(folder -> folder.contains("="))
                .forEach(folder -> values.computeIfAbsent(
                                folder.substring(0, folder.indexOf('=')), name -> new HashSet<>())
                        .addAll(PartitionColumn.valueIn(folder).stream().toList()));
        return values.entrySet().stream()
                .map(column -> new PartitionColumn(column.getKey(), PartitionType.of(column.getValue())))
                .toList();
    }

    /** The first file of each folder that has any. It compares text, because finding a path's parent is slow. */
    public Collection<FileStatus> firstInEachFolder() {
        Map<String, FileStatus> byFolder = new LinkedHashMap<>();
        for (FileStatus file : files) {
            String path = file.getPath().toUri().getRawPath();
            byFolder.putIfAbsent(path.substring(0, path.lastIndexOf('/')), file);
        }
        return byFolder.values();
    }

    /** The folders between the root and the file, outermost first. */
    public List<String> foldersOf(FileStatus file) {
        List<String> folders = new ArrayList<>();
        for (Path folder = file.getPath().getParent(); folder.depth() > root.depth(); folder = folder.getParent()) {
            folders.add(0, folder.getName());
        }
        return folders;
    }

    /** Rejects a file that lies beside the partition folders, because Spark would silently skip it. */
    private void requireOneLayout() {
        List<String> layout = partitionColumns().stream()
                .map(column -> column.escapedName() + "=...")
                .toList();
        for (FileStatus file : firstInEachFolder()) {
            List<String> folders = foldersOf(file).stream()
                    .map(folder -> folder.replaceFirst("=.*", "=..."))
                    .toList();
            if (!layout.isEmpty() && !folders.equals(layout)) {
                throw new EvenJoinException(
                        ErrorCode.MISSING_INPUT,
                        file.getPath() + " is not in a partition like the others, " + String.join("/", layout) + ".",
                        "Move it into one, or out of the table's folder.");
            }
        }
    }

    static boolean isLocal(Path path) {
        return path.toUri().getScheme().equals("file");
    }

    public static boolean isVisible(String name) {
        return !name.startsWith(".") && !name.endsWith("._COPYING_") && (!name.startsWith("_") || name.contains("="));
    }

    private static String remedyFor(String location, FileSystem fileSystem, Path missing) throws IOException {
        if (location.contains("*")) {
            return "Give the table's folder; patterns are not expanded.";
        }
        File local = new File(location);
        return !isLocal(missing) && local.exists()
                ? "A bare path is in the cluster's HDFS. Copy the local one there with `hdfs dfs -put` or `evenjoin cluster put`,"
                        + " or under a local master name it file:" + local.getAbsolutePath() + "."
                : nearbyPath(fileSystem, missing);
    }

    private static String nearbyPath(FileSystem fileSystem, Path missing) throws IOException {
        Path parent = missing.getParent();
        if (!fileSystem.exists(parent)) {
            return nearbyPath(fileSystem, parent);
        }
        List<String> siblings = Arrays.stream(fileSystem.listStatus(parent))
                .map(sibling -> sibling.getPath().getName())
                .toList();
        return Suggestions.nearest(missing.getName(), siblings)
                .map(name -> "Did you mean '" + name + "' for '" + missing.getName() + "'?")
                .orElse("Give a file or a folder of them; " + parent + " has no '" + missing.getName() + "'.");
    }
}
