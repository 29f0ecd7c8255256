package io.evenjoin.storage.tableformat;

import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.store.DurableFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * Where a table keeps its data files.
 *
 * @param locations gives a job's folder, from its id
 * @param objects is used unless that is on a local disk or HDFS
 */
public record DataFolder(UnaryOperator<String> locations, Configuration hadoop, ObjectStore objects) {
    /** Each prefix takes 3,500 writes a second on S3, and costs a listing when the job ends. */
    private static final int HASHED_FOLDERS = 64;

    public JobFiles begin(String jobId) {
        String folder = locations.apply(jobId);
        try {
            Optional<DurableFolder> durable = parentOf(folder);
            return durable.isPresent()
                    ? FileSystemFiles.begin(durable.get().store(), folder, jobId, hadoop)
                    : ObjectStoreFiles.begin(objects, objectFolders(jobId));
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

    /** Asks for the job's marker: a role that may not list is refused any question about an object that is not there. */
    boolean isReachable(String jobId) {
        try {
            objects.exists(locations.apply(jobId) + "/" + JobFiles.MARKER);
            return true;
        } catch (IOException | RuntimeException unreachable) {
            return false;
        }
    }

    /** A table that puts a hash of each name before it, to spread its requests, gets many folders for one job. */
    private List<String> objectFolders(String jobId) {
        List<String> folders = IntStream.range(0, HASHED_FOLDERS)
                .mapToObj(number -> locations.apply(number == 0 ? jobId : jobId + "." + number))
                .toList();
        return folders.stream().map(DataFolder::above).distinct().count() > 1 ? folders : List.of(folders.get(0));
    }

    private static String above(String folder) {
        return folder.substring(0, folder.lastIndexOf('/'));
    }

    private Optional<DurableFolder> parentOf(String folder) throws IOException {
        return DurableFolder.at(new Path(above(folder)), hadoop);
    }
}
