package io.evenjoin.storage.tableformat;

import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.store.DurableFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * Where a table keeps its data files.
 *
 * @param locations gives a job's folder, from its id
 * @param objects is used unless that is on a local disk or HDFS
 */
public record DataFolder(UnaryOperator<String> locations, Configuration hadoop, ObjectStore objects) {
    public JobFiles begin(String jobId) {
        String folder = locations.apply(jobId);
        try {
            Optional<DurableFolder> durable = parentOf(folder);
            return durable.isPresent()
                    ? FileSystemFiles.begin(durable.get().store(), folder, jobId, hadoop)
                    : ObjectStoreFiles.begin(objects, folder);
        } catch (IOException e) {
            throw StorageFailure.opening(folder, e);
        }
    }

    /** The free space, as {@link io.evenjoin.storage.store.Store#freeBytes} defines it. */
    public long freeBytes(long wantedBytes) {
        try {
            Optional<DurableFolder> durable = parentOf(locations.apply("any"));
            return durable.isPresent() ? durable.get().store().freeBytes(wantedBytes) : Long.MAX_VALUE;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isReachable() {
        try {
            objects.exists(locations.apply("any"));
            return true;
        } catch (IOException | RuntimeException unreachable) {
            return false;
        }
    }

    private Optional<DurableFolder> parentOf(String folder) throws IOException {
        return DurableFolder.at(new Path(folder.substring(0, folder.lastIndexOf('/'))), hadoop);
    }
}
