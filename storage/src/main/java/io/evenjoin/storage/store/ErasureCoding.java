package io.evenjoin.storage.store;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** What a write does in an erasure-coded folder of HDFS. A coded file cannot be forced to disk, so ours are replicated. */
public final class ErasureCoding {
    /**
     * The Hadoop setting that lets a result's files follow their folder's policy. Under RS-3-2 they then take 1.7 times
     * their size, and not 3. It is off because a loss of power soon after the commit may then lose them. Turn it on if the
     * data nodes have {@code dfs.datanode.synconclose}. See journal/faults-of-stores.md.
     */
    public static final String SETTING = "evenjoin.commit.erasureCoding";

    private ErasureCoding() {}

    /** The warning for a folder of HDFS whose new files do not follow its policy. The folder must exist. */
    public static Optional<String> warningFor(Path folder, Configuration hadoop) {
        try {
            return !isFollowed(hadoop) && folder.getFileSystem(hadoop) instanceof DistributedFileSystem hdfs
                    ? Optional.ofNullable(hdfs.getErasureCodingPolicy(folder)).map(policy -> warning(folder, policy))
                    : Optional.empty();
        } catch (IOException notKnown) {
            // A warning is no reason to fail a job.
            return Optional.empty();
        }
    }

    static boolean isFollowed(Configuration hadoop) {
        return hadoop.getBoolean(SETTING, false);
    }

    /** How many of a coded block's parts must be lost, of those that are there, before it cannot be read. */
    static long copiesOf(LocatedBlock block, long parts, ErasureCodingPolicy policy) {
        long cells = (block.getBlockSize() + policy.getCellSize() - 1) / policy.getCellSize();
        return Math.max(0, parts - Math.min(cells, policy.getNumDataUnits()) + 1);
    }

    private static String warning(Path folder, ErasureCodingPolicy policy) {
        return "%s has the erasure coding %s, but the result is replicated, since a coded file cannot be forced to disk. To code it, set spark.hadoop.%s=true."
                .formatted(folder, policy.getName(), SETTING);
    }
}
