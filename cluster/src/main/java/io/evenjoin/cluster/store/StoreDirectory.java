package io.evenjoin.cluster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.DaemonKind;
import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * The three directories of a store that coordinators copy from each other, and how to tell which
 * replica is the most recent.
 */
enum StoreDirectory {
    /** The name node's checkpoints (fsimage files). Later changes are in the journal. */
    NAMES("VERSION|seen_txid|fsimage_\\d+(\\.md5)?", "", null) {
        @Override
        Path in(NodeFolder folder) {
            return folder.store(DaemonKind.NAME_NODE).resolve("current");
        }

        @Override
        long[] progress(Path replica, List<String> files) {
            return new long[] {highest(files, "fsimage_(\\d+)", 10)};
        }
    },

    /**
     * The journal node's edit log. Replicas are ordered as in HDFS's own recovery: by the last
     * segment's start, state, epoch and length.
     */
    JOURNAL(
            "VERSION|last-writer-epoch|paxos/\\d+|edits_(inprogress_|\\d+-)\\d+",
            "edits_\\d+-\\d+",
            "last-promised-epoch") {
        @Override
        Path in(NodeFolder folder) {
            return folder.store(DaemonKind.JOURNAL_NODE).resolve(Cluster.NAME_SERVICE + "/current");
        }

        @Override
        long[] progress(Path replica, List<String> files) throws IOException {
            long finished = highest(files, FINISHED_SEGMENT, 10);
            long open = highest(files, OPEN_SEGMENT, 10);
            if (open <= finished) {
                return new long[] {finished, 1};
            }
            long epoch = Math.max(
                    number(replica.resolve("last-writer-epoch")),
                    recoveryEpoch(replica.resolve(RECOVERIES + "/" + open)));
            return new long[] {open, 0, epoch, writtenBytes(replica.resolve(openSegment(open)))};
        }

        /**
         * Only the last segment can be open. A journal node cannot serve a segment that it has both
         * open and finished.
         */
        @Override
        Predicate<String> supersededAmong(Collection<String> files) {
            long open = highest(files, OPEN_SEGMENT, 10);
            boolean isLast = open > highest(files, FINISHED_SEGMENT, 10);
            return file -> file.matches(OPEN_SEGMENT) && !(isLast && file.equals(openSegment(open)));
        }
    },

    /**
     * ZooKeeper's data. Replicas are ordered as in its leader election: by epoch and last
     * transaction.
     */
    ELECTIONS("currentEpoch|(log|snapshot)\\.\\p{XDigit}+", "", "acceptedEpoch") {
        @Override
        Path in(NodeFolder folder) {
            return folder.store(DaemonKind.ZOOKEEPER).resolve("version-2");
        }

        @Override
        long[] progress(Path replica, List<String> files) throws IOException {
            try (FileTxnLog log = new FileTxnLog(replica.toFile())) {
                long last = Math.max(log.getLastLoggedZxid(), highest(files, "snapshot\\.(\\p{XDigit}+)", 16));
                return new long[] {number(replica.resolve("currentEpoch")), last};
            }
        }
    };

    static final String IDENTITY_FILE = "VERSION";

    private static final String OPEN_SEGMENT = "edits_inprogress_(\\d+)";
    private static final String FINISHED_SEGMENT = "edits_(\\d+)-\\d+";
    private static final String RECOVERIES = "paxos";
    private static final byte SEGMENT_FILLER = -1;
    private static final Pattern RECOVERY_EPOCH = Pattern.compile("acceptedInEpoch: (\\d+)");

    private final Pattern copied;
    private final Pattern sealed;
    private final String promiseFile;

    StoreDirectory(String copied, String sealed, String promiseFile) {
        this.copied = Pattern.compile(copied);
        this.sealed = Pattern.compile(sealed);
        this.promiseFile = promiseFile;
    }

    abstract Path in(NodeFolder folder);

    abstract long[] progress(Path replica, List<String> files) throws IOException;

    Predicate<String> supersededAmong(Collection<String> files) {
        return file -> false;
    }

    boolean isCopied(String file) {
        return copied.matcher(file).matches() || file.equals(promiseFile);
    }

    /**
     * A sealed file never changes, and is the same in every replica. Even the most recent replica
     * may lack some.
     */
    boolean isSealed(String file) {
        return sealed.matcher(file).matches();
    }

    /** The file that holds the epoch below which this voter has promised to accept no leader. */
    Optional<String> promiseFile() {
        return Optional.ofNullable(promiseFile);
    }

    long promise(Path replica) throws IOException {
        return promiseFile == null ? 0 : number(replica.resolve(promiseFile));
    }

    /**
     * Describes our replica. It retries if the files change meanwhile, because a file that is being
     * renamed may be listed under neither name.
     */
    DirectoryState list(NodeFolder folder) throws IOException {
        Path replica = in(folder);
        return StableRead.retry(
                replica,
                () -> !StoreFiles.exists(replica) && DirectorySync.isAbsent(replica)
                        ? Optional.of(DirectoryState.EMPTY)
                        : tryList(replica));
    }

    private Optional<DirectoryState> tryList(Path replica) throws IOException {
        List<String> files = files(replica);
        try {
            DirectoryState state = new DirectoryState(files, progress(replica, files), promise(replica));
            return files.equals(files(replica)) ? Optional.of(state) : Optional.empty();
        } catch (IOException failure) {
            if (files.equals(files(replica))) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /**
     * The files to copy. The promised epoch comes last, so that it is at least as recent as the
     * files read before it.
     */
    List<String> files(Path replica) throws IOException {
        try (Stream<Path> top = Files.list(replica);
                Stream<Path> below = StoreFiles.exists(replica.resolve(RECOVERIES))
                        ? Files.list(replica.resolve(RECOVERIES))
                        : Stream.empty()) {
            return Stream.concat(top, below)
                    .map(path -> replica.relativize(path).toString())
                    .filter(this::isCopied)
                    .sorted(Comparator.comparing((String file) -> file.equals(promiseFile))
                            .thenComparing(Comparator.naturalOrder()))
                    .toList();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    private static String openSegment(long first) {
        return "edits_inprogress_%019d".formatted(first);
    }

    private static long highest(Collection<String> files, String pattern, int radix) {
        return files.stream()
                .map(Pattern.compile(pattern)::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1), radix))
                .max()
                .orElse(-1);
    }

    private static long number(Path file) throws IOException {
        return StoreFiles.exists(file) ? Long.parseLong(Files.readString(file).strip()) : 0;
    }

    /** The epoch in which a recovery of the segment was accepted. The file spells it out after its binary record. */
    private static long recoveryEpoch(Path file) throws IOException {
        Matcher epoch = RECOVERY_EPOCH.matcher(StoreFiles.exists(file) ? Files.readString(file, ISO_8859_1) : "");
        return epoch.find() ? Long.parseLong(epoch.group(1)) : 0;
    }

    /** The length of an open segment without its preallocated filler. */
    private static long writtenBytes(Path segment) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == SEGMENT_FILLER) {
            length--;
        }
        return length;
    }
}
