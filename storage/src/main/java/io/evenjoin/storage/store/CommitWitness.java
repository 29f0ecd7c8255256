package io.evenjoin.storage.store;

import static org.apache.hadoop.hdfs.client.HdfsClientConfigKeys.DFS_NAMENODE_KERBEROS_PRINCIPAL_KEY;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.slf4j.LoggerFactory;

/**
 * Leaves the data nodes a block that is newer than a commit. A commit is a rename, which only the name node records, and only by
 * such a block does the sole name node of our own cluster notice that its disk is from before that.
 */
public final class CommitWitness {
    /** The folder, in the root. It keeps only its newest file. */
    public static final String NAME = ".evenjoin-newest-commit";

    /** HDFS's smallest. A data node reserves a whole block. */
    private static final long BLOCK_BYTES = 1 << 20;

    private CommitWitness() {}

    public static void leaveIn(FileSystem files) {
        if (!(files instanceof DistributedFileSystem hdfs) || !isOursWithOneNameNode(hdfs)) {
            return;
        }
        Path own = new Path("/" + NAME, UUID.randomUUID().toString());
        try {
            try (OutputStream block = hdfs.createFile(own)
                    .recursive()
                    .blockSize(BLOCK_BYTES)
                    .syncBlock()
                    .build()) {
                block.write(0);
            }
            List<Path> byAge = Stream.of(hdfs.listStatus(own.getParent()))
                    .sorted(Comparator.comparingLong(CommitWitness::idOf))
                    .map(FileStatus::getPath)
                    .toList();
            for (Path older : toDelete(byAge, hdfs.makeQualified(own))) {
                hdfs.delete(older, false);
            }
        } catch (IOException failure) {
            // The commit has happened. Usually a newer witness has deleted this one, and so stands for it.
            LoggerFactory.getLogger(CommitWitness.class).info("Could not write {}", own, failure);
        }
    }

    /**
     * A witness stands for all older ones. Only the newest deletes them all, and any other just the one before it, so that
     * many commits at once do not each delete all the others' witnesses.
     */
    static <T> List<T> toDelete(List<T> oldestFirst, T own) {
        int older = Math.max(0, oldestFirst.indexOf(own));
        return oldestFirst.subList(older == oldestFirst.size() - 1 ? 0 : Math.max(0, older - 1), older);
    }

    /** A client knows the realm of its default file system. The name of a service with standbys has no port. */
    private static boolean isOursWithOneNameNode(DistributedFileSystem hdfs) {
        return hdfs.getConf().get(DFS_NAMENODE_KERBEROS_PRINCIPAL_KEY, "").endsWith("@EVENJOIN")
                && hdfs.getUri().equals(DistributedFileSystem.getDefaultUri(hdfs.getConf()))
                && hdfs.getUri().getPort() != -1;
    }

    private static long idOf(FileStatus file) {
        return ((HdfsFileStatus) file).getFileId();
    }
}
