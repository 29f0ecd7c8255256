package io.evenjoin.cluster.store;

import static io.evenjoin.cluster.layout.DaemonKind.NAME_NODE;
import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.evenjoin.cluster.daemon.CoordinatorDaemons;
import io.evenjoin.cluster.daemon.DaemonJvm;
import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;

/**
 * A coordinator's durable metadata: the name node's checkpoints, HDFS's edit journal and ZooKeeper's data.
 * It is formatted on request, once in a cluster's life, and never at a start: an empty disk may be
 * a lost one, and a name node that starts empty tells the data nodes to delete every HDFS block.
 */
public record MetadataStore(NodeFolder folder) {
    /** A coordinator notes here how many there are, also while it still waits for a store. */
    private static final String COUNT_FILE = "coordinators";

    public boolean exists() throws IOException {
        if (!StoreFiles.exists(folder.store())) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder.store())) {
            return entries.anyMatch(entry -> !entry.endsWith(COUNT_FILE));
        }
    }

    public void create() throws IOException, InterruptedException {
        if (exists()) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    folder.root() + " already holds a store.",
                    "Start its node with `evenjoin node`, or choose an empty --dir.");
        }
        NodeFolder staged = new NodeFolder(folder.scratch().resolve("new"));
        FileUtils.deleteDirectory(staged.root().toFile());
        formatNameNode(staged);
        // An empty journal consists of the VERSION file alone. So the other coordinators need not
        // be running yet: they catch up later, like any coordinator with an empty disk.
        String identity = Files.readString(StoreDirectory.NAMES.in(staged).resolve(StoreDirectory.IDENTITY_FILE));
        AtomicFiles.write(
                StoreDirectory.JOURNAL.in(staged).resolve(StoreDirectory.IDENTITY_FILE),
                identity.replace("storageType=NAME_NODE", "storageType=JOURNAL_NODE"));
        Files.deleteIfExists(folder.store().resolve(COUNT_FILE));
        AtomicFiles.publish(staged.store(), folder.store());
        FileUtils.deleteDirectory(staged.root().toFile());
    }

    /** Fails if a name node that started from this store would have lost committed changes. */
    public void checkUsableBy(Cluster cluster) throws IOException {
        if (!cluster.hasStandbys()
                && !StoreFiles.exists(StoreDirectory.NAMES.in(folder).resolve(StoreDirectory.IDENTITY_FILE))) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    folder.root() + " holds no store, and a coordinator never starts empty in place of one.",
                    "Restore its disk. Only if the cluster is new, run `evenjoin node init --dir " + folder.root()
                            + "` first.");
        }
        // A single name node keeps its own edit log, three share the journal, and neither setup
        // reads the other's log.
        Path countFile = folder.store().resolve(COUNT_FILE);
        String count = Integer.toString(cluster.coordinators().size());
        if (StoreFiles.exists(countFile) && !Files.readString(countFile).equals(count)) {
            throw new EvenJoinException(
                    BAD_OPTION,
                    "The store in " + folder.root() + " belongs to a cluster of " + Files.readString(countFile)
                            + " coordinators, not " + count + ".",
                    "Keep the number. To change it, start a new cluster and copy the files over.");
        }
        AtomicFiles.write(countFile, count);
    }

    /**
     * Moves partly written checkpoints away. HDFS does not fsync a checkpoint, and will not start
     * while the newest is torn. The previous checkpoint and the edits since hold the same state.
     */
    public void setAsideTornCheckpoints(Consumer<String> log) throws IOException {
        for (String file : StoreDirectory.NAMES.list(folder).files()) {
            Path checkpoint = StoreDirectory.NAMES.in(folder).resolve(file);
            if (file.matches("fsimage_\\d+") && !matchesItsDigest(checkpoint)) {
                log.accept("Setting aside " + checkpoint + ", which is torn.");
                Files.move(checkpoint, folder.store().resolve("torn-" + file), REPLACE_EXISTING);
            }
        }
    }

    private static boolean matchesItsDigest(Path checkpoint) throws IOException {
        Path digest = checkpoint.resolveSibling(checkpoint.getFileName() + ".md5");
        try (InputStream bytes = Files.newInputStream(checkpoint)) {
            return StoreFiles.exists(digest)
                    && Files.readString(digest, ISO_8859_1).startsWith(DigestUtils.md5Hex(bytes));
        }
    }

    private static void formatNameNode(NodeFolder staged) throws IOException, InterruptedException {
        Files.createDirectories(staged.root());
        String nameFolder = "-Ddfs.namenode.name.dir=" + staged.store(NAME_NODE).toUri();
        Process format = new DaemonJvm(staged, "format")
                .withHdfs()
                .start(CoordinatorDaemons.NAME_NODE_CLASS, nameFolder, "-format", "-nonInteractive");
        if (format.waitFor() != 0) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED, "The store could not be created.", "See the logs in " + staged.logs() + ".");
        }
    }
}
