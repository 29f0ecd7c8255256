package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.function.FailableConsumer;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.slf4j.LoggerFactory;

/**
 * Empty folders that lead a reader of a table down to a {@link JobFolder} in one of its partitions. Without them
 * {@link MissingFiles} would have to list the whole tree. They are made before the job sets anything aside, and are
 * deleted once it has nothing to put back.
 *
 * <pre>
 *   t/.y=1.evenjoin-JOB.below
 *   t/y=1/.month=2.evenjoin-JOB.below
 *   t/y=1/month=2/.day=3.evenjoin-v2-JOB.staging
 * </pre>
 */
record AncestorMarkers(JobFolder job) {
    private static final Pattern NAME = Pattern.compile("\\.(.+=.*)\\.evenjoin-[0-9a-f]{16}\\.below", Pattern.DOTALL);

    /** The partition folder beside it that a marker of this name points to. */
    static Optional<String> target(String name) {
        return Optional.of(NAME.matcher(name)).filter(Matcher::matches).map(parts -> parts.group(1));
    }

    void create() throws IOException {
        Store store = job.store();
        forEach(marker -> {
            store.makeFolder(marker);
            store.force(marker.substring(0, marker.lastIndexOf('/')));
        });
    }

    void delete() throws IOException {
        forEach(job.store()::deleteIfEmpty);
    }

    /** A user may have the right to write one partition, and none above it. */
    private void forEach(FailableConsumer<String, IOException> action) throws IOException {
        for (String marker : paths()) {
            try {
                action.accept(marker);
            } catch (FileSystemException | AccessControlException refused) {
                LoggerFactory.getLogger(AncestorMarkers.class)
                        .info(
                                "Could not change {} from {}: {}",
                                marker,
                                job.store().root(),
                                refused.toString());
            }
        }
    }

    private List<String> paths() {
        List<String> paths = new ArrayList<>();
        if (PartitionFolders.isPartition(job.out()) || job.out().equals(InPlaceOutput.NAME)) {
            // A local folder's URI ends with a slash, which would leave it without a name.
            Path folder = new Path(job.store().root().getPath());
            for (String up = "../"; PartitionFolders.isPartition(folder.getName()); up += "../") {
                paths.add(up + "." + folder.getName() + ".evenjoin-" + job.jobId() + ".below");
                folder = folder.getParent();
            }
        }
        return paths;
    }
}
