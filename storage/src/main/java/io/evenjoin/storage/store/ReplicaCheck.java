package io.evenjoin.storage.store;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * The last check before an HDFS commit: every block is still on enough data nodes that are alive. The name node lists a
 * dead one for up to ten minutes, and only then makes new copies; so a file that is short of them is written again.
 */
public final class ReplicaCheck {
    /** The Hadoop setting that lowers the promise, for an HDFS of one data node. */
    public static final String SETTING = "evenjoin.commit.copies";

    /** Finds {@link #tooFew} among causes that have come from an executor. */
    public static final Pattern TOO_FEW = Pattern.compile("data nodes that a commit needs");

    private static final int PROMISED = 2;
    private static final int MISSED_HEARTBEATS = 4;
    /** A data node reports a new block a moment after its writer has finished. */
    private static final Duration REPORTING_TIME = Duration.ofSeconds(2);
    /** Beyond this, all the workers redo the job sooner than the driver alone copies the files. */
    private static final long MOST_REWRITTEN_BYTES = 4L << 30;

    private final DistributedFileSystem hdfs;
    private final int required;
    private final long deadAfterMillis;

    /** A file, and the fewest live copies that any of its blocks has. */
    private record Counted(FileStatus file, long copies) {}

    ReplicaCheck(DistributedFileSystem hdfs, Configuration hadoop) {
        this.hdfs = hdfs;
        this.required = Math.max(1, hadoop.getInt(SETTING, PROMISED));
        this.deadAfterMillis = MISSED_HEARTBEATS
                * hadoop.getTimeDuration("dfs.heartbeat.interval", 3, TimeUnit.SECONDS, TimeUnit.MILLISECONDS);
    }

    static EvenJoinException tooFew(Path file, long copies, int required) {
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

    /** Lists the files in and below the folder once all their blocks have enough copies. */
    List<FileStatus> ensure(Path folder) throws IOException {
        List<Counted> files = awaitReports(folder);
        List<Counted> weak = weak(files);
        if (!weak.isEmpty()
                && weak.stream().allMatch(file -> file.copies() > 0)
                && weak.stream().mapToLong(file -> file.file().getLen()).sum() <= MOST_REWRITTEN_BYTES) {
            rewrite(weak);
            files = awaitReports(folder);
            weak = weak(files);
        }
        if (!weak.isEmpty()) {
            throw tooFew(weak.get(0).file().getPath(), weak.get(0).copies(), required);
        }
        return files.stream().map(Counted::file).toList();
    }

    private List<Counted> weak(List<Counted> files) {
        return files.stream().filter(file -> file.copies() < required).toList();
    }

    private List<Counted> awaitReports(Path folder) throws IOException {
        Polling patience = new Polling(REPORTING_TIME);
        List<Counted> files = count(folder);
        while (!weak(files).isEmpty() && patience.pause()) {
            files = count(folder);
        }
        return files;
    }

    private List<Counted> count(Path folder) throws IOException {
        List<LocatedFileStatus> files = new ArrayList<>();
        for (RemoteIterator<LocatedFileStatus> listing = hdfs.listFiles(folder, true); listing.hasNext(); ) {
            files.add(listing.next());
        }
        // The manifest has just been written, so the latest heartbeat here tells the time on the name node's clock.
        long nowMillis = files.stream()
                .flatMap(ReplicaCheck::blocksOf)
                .flatMap(block -> Stream.of(block.getLocations()))
                .mapToLong(DatanodeInfo::getLastUpdateMonotonic)
                .max()
                .orElse(0);
        // A long listing comes in pages, each newer than the last; so each data node's latest heartbeat counts.
        Set<DatanodeInfo> alive = files.stream()
                .flatMap(ReplicaCheck::blocksOf)
                .flatMap(block -> Stream.<DatanodeInfo>of(block.getLocations()))
                .filter(node -> nowMillis - node.getLastUpdateMonotonic() <= deadAfterMillis)
                .collect(Collectors.toSet());
        return files.stream()
                .map(file -> new Counted(file, fewestCopies(file, alive)))
                .toList();
    }

    private long fewestCopies(LocatedFileStatus file, Set<DatanodeInfo> alive) {
        return blocksOf(file)
                .mapToLong(block -> block.isCorrupt()
                        ? 0
                        : Stream.of(block.getLocations())
                                .filter(alive::contains)
                                .count())
                .min()
                .orElse(required);
    }

    private void rewrite(List<Counted> files) throws IOException {
        try {
            files.parallelStream().forEach(file -> rewrite(file.file().getPath()));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void rewrite(Path file) {
        Path copy = file.suffix(".copy");
        try {
            try (InputStream in = hdfs.open(file);
                    OutputStream out = ForcedBlockStream.create(hdfs, copy, required)) {
                in.transferTo(out);
            }
            hdfs.rename(copy, file, Options.Rename.OVERWRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<LocatedBlock> blocksOf(LocatedFileStatus file) {
        return Stream.ofNullable(((HdfsLocatedFileStatus) file).getLocatedBlocks())
                .flatMap(blocks -> blocks.getLocatedBlocks().stream());
    }
}
