package io.evenjoin.storage.store;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Copies a file or a folder between file systems. The target appears complete or not at all, because a reader could not
 * tell half a table from a whole one.
 */
public final class AtomicCopy {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

    private record FileCopy(Path source, Path target) {}

    private final Path source;
    private final Path target;
    private final FileSystem from;
    private final FileSystem to;

    public AtomicCopy(Configuration configuration, String source, String target) throws IOException {
        this.from = withoutChecksumFiles(new Path(source).getFileSystem(configuration));
        this.to = withoutChecksumFiles(new Path(target).getFileSystem(configuration));
        this.source = from.makeQualified(new Path(source));
        this.target = to.makeQualified(new Path(target));
    }

    /** Returns the number of bytes copied. */
    public long run() throws IOException {
        if (!from.exists(source)) {
            throw new EvenJoinException(ErrorCode.MISSING_INPUT, source + " does not exist.", "Check the path.");
        }
        if (to.exists(target)) {
            throw new EvenJoinException(ErrorCode.OUTPUT_EXISTS, target + " already exists.", "Choose another path.");
        }
        Path staged = new Path(target.getParent(), "_copying-" + UUID.randomUUID());
        try {
            List<FileCopy> files = new ArrayList<>();
            mirrorFolders(from.getFileStatus(source), staged, files);
            long bytes = files.parallelStream().mapToLong(this::copy).sum();
            publish(staged);
            return bytes;
        } finally {
            to.delete(staged, true);
        }
    }

    private void mirrorFolders(FileStatus original, Path copy, List<FileCopy> files) throws IOException {
        if (original.isFile()) {
            files.add(new FileCopy(original.getPath(), copy));
            return;
        }
        to.mkdirs(copy);
        for (FileStatus child : from.listStatus(original.getPath())) {
            mirrorFolders(
                    child, new Path(copy, new Path(null, null, child.getPath().getName())), files);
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

    private long copyOnce(FileCopy file) throws IOException {
        try (InputStream in = from.open(file.source(), BUFFER_BYTES);
                OutputStream out = to.create(file.target(), true, BUFFER_BYTES)) {
            return in.transferTo(out);
        }
    }

    private void publish(Path staged) throws IOException {
        if (to instanceof DistributedFileSystem hdfs) {
            // The plain rename would move it into a folder that has appeared meanwhile.
            hdfs.rename(staged, target, Rename.NONE);
        } else {
            Files.move(
                    Paths.get(staged.toUri().getPath()),
                    Paths.get(target.toUri().getPath()));
        }
    }

    private static FileSystem withoutChecksumFiles(FileSystem files) {
        return files instanceof LocalFileSystem local ? local.getRaw() : files;
    }
}
