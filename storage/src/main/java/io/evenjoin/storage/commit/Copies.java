package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** The last check before an HDFS commit: every block still has enough copies. */
final class Copies {
    /** The Hadoop setting that lowers the promise, for an HDFS of one data node. */
    static final String SETTING = "evenjoin.commit.copies";

    private static final int PROMISED = 2;
    /** A data node reports a new block a moment after its writer has finished. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final DistributedFileSystem hdfs;
    private final int required;

    Copies(DistributedFileSystem hdfs, Configuration hadoop) {
        this.hdfs = hdfs;
        this.required = Math.max(1, hadoop.getInt(SETTING, PROMISED));
    }

    static EvenJoinException tooFew(Path file, int copies, int required) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "A block of %s is on %d of the %d data nodes that a commit needs."
                        .formatted(file.getName(), copies, required),
                "Start more data nodes or free their disks. If HDFS has only one, pass --conf spark.hadoop.%s=1."
                        .formatted(SETTING));
    }

    int required() {
        return required;
    }

    /** Lists the folder once all its blocks have enough copies. */
    List<LocatedFileStatus> await(Path folder) throws IOException {
        Patience patience = new Patience(PATIENCE);
        while (true) {
            List<LocatedFileStatus> files = locate(folder);
            Optional<EvenJoinException> shortfall = shortfall(files);
            if (shortfall.isEmpty()) {
                return files;
            }
            if (!patience.pause()) {
                throw shortfall.get();
            }
        }
    }

    private List<LocatedFileStatus> locate(Path folder) throws IOException {
        List<LocatedFileStatus> files = new ArrayList<>();
        for (RemoteIterator<LocatedFileStatus> listing = hdfs.listLocatedStatus(folder); listing.hasNext(); ) {
            files.add(listing.next());
        }
        return files;
    }

    private Optional<EvenJoinException> shortfall(List<LocatedFileStatus> files) throws IOException {
        for (LocatedFileStatus file : files) {
            for (BlockLocation block : file.getBlockLocations()) {
                int copies = block.isCorrupt() ? 0 : block.getNames().length;
                if (copies < required) {
                    return Optional.of(tooFew(file.getPath(), copies, required));
                }
            }
        }
        return Optional.empty();
    }
}
