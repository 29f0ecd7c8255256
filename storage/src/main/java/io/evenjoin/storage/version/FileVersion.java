package io.evenjoin.storage.version;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.util.functional.RemoteIterators;

/**
 * Identifies one content of a file without reading it. Length and modification time are not enough, because
 * {@code cp -p}, {@code rsync} and a rename all keep them. The change time of a local file also moves on a
 * {@code chmod}, a {@code touch} or a new hard link. Those cannot be told from a rewrite in place, so they count as
 * changes, but ones after which a write starts over: see {@link #mayBeOnlyTouched}.
 *
 * @param identity a local file's inode and change time, an HDFS file's id and last block, or an object's etag; else empty
 * @param mounts for a local file, the boot and mount namespace in which the version was taken: a worker may have its
 *     own copy at the same path
 */
public record FileVersion(long lengthBytes, long modifiedMillis, String identity, String mounts)
        implements Serializable {
    /** The version of a file that does not exist. {@link #require} fails on it, even against itself. */
    public static final FileVersion MISSING = new FileVersion(-1, 0, "", "");

    /** The cause of a change that has left the same file, of the same length. */
    private static final class Touched extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** Opening a file gives its first ten blocks, of 128 MiB by default. Each further ten would take a request. */
    private static final long MAX_BYTES_LOCATED_AT_ONCE = 10 * (128L << 20);

    /** How often a write starts over because its input may have been only touched. */
    public static final int MAX_RESTARTS = 3;

    /** Whether the failure is a change of an input file that a {@code chmod} or a {@code touch} could have made. */
    public static boolean mayBeOnlyTouched(Throwable failure) {
        return ExceptionUtils.indexOfThrowable(failure, Touched.class) >= 0;
    }

    public static FileVersion of(Path file, Configuration hadoop) throws IOException {
        try {
            return LocalVersions.isLocal(file) ? LocalVersions.of(file) : of(status(file, file.getFileSystem(hadoop)));
        } catch (FileNotFoundException | NoSuchFileException gone) {
            return MISSING;
        }
    }

    /** The version of a file that a plain listing has found. It costs no request, and compares only with its like. */
    public static FileVersion ofListed(FileStatus file) throws IOException {
        try {
            return LocalVersions.isLocal(file.getPath()) ? LocalVersions.of(file.getPath()) : of(file);
        } catch (NoSuchFileException gone) {
            return MISSING;
        }
    }

    /** Lists a folder. On HDFS it asks for the files' blocks too, so that {@link #ofListed} gives their whole versions. */
    public static List<FileStatus> list(Path folder, FileSystem files) throws IOException {
        return files instanceof DistributedFileSystem
                ? List.copyOf(RemoteIterators.toList(files.listLocatedStatus(folder)))
                : List.of(files.listStatus(folder));
    }

    private static FileStatus status(Path file, FileSystem files) throws IOException {
        List<FileStatus> listed = files instanceof DistributedFileSystem ? list(file, files) : List.of();
        return listed.size() == 1 ? listed.get(0) : files.getFileStatus(file);
    }

    /** An object store's times are cut to seconds, because only its listings give milliseconds. */
    static FileVersion of(FileStatus file) {
        if (file instanceof EtagSource object && object.getEtag() != null) {
            return new FileVersion(file.getLen(), wholeSeconds(file.getModificationTime()), object.getEtag(), "");
        }
        String id = file instanceof HdfsFileStatus inode ? inode.getFileId() + lastBlock(file) : "";
        return new FileVersion(file.getLen(), file.getModificationTime(), id, "");
    }

    /** HDFS changes a file only at its end, and each such change gives it another last block or generation stamp. */
    private static String lastBlock(FileStatus file) {
        LocatedBlocks blocks = file instanceof HdfsLocatedFileStatus located ? located.getLocatedBlocks() : null;
        return blocks == null || blocks.getLastLocatedBlock() == null ? "" : describe(blocks.getLastLocatedBlock());
    }

    private static String describe(LocatedBlock block) {
        return " " + block.getBlock().getLocalBlock();
    }

    public static EvenJoinException changed(Path file, Throwable cause) {
        return new EvenJoinException(
                ErrorCode.INPUT_CHANGED,
                file + " changed or went away after it was listed.",
                "Run the job again once nothing writes to its input. In Spark SQL, refresh the table first.",
                cause);
    }

    /**
     * Whether a stream that was just opened on HDFS reads this version, as its last block shows without a further request.
     * If not, {@link #requireOf} must decide.
     */
    public boolean isReadBy(FSDataInputStream stream) throws IOException {
        if (lengthBytes > MAX_BYTES_LOCATED_AT_ONCE
                || !(stream instanceof HdfsDataInputStream hdfs)
                || hdfs.getVisibleLength() != lengthBytes) {
            return false;
        }
        List<LocatedBlock> blocks = hdfs.getAllBlocks();
        return !blocks.isEmpty() && identity.endsWith(describe(blocks.get(blocks.size() - 1)));
    }

    public boolean isMissing() {
        return equals(MISSING);
    }

    /** Throws unless the file has this version now. */
    public void requireOf(Path file, Configuration hadoop) {
        try {
            require(file, of(file, hadoop));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public void require(Path file, FileVersion now) {
        if (now.isMissing() && !isMissing() && !mounts.isEmpty() && !mounts.equals(LocalVersions.MOUNTS)) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    file + " was listed on the driver, but a worker has no such file.",
                    "Keep the table where every worker can read it, such as on HDFS.");
        }
        if (now.isMissing() || (mounts.equals(now.mounts) ? !equals(now) : lengthBytes != now.lengthBytes)) {
            throw changed(file, isSameFileAs(now) ? new Touched() : null);
        }
    }

    /** Whether the two versions differ at most in their times. */
    public boolean isSameFileAs(FileVersion other) {
        return !isMissing() && lengthBytes == other.lengthBytes && inode().equals(other.inode());
    }

    private String inode() {
        return mounts.isEmpty() ? identity : identity.substring(0, identity.indexOf(' '));
    }

    private static long wholeSeconds(long millis) {
        return millis - millis % 1000;
    }
}
