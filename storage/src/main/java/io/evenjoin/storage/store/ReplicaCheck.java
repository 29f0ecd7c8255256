package io.evenjoin.storage.store;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * The last check before a commit on HDFS: every HDFS block must still have enough replicas on live data nodes. The name
 * node lists a dead data node for up to ten minutes before it adds replicas, so under-replicated files are written
 * again. If they are too large for that, it waits a while for the node to return or to be replaced.
 *
 * <p>A small cluster may ask for more copies than a write must reach, so that no minority of its machines has them all.
 * A copy on a silent data node counts for that, since the node either returns with it or is one of that minority.
 */
public final class ReplicaCheck {
    /** The Hadoop setting for the required number of replicas. An HDFS of one data node needs 1. */
    public static final String SETTING = "evenjoin.commit.copies";

    /** The Hadoop setting for how many replicas must exist, on live data nodes or not. By default, no more. */
    public static final String SPREAD_SETTING = "evenjoin.commit.spread";

    /** Matches the message of {@link #tooFew}, to recognise it among an executor's exceptions. */
    public static final Pattern TOO_FEW = Pattern.compile("data nodes that a commit needs");

    private static final int DEFAULT_REPLICAS = 2;
    private static final int MISSED_HEARTBEATS = 4;
    /**
     * How long to wait for data nodes to report new HDFS blocks, which they do shortly after the writer has finished.
     */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
    /** The most bytes that are written again. The driver copies this much in about a minute. */
    private static final long MAX_REWRITTEN_BYTES = 4L << 30;
    /**
     * How long to wait for HDFS to add replicas, if there is too much to write again. Running so large a job again
     * takes longer.
     */
    private static final Duration REPLICATION_TIMEOUT = Duration.ofMinutes(2);

    /** HDFS usually adds a copy sooner. If it has chosen a bad data node, it tries again only after a minute or more. */
    private static final Duration COPY_WAIT = Duration.ofSeconds(10);

    private final DistributedFileSystem hdfs;
    private final int required;
    private final int spread;
    private final long deadAfterMillis;
    private final long maxRewrittenBytes;
    private final Duration replicationTimeout;

    /** A file, and the lowest number of live replicas among its HDFS blocks. */
    private record FileReplicas(LocatedFileStatus file, long replicas) {}

    public ReplicaCheck(DistributedFileSystem hdfs, Configuration hadoop) {
        this(hdfs, hadoop, MAX_REWRITTEN_BYTES);
    }

    public ReplicaCheck(DistributedFileSystem hdfs, Configuration hadoop, long maxRewrittenBytes) {
        this(hdfs, hadoop, maxRewrittenBytes, REPLICATION_TIMEOUT);
    }

    public ReplicaCheck(
            DistributedFileSystem hdfs, Configuration hadoop, long maxRewrittenBytes, Duration replicationTimeout) {
        this.replicationTimeout = replicationTimeout;
        this.maxRewrittenBytes = maxRewrittenBytes;
        this.hdfs = hdfs;
        this.required = Math.max(1, hadoop.getInt(SETTING, DEFAULT_REPLICAS));
        this.spread = hadoop.getInt(SPREAD_SETTING, 0);
        this.deadAfterMillis = MISSED_HEARTBEATS
                * hadoop.getTimeDuration("dfs.heartbeat.interval", 3, TimeUnit.SECONDS, TimeUnit.MILLISECONDS);
    }

    static EvenJoinException tooFew(Path file, long replicas, int required) {
        return new EvenJoinException(
                ErrorCode.TOO_FEW_MACHINES,
                "A block of %s is on %d of the %d data nodes that a commit needs."
                        .formatted(file.getName(), replicas, required),
                "Start more data nodes or free their disks. If HDFS has only one, pass --conf spark.hadoop.%s=1."
                        .formatted(SETTING));
    }

    int required() {
        return required;
    }

    /** Lists the folder's files recursively, once all have enough replicas. Throws if that cannot be achieved. */
    List<FileStatus> ensure(Path folder) throws IOException {
        List<FileReplicas> files = ensureLive(folder);
        if (spread > required && missingCopies(files) > 0) {
            awaitSpread(folder);
            files = ensureLive(folder);
        }
        return files.stream().<FileStatus>map(FileReplicas::file).toList();
    }

    /**
     * HDFS adds the copies by itself, for example after a write has lost a data node. Waits as long as it adds any. It keeps
     * choosing data nodes that send heartbeats but take no blocks, so the files are written again if it adds none.
     */
    public void awaitSpread(Path folder) throws IOException {
        Polling polling = new Polling(replicationTimeout);
        Set<DatanodeInfo> proven = new HashSet<>();
        long quietSinceNanos = System.nanoTime();
        for (long fewest = Long.MAX_VALUE; spread > required && fewest > 0; ) {
            List<FileReplicas> lacking = count(folder).stream()
                    .filter(file -> missingCopies(file.file()) > 0)
                    .toList();
            long missing = missingCopies(lacking);
            if (missing < fewest) {
                fewest = missing;
                polling = new Polling(replicationTimeout);
                quietSinceNanos = System.nanoTime();
            } else if (System.nanoTime() - quietSinceNanos > COPY_WAIT.toNanos()
                    && bytesOf(lacking) <= maxRewrittenBytes) {
                // What is left of a pipeline that has shrunk can take blocks.
                lacking.stream()
                        .flatMap(file -> blocksOf(file.file()))
                        .forEach(block -> proven.addAll(List.of(block.getLocations())));
                Concurrently.map(lacking, file -> tryToRewrite(file.file().getPath(), proven));
                quietSinceNanos = System.nanoTime();
            } else if (!polling.pause()) {
                throw new EvenJoinException(
                        ErrorCode.TOO_FEW_MACHINES,
                        "Each block must be on %d data nodes to outlive a minority of them, and HDFS adds no copies."
                                .formatted(spread),
                        "Start the workers that are down, or free their disks. Or lower --min-workers.");
            }
        }
    }

