package io.evenjoin.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;

/**
 * All that the commit needs of a file system. A store is rooted at the folder that holds the output folder, and paths
 * are relative to it.
 */
public interface Store {
    record Entry(String name, boolean folder, long bytes) {
        public Entry in(String parent) {
            return new Entry(parent + "/" + name, folder, bytes);
        }
    }

    /** Hadoop's settings are slow to load, and so are asked for only on HDFS. */
    static Store at(URI root, Supplier<Configuration> hadoop) throws IOException {
        return isLocal(root) ? new LocalStore(Path.of(root.getPath())) : HdfsStore.at(root, hadoop.get());
    }

    static boolean isLocal(URI root) {
        return root.getScheme().equals(Location.LOCAL);
    }

    URI root();

    /** Makes the root and its ancestors, durably. */
    void makeRoot() throws IOException;

    /** The names in the root; none if it does not exist. */
    List<String> names() throws IOException;

    /**
     * How many more bytes of files fit, their copies allowed for. The root need not exist.
     *
     * @param wantedBytes an answer below this is certain, and may take half a minute; any other may be too low
     */
    long freeBytes(long wantedBytes) throws IOException;

    boolean exists(String path) throws IOException;

    /** Empty if there is no such folder. */
    Optional<List<Entry>> list(String folder) throws IOException;

    Optional<byte[]> read(String file) throws IOException;

    void makeFolder(String folder) throws IOException;

    /** Never makes a folder, so that a task which outlives its job cannot bring the job's folder back. */
    OutputStream create(String file) throws IOException;

    /** One atomic step that replaces no data. False if the source is missing or the target is taken. */
    boolean rename(String from, String to) throws IOException;

    /** Makes a new folder of the named files alone, where no task can add to them. */
    void gather(String from, Set<String> names, String to) throws IOException;

    /** Lists the closed files in a folder and below it, by paths from there, once all would survive a power loss. */
    List<Entry> listDurable(String folder) throws IOException;

    /** Makes the folder's entries survive a power loss. The root is "". */
    void force(String folder) throws IOException;

    /** Deletes a whole tree, if it exists. */
    void delete(String path) throws IOException;

    /** One atomic step, which leaves a folder that holds anything as it is. */
    void deleteIfEmpty(String folder) throws IOException;

    /** Creates a file that shows this job to be alive, until it is closed or the process dies. */
    Closeable lease(String file) throws IOException;

    /** Deletes a lease that nobody holds. False if it is held. */
    boolean deleteIfExpired(String lease) throws IOException;
}
