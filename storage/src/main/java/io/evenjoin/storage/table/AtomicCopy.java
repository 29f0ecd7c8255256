package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.FolderOutput;
import io.evenjoin.storage.commit.FoldersAbove;
import io.evenjoin.storage.commit.MissingFileSearch;
import io.evenjoin.storage.commit.MissingFiles;
import io.evenjoin.storage.commit.RunningJobs;
import io.evenjoin.storage.commit.WholeListing;
import io.evenjoin.storage.store.CommitWitness;
import io.evenjoin.storage.store.Location;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.ReplicaCheck;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.store.UnclosedFiles;
import io.evenjoin.storage.version.FileVersion;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Copies a file or a folder between file systems. The target appears complete or not at all, because a reader could not
 * tell half a table from a whole one.
 */
public final class AtomicCopy {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private static final Pattern STAGED = Pattern.compile("_copying-[0-9a-f-]{36}");
    private static final String LEASE = ".lease";

    private record FileCopy(Path source, FileVersion version, Path target) {}

    /**
     * @param name relative to the source, and empty for the source itself
     * @param version as it was listed, and empty for a folder
     */
    private record Entry(String name, Optional<FileVersion> version) {
        boolean isFolder() {
            return version.isEmpty();
        }

        boolean isVisibleFile() {
            return !isFolder() && Stream.of(name.split("/", -1)).allMatch(TableFiles::isVisible);
        }

        int depth() {
            return name.isEmpty() ? 0 : name.split("/", -1).length;
        }
    }

    /** Lists the source so that it has all the files of each of our commits, or none. */
    private final class WholeSource implements WholeListing.Reader {
        private final List<Entry> entries = new ArrayList<>();

        List<Entry> entries() throws IOException {
            if (isRescue()) {
                list(source, "", name -> true, entries);
                return entries;
            }
            new MissingFileSearch(configuration).inTreesOf(Set.of(source));
            refresh();
            Optional<WholeListing.Part> part = WholeListing.settle(configuration, listing(), this);
            if (part.isPresent()) {
                throw part.get().error();
            }
            return entries;
        }

        /** In safe mode no commit runs, and none can be mended. The copy of more than a partition takes their records along. */
        private boolean isRescue() throws IOException {
            return from instanceof DistributedFileSystem hdfs
                    && !source.getName().contains("=")
                    && hdfs.isInSafeMode();
        }

        @Override
        public WholeListing.Listing listing() {
            return new WholeListing.Listing(
                    Set.of(source),
                    entries.stream()
                            .filter(Entry::isVisibleFile)
                            .map(file -> Location.child(source, file.name()))
                            .collect(Collectors.toSet()));
        }

        @Override
        public void refresh() throws IOException {
            entries.clear();
            list(source, "", name -> !isUnfinished(name), entries);
        }

        @Override
        public void restore() throws IOException {
            if (MissingFiles.restoreIfAny(configuration, source)) {
                refresh();
            }
        }
    }

    private final Configuration configuration;
    private final Path source;
    private final Path target;
    private final FileSystem from;
    private final FileSystem to;

    public AtomicCopy(Configuration configuration, String source, String target) throws IOException {
        this.configuration = configuration;
        this.from = withoutChecksumFiles(new Path(source).getFileSystem(configuration));
        this.to = withoutChecksumFiles(new Path(target).getFileSystem(configuration));
        this.source = from.makeQualified(new Path(source));
        this.target = to.makeQualified(new Path(target));
    }

    /** Returns the number of bytes copied. */
    public long run() throws IOException {
        long bytes = runUnwitnessed();
        CommitWitness.leaveIn(to);
        return bytes;
    }

    /** Likewise, for one of many parts that the caller publishes together. It must then leave the {@link CommitWitness}. */
    public long runUnwitnessed() throws IOException {
        if (!exists(from, source)) {
            throw new EvenJoinException(ErrorCode.MISSING_INPUT, source + " does not exist.", "Check the path.");
        }
        if (exists(to, target)) {
            throw new EvenJoinException(ErrorCode.OUTPUT_EXISTS, target + " already exists.", "Choose another path.");
        }
        Store parent = Store.at(target.getParent().toUri(), to::getConf);
        parent.makeRoot();
        removeAbandoned(parent);
        String name = "_copying-" + UUID.randomUUID();
        try (Closeable lease = parent.lease(name + LEASE)) {
            List<Entry> entries = new WholeSource().entries();
            Path staged = nest(new Path(target.getParent(), name), entries);
            for (Entry folder : entries.stream().filter(Entry::isFolder).toList()) {
                makeFolder(Location.child(staged, folder.name()));
            }
            List<FileCopy> files = entries.stream()
                    .flatMap(entry -> entry.version().stream()
                            .map(version -> new FileCopy(
                                    Location.child(source, entry.name()),
                                    version,
                                    Location.child(staged, entry.name()))))
                    .toList();
            long bytes = files.parallelStream().mapToLong(this::copy).sum();
            files.parallelStream().forEach(this::requireUnchanged);
            publish(staged);
            parent.force("");
            return bytes;
        } finally {
            parent.delete(name);
            parent.delete(name + LEASE);
        }
    }

    private static boolean isUnfinished(String name) {
        return MissingFileSearch.isOfAJob(name) || STAGED.matcher(name).lookingAt();
    }

    /** A path may be missing only because an overwrite has set it aside, or a folder above it. */
    private boolean exists(FileSystem files, Path path) throws IOException {
        if (!files.exists(path)) {
            FoldersAbove.restore(configuration, path);
            MissingFiles.restoreIfAny(configuration, path);
        }
        return files.exists(path);
    }