    private long missingCopies(List<FileReplicas> files) {
        return files.stream().mapToLong(file -> missingCopies(file.file())).sum();
    }

    /** The user may have lowered {@code dfs.replication}, and HDFS would never add more. */
    private long missingCopies(LocatedFileStatus file) {
        int wanted = Math.min(spread, file.getReplication());
        return blocksOf(file)
                .mapToLong(block -> Math.max(0, wanted - (block.isCorrupt() ? 0 : block.getLocations().length)))
                .sum();
    }

    private List<FileReplicas> ensureLive(Path folder) throws IOException {
        List<FileReplicas> files = awaitReports(folder);
        for (Polling polling = new Polling(replicationTimeout); isTooMuchToRewrite(files) && polling.pause(); ) {
            files = count(folder);
        }
        List<FileReplicas> underReplicated = underReplicated(files);
        if (!underReplicated.isEmpty()
                && underReplicated.stream().allMatch(file -> file.replicas() > 0)
                && !isTooMuchToRewrite(files)) {
            rewrite(underReplicated);
            files = awaitReports(folder);
            underReplicated = underReplicated(files);
        }
        if (!underReplicated.isEmpty()) {
            throw tooFew(
                    underReplicated.get(0).file().getPath(),
                    underReplicated.get(0).replicas(),
                    required);
        }
        return files;
    }

    private boolean isTooMuchToRewrite(List<FileReplicas> files) {
        return bytesOf(underReplicated(files)) > maxRewrittenBytes;
    }

    private static long bytesOf(List<FileReplicas> files) {
        return files.stream().mapToLong(file -> file.file().getLen()).sum();
    }

    private List<FileReplicas> underReplicated(List<FileReplicas> files) {
        return files.stream().filter(file -> file.replicas() < required).toList();
    }

    private List<FileReplicas> awaitReports(Path folder) throws IOException {
        Polling polling = new Polling(REPORT_TIMEOUT);
        List<FileReplicas> files = count(folder);
        while (!underReplicated(files).isEmpty() && polling.pause()) {
            files = count(folder);
        }
        return files;
    }

    private List<FileReplicas> count(Path folder) throws IOException {
        List<LocatedFileStatus> files = new ArrayList<>();
        for (RemoteIterator<LocatedFileStatus> listing = hdfs.listFiles(folder, true); listing.hasNext(); ) {
            files.add(listing.next());
        }
        // The manifest has just been written, so the latest heartbeat gives the time on the name node's clock.
        long nowMillis = files.stream()
                .flatMap(ReplicaCheck::blocksOf)
                .flatMap(block -> Stream.of(block.getLocations()))
                .mapToLong(DatanodeInfo::getLastUpdateMonotonic)
                .max()
                .orElse(0);
        // A long listing arrives in pages of different ages, so each data node's latest heartbeat counts.
        Set<DatanodeInfo> alive = files.stream()
                .flatMap(ReplicaCheck::blocksOf)
                .flatMap(block -> Stream.<DatanodeInfo>of(block.getLocations()))
                .filter(node -> nowMillis - node.getLastUpdateMonotonic() <= deadAfterMillis)
                .collect(Collectors.toSet());
        return files.stream()
                .map(file -> new FileReplicas(file, minReplicas(file, alive)))
                .toList();
    }

    private long minReplicas(LocatedFileStatus file, Set<DatanodeInfo> alive) {
        return blocksOf(file)
                .mapToLong(block -> {
                    long live = block.isCorrupt()
                            ? 0
                            : Stream.of(block.getLocations())
                                    .filter(alive::contains)
                                    .count();
                    return block.isStriped()
                            ? ErasureCoding.copiesOf(
                                    block, live, ((HdfsLocatedFileStatus) file).getErasureCodingPolicy())
                            : live;
                })
                .min()
                .orElse(required);
    }

    private void rewrite(List<FileReplicas> files) throws IOException {
        try {
            files.parallelStream()
                    .forEach(file ->
                            rewrite(file.file().getPath(), file.file().getPath().suffix(".copy")));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** The file is safe as it is, and HDFS may yet add its copies. So a failure only leaves it as it was. */
    private boolean tryToRewrite(Path file, Set<DatanodeInfo> favored) throws IOException {
        Path copy = new Path(file.getParent(), "." + UUID.randomUUID() + ".copy");
        try {
            rewrite(
                    file,
                    copy,
                    favored.stream()
                            .map(node -> new InetSocketAddress(node.getIpAddr(), node.getXferPort()))
                            .toArray(InetSocketAddress[]::new));
            return true;
        } catch (UncheckedIOException | EvenJoinException tooFewNodes) {
            hdfs.delete(copy, /* recursive= */ false);
            return false;
        }
    }

    private void rewrite(Path file, Path copy, InetSocketAddress... favored) {
        try {
            try (InputStream in = hdfs.open(file);
                    OutputStream out = ForcedBlockStream.create(hdfs, copy, required, /* openFiles= */ 0, favored)) {
                in.transferTo(out);
            }
            hdfs.rename(copy, file, Options.Rename.OVERWRITE);
        } catch (BlockMissingException | ChecksumException lastReplicaLost) {
            throw tooFew(file, 0, required);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<LocatedBlock> blocksOf(LocatedFileStatus file) {
        return Stream.ofNullable(((HdfsLocatedFileStatus) file).getLocatedBlocks())
                .flatMap(blocks -> blocks.getLocatedBlocks().stream());
    }
}
