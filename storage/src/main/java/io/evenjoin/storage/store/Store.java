package io.evenjoin.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;

/**
 * The file system operations that a commit needs. A store is rooted at the parent of the output folder, and paths are
 * relative to that root.
 */
public interface Store {
    /** A Hadoop setting: how many files the whole cluster will have open at once, if that is unusually many. */
    String OPEN_FILES = "evenjoin.open-files";

    /** How long to wait for another job. It is longer than an HDFS lease outlives its holder. */
    Duration LEASE_TIMEOUT = Duration.ofSeconds(75);

    /** A Hadoop setting for tests: a time in place of {@link #LEASE_TIMEOUT}. */
    String PATIENCE = "evenjoin.patience";

    record Entry(String name, boolean folder, long bytes) {
        public Entry in(String parent) {
            return new Entry(parent + "/" + name, folder, bytes);
        }
    }

    /** Opens a store. The Hadoop configuration is slow to load, so a local disk requests it only to create something. */
    static Store at(URI root, Supplier<Configuration> hadoop) throws IOException {
        return isLocal(root) ? new LocalStore(Path.of(root.getPath()), hadoop) : HdfsStore.at(root, hadoop.get());
    }

    static boolean isLocal(URI root) {
        return root.getScheme().equals(Location.LOCAL);
    }

    static Duration patienceIn(Configuration hadoop) {
        return Duration.ofMillis(hadoop.getTimeDuration(PATIENCE, LEASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    URI root();

    /** How long to wait for another job. */
    Duration patience();

    /** Makes the root and its ancestors, durably. */
    void makeRoot() throws IOException;

    /** The names in the root; none if it does not exist. */
    List<String> names() throws IOException;

    /**
     * How many more bytes of files fit, allowing for replication. The root need not exist.
     *
     * @param wantedBytes a result below this has been confirmed, which may take 30 s; any other result may be too low
     */
    long freeBytes(long wantedBytes) throws IOException;

    boolean exists(String path) throws IOException;

    /**
     * Whether a file or folder in the root, if it exists, is from a user who could as well rename the output: this one, the
     * root's owner, or anyone if others may write in the root and it lacks the sticky bit. In a folder such as /tmp,
     * anything else may have been planted to mislead a job, and must not be acted on.
     */
    default boolean isTrusted(String name) throws IOException {
        return true;
    }

    /** Lists a folder. Empty if it does not exist. */
    Optional<List<Entry>> list(String folder) throws IOException;

    Optional<byte[]> read(String file) throws IOException;

    /** Reads exactly these bytes of a file, or fails. */
    byte[] read(String file, long offset, int length) throws IOException;

    void makeFolder(String folder) throws IOException;

    /** Creates a file but never its folder, so that a zombie task cannot recreate its job's staging directory. */
    OutputStream create(String file) throws IOException;

    /** The same for a file of a result's rows, which may follow its folder's {@link ErasureCoding}. */
    default OutputStream createData(String file) throws IOException {
        return create(file);
    }

    /** Renames atomically, and replaces no data. Returns false if the source is missing or the target exists. */
    boolean rename(String from, String to) throws IOException;

    /** Moves just the named files to a new folder, in which no task can create files. */
    void gather(String from, Set<String> names, String to) throws IOException;

    /**
     * Waits until a folder's closed files would survive a power loss, and lists them recursively, with relative paths.
     */
    List<Entry> listDurable(String folder) throws IOException;

    /** Makes a folder's entries, or a closed file's bytes, survive a power loss. The root is "". */
    void force(String path) throws IOException;

    /** Throws unless this user may delete the whole tree, if it exists, and no {@link EncryptionZone} would go with it. */
    void requireDeletable(String folder) throws IOException;

    /** Deletes a whole tree, if it exists. */
    void delete(String path) throws IOException;

    /** Deletes a folder atomically if it is empty, and otherwise does nothing. */
    void deleteIfEmpty(String folder) throws IOException;

    /** Takes a lease: a file that shows this job to be alive, until it is closed or the process dies. */
    Closeable lease(String file) throws IOException;

    /** Deletes a lease unless a live job holds it. Returns whether the lease is gone. */
    boolean deleteIfExpired(String lease) throws IOException;
}