    /** Removes what killed copies left. The rename keeps one that was only paused from publishing a part. */
    private static void removeAbandoned(Store parent) throws IOException {
        for (String name : parent.names()) {
            if (STAGED.matcher(name).matches() && parent.isTrusted(name) && parent.deleteIfExpired(name + LEASE)) {
                String trash = "_copying-" + UUID.randomUUID();
                parent.rename(name, trash);
                parent.delete(trash);
            }
        }
    }

    /**
     * Returns where to stage the copy. A glob matches hidden names too, and Spark reads all below a match that is not hidden.
     * So the copy lies under hidden folders that reach deeper than any glob that could match a part of the target.
     */
    private Path nest(Path folder, List<Entry> entries) throws IOException {
        int depth = entries.stream().mapToInt(Entry::depth).max().orElseThrow();
        Path staged = folder;
        for (int level = 0; level < depth + 2; level++) {
            makeFolder(staged);
            staged = new Path(staged, "_");
        }
        return staged;
    }

    private void list(Path original, String relative, Predicate<String> isWanted, List<Entry> entries)
            throws IOException {
        Optional<List<String>> names = from instanceof RawLocalFileSystem ? localNames(original) : names(original);
        if (names.isEmpty()) {
            // Closing it changes its version.
            if (from instanceof DistributedFileSystem hdfs && !hdfs.isFileClosed(original)) {
                UnclosedFiles.open(hdfs, original).close();
            }
            entries.add(new Entry(relative, Optional.of(FileVersion.of(original, configuration))));
            return;
        }
        entries.add(new Entry(relative, Optional.empty()));
        Set<String> wanted = new TreeSet<>(names.get().stream().filter(isWanted).toList());
        wanted.remove(CommitWitness.NAME);
        for (String job : names.get().stream().filter(isWanted.negate()).toList()) {
            if (FolderOutput.supports(configuration, Location.child(original, job))
                    && RunningJobs.isRecord(Store.at(original.toUri(), () -> configuration), job)) {
                wanted.add(job);
            }
            // An overwrite that is between its renames holds the result.
            Optional<String> output = RunningJobs.outputOf(job).filter(name -> !wanted.contains(name));
            if (output.isPresent() && exists(from, Location.child(original, output.get()))) {
                wanted.add(output.get());
            }
        }
        for (String name : wanted) {
            list(Location.child(original, name), relative.isEmpty() ? name : relative + "/" + name, isWanted, entries);
        }
    }

    /** The names in a folder. Empty for a file. */
    private Optional<List<String>> names(Path path) throws IOException {
        return from.getFileStatus(path).isFile()
                ? Optional.empty()
                : Optional.of(Stream.of(from.listStatus(path))
                        .map(child -> child.getPath().getName())
                        .toList());
    }

    /** Hadoop's listing would leave out a link that leads nowhere, and take a named pipe for a file. */
    private static Optional<List<String>> localNames(Path path) throws IOException {
        if (Files.isRegularFile(local(path))) {
            return Optional.empty();
        }
        if (!Files.isDirectory(local(path))) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    local(path) + " is neither a file nor a folder, nor a link to one.",
                    "Restore it, or remove it.");
        }
        try (Stream<java.nio.file.Path> children = Files.list(local(path))) {
            return Optional.of(
                    children.map(child -> child.getFileName().toString()).toList());
        }
    }

    private long copy(FileCopy file) {
        try {
            return copyWithRetries(file);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Retries, because a write fails for a few seconds after a name node's failover or a data node's death. */
    private long copyWithRetries(FileCopy file) throws IOException {
        Polling retries = null;
        while (true) {
            try {
                return copyOnce(file);
            } catch (IOException failure) {
                retries = retries == null ? new Polling(RETRY_TIMEOUT) : retries;
                if (!retries.pause()) {
                    throw failure;
                }
            }
        }
    }

    private void requireUnchanged(FileCopy file) {
        file.version().requireOf(file.source(), configuration);
    }

    private long copyOnce(FileCopy file) throws IOException {
        file.version().require(file.source(), FileVersion.of(file.source(), configuration));
        try (InputStream in = from.open(file.source(), BUFFER_BYTES);
                OutputStream out = create(file.target())) {
            return in.transferTo(out);
        }
    }

    private void makeFolder(Path folder) throws IOException {
        if (to instanceof DistributedFileSystem hdfs) {
            hdfs.mkdir(folder, FsPermission.getDirDefault());
        } else {
            Files.createDirectory(local(folder));
        }
    }

    /** Makes no folder, so that a copy which was taken for dead cannot begin its own again, and publish a part. */
    private OutputStream create(Path file) throws IOException {
        return to instanceof DistributedFileSystem hdfs
                ? hdfs.createFile(file).overwrite(true).bufferSize(BUFFER_BYTES).build()
                : Files.newOutputStream(local(file));
    }

    private void publish(Path staged) throws IOException {
        if (to instanceof DistributedFileSystem hdfs) {
            new ReplicaCheck(hdfs, configuration).awaitSpread(staged);
            // The plain rename would move it into a folder that has appeared meanwhile.
            hdfs.rename(staged, target, Rename.NONE);
        } else {
            forceAll(local(staged));
            Files.move(local(staged), local(target));
        }
    }

    private static void forceAll(java.nio.file.Path tree) throws IOException {
        if (Files.isDirectory(tree)) {
            try (Stream<java.nio.file.Path> children = Files.list(tree)) {
                for (java.nio.file.Path child : children.toList()) {
                    forceAll(child);
                }
            }
        }
        try (FileChannel channel = FileChannel.open(tree)) {
            channel.force(true);
        }
    }

    private static java.nio.file.Path local(Path path) {
        return Paths.get(path.toUri().getPath());
    }

    private static FileSystem withoutChecksumFiles(FileSystem files) {
        return files instanceof LocalFileSystem local ? local.getRaw() : files;
    }
}
