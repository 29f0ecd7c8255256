package io.evenjoin.storage.store;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.slf4j.LoggerFactory;

/**
 * The {@link Store} for HDFS. A flat commit makes a dozen calls to the name node, and two more per thousand files. A
 * partitioned commit makes one for each file.
 */
final class HdfsStore implements Store {
    private final DistributedFileSystem hdfs;
    private final Path root;
    private final Configuration hadoop;
    private final ReplicaCheck replicas;
    private final long openFiles;
    private final Duration patience;
    private final AtomicBoolean hasPublished = new AtomicBoolean();

    private HdfsStore(DistributedFileSystem hdfs, Path root, Configuration hadoop) {
        this.openFiles = hadoop.getLong(OPEN_FILES, 0);
        this.patience = Store.patienceIn(hadoop);
        this.hdfs = hdfs;
        this.root = root;
        this.hadoop = hadoop;
        this.replicas = new ReplicaCheck(hdfs, hadoop);
    }

    static Store at(URI root, Configuration hadoop) throws IOException {
        Path path = new Path(root);
        if (!(path.getFileSystem(hadoop) instanceof DistributedFileSystem hdfs)) {
            throw new EvenJoinException(
                    ErrorCode.NO_ATOMIC_RENAME,
                    "Cannot commit in " + path + ": its file system is not HDFS's own client.",
                    "Name the folder by its name node, or write to an Iceberg table with --out-table.");
        }
        return new HdfsStore(hdfs, path, hadoop);
    }

    @Override
    public URI root() {
        return root.toUri();
    }

    @Override
    public Duration patience() {
        return patience;
    }

    @Override
    public void makeRoot() throws IOException {
        hdfs.mkdirs(root);
    }

    @Override
    public List<String> names() throws IOException {
        return list("").orElse(List.of()).stream().map(Entry::name).toList();
    }

    @Override
    public long freeBytes(long wantedBytes) throws IOException {
        return new FreeSpace(hdfs, replicas.required()).bytes(wantedBytes);
    }

    @Override
    public boolean exists(String path) throws IOException {
        return hdfs.exists(resolve(path));
    }

    @Override
    public Optional<List<Entry>> list(String folder) throws IOException {
        Path path = resolve(folder);
        try {
            FileStatus[] children = hdfs.listStatus(path);
            boolean isFile = children.length == 1 && children[0].getPath().depth() == path.depth();
            return isFile
                    ? Optional.empty()
                    : Optional.of(Arrays.stream(children).map(HdfsStore::entry).toList());
        } catch (FileNotFoundException e) {
            return Optional.empty();
        }
    }

    @Override
    public Optional<byte[]> read(String file) throws IOException {
        try (InputStream in = UnclosedFiles.open(hdfs, resolve(file))) {
            return Optional.of(in.readAllBytes());
        } catch (FileNotFoundException e) {
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(String file, long offset, int length) throws IOException {
        try (FSDataInputStream in = hdfs.open(resolve(file))) {
            byte[] bytes = new byte[length];
            in.readFully(offset, bytes);
            return bytes;
        }
    }

    @Override
    public void makeFolder(String folder) throws IOException {
        hdfs.mkdir(resolve(folder), null);
    }

    @Override
    public OutputStream create(String file) throws IOException {
        return ForcedBlockStream.create(hdfs, resolve(file), replicas.required(), openFiles);
    }

    @Override
    public OutputStream createData(String file) throws IOException {
        Path path = resolve(file);
        return ErasureCoding.isFollowed(hadoop) && hdfs.getErasureCodingPolicy(path.getParent()) != null
                ? hdfs.createFile(path)
                        .overwrite(false)
                        .blockSize(ForcedBlockStream.blockBytes(hdfs, path, openFiles))
                        .build()
                : create(file);
    }

    /**
     * Uses the rename with options: the plain one would move the source into an existing target, and report success.
     */
    @Override
    public boolean rename(String from, String to) throws IOException {
        try {
            hdfs.rename(resolve(from), resolve(to), Options.Rename.NONE);
            if (!to.startsWith(".")) {
                hasPublished.set(true);
            }
            return true;
        } catch (FileNotFoundException | FileAlreadyExistsException e) {
            return false;
        }
    }

    /** One rename shuts out all tasks, because the name node resolves a path and creates the file under one lock. */
    @Override
    public void gather(String from, Set<String> names, String to) throws IOException {
        hdfs.rename(resolve(from), resolve(to), Options.Rename.NONE);
        Concurrently.change(
                Stream.of(hdfs.listStatus(resolve(to)))
                        .map(FileStatus::getPath)
                        .filter(file -> !names.contains(file.getName()))
                        .toList(),
                file -> hdfs.delete(file, true));
    }

    @Override
    public List<Entry> listDurable(String folder) throws IOException {
        int prefixChars = new Path(resolve(folder), "_").toUri().getPath().length() - 1;
        return replicas.ensure(resolve(folder)).stream()
                .map(file -> new Entry(file.getPath().toUri().getPath().substring(prefixChars), false, file.getLen()))
                .toList();
    }

    /** The name node forces its edit log before it replies, and closing a file forces its blocks. */
    @Override
    public void force(String path) {
        if (hasPublished.getAndSet(false)) {
            CommitWitness.leaveIn(hdfs);
        }
    }

    @Override
    public void delete(String path) throws IOException {
        hdfs.delete(resolve(path), true);
    }

    @Override
    public void deleteIfEmpty(String folder) throws IOException {
        try {
            hdfs.delete(resolve(folder), false);
        } catch (PathIsNotEmptyDirectoryException notEmpty) {
            // A folder that is not empty stays.
        }
    }

    @Override
    public void requireDeletable(String folder) throws IOException {
        DeletePermission.require(hdfs, resolve(folder));
    }

    @Override
    public Closeable lease(String file) throws IOException {
        ErasureCoding.warningFor(root, hadoop).ifPresent(LoggerFactory.getLogger(HdfsStore.class)::warn);
        return HdfsLease.take(hdfs, resolve(file));
    }

    @Override
    public boolean deleteIfExpired(String lease) throws IOException {
        return HdfsLease.deleteIfExpired(hdfs, resolve(lease));
    }

    private Path resolve(String path) {
        return path.isEmpty() ? root : new Path(root, path);
    }

    private static Entry entry(FileStatus status) {
        return new Entry(status.getPath().getName(), status.isDirectory(), status.getLen());
    }
}
