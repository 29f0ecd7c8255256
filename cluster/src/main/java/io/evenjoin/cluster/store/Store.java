package io.evenjoin.cluster.store;

import static io.evenjoin.cluster.layout.DaemonKind.NAME_NODE;
import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.evenjoin.cluster.daemon.CoordinatorDaemons;
import io.evenjoin.cluster.daemon.Jvm;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.SafeFiles;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/**
 * A coordinator's store. It is created on request, once in a cluster's life, and never by a node that starts: an empty
 * disk may be a lost one, and a name node that starts empty tells the data nodes to delete every block.
 */
public record Store(NodeFolder folder) {
    public void create() throws IOException, InterruptedException {
        if (Files.exists(folder.store()) && !PathUtils.isEmptyDirectory(folder.store())) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    folder.root() + " already holds a store.",
                    "Start its node with `evenjoin node`, or choose an empty --dir.");
        }
        NodeFolder staged = new NodeFolder(folder.scratch().resolve("new"));
        FileUtils.deleteDirectory(staged.root().toFile());
        formatNameNode(staged);
        // An empty journal is no more than the name node's identity. So the other coordinators need not be there yet:
        // they start like any whose disk is empty, by catching up.
        String identity = Files.readString(Part.NAMES.in(staged).resolve(Part.IDENTITY_FILE));
        SafeFiles.write(
                Part.JOURNAL.in(staged).resolve(Part.IDENTITY_FILE),
                identity.replace("storageType=NAME_NODE", "storageType=JOURNAL_NODE"));
        SafeFiles.publish(staged.store(), folder.store());
        FileUtils.deleteDirectory(staged.root().toFile());
    }

    /** Refuses to go on where a name node would serve less than was saved. */
    public void checkUsableBy(Cluster cluster) throws IOException {
        if (!cluster.hasStandbys() && !Files.exists(Part.NAMES.in(folder).resolve(Part.IDENTITY_FILE))) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    folder.root() + " holds no store, and a coordinator never starts empty in place of one.",
                    "Restore its disk. Only if the cluster is new, run `evenjoin node init --dir " + folder.root()
                            + "` first.");
        }
        // One coordinator logs its changes by itself and three in the journal, and neither reads the other's log.
        Path record = folder.store().resolve("coordinators");
        String count = Integer.toString(cluster.coordinators().size());
        if (Files.exists(record) && !Files.readString(record).equals(count)) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    "The store in " + folder.root() + " belongs to a cluster of " + Files.readString(record)
                            + " coordinators, not " + count + ".",
                    "Keep the number. To change it, start a new cluster and copy the files over.");
        }
        SafeFiles.write(record, count);
    }

    /**
     * HDFS does not force a checkpoint to disk, and will not start while its newest is torn. The one before and the
     * changes since are still there, and say the same.
     */
    public void setAsideTornCheckpoints(Consumer<String> log) throws IOException {
        for (String file : Part.NAMES.list(folder).files()) {
            Path checkpoint = Part.NAMES.in(folder).resolve(file);
            if (file.matches("fsimage_\\d+") && !matchesItsDigest(checkpoint)) {
                log.accept("Setting aside " + checkpoint + ", which is torn.");
                Files.move(checkpoint, folder.store().resolve("torn-" + file), REPLACE_EXISTING);
            }
        }
    }

    private static boolean matchesItsDigest(Path checkpoint) throws IOException {
        Path digest = checkpoint.resolveSibling(checkpoint.getFileName() + ".md5");
        try (InputStream bytes = Files.newInputStream(checkpoint)) {
            return Files.exists(digest) && Files.readString(digest, ISO_8859_1).startsWith(DigestUtils.md5Hex(bytes));
        }
    }

    private static void formatNameNode(NodeFolder staged) throws IOException, InterruptedException {
        Files.createDirectories(staged.root());
        String nameFolder = "-Ddfs.namenode.name.dir=" + staged.store(NAME_NODE).toUri();
        Process format = new Jvm(staged, "format")
                .withHdfs()
                .start(CoordinatorDaemons.NAME_NODE_CLASS, nameFolder, "-format", "-nonInteractive");
        if (format.waitFor() != 0) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED, "The store could not be created.", "See the logs in " + staged.logs() + ".");
        }
    }
}
