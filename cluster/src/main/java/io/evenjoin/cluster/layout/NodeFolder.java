package io.evenjoin.cluster.layout;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The layout of a node's folder. Only {@code store} is durable: the rest is written again at each
 * start.
 */
public record NodeFolder(Path root) {
    public static final String SECRET_SINCE = "secret-since";

    // Two bytes of node.pid are locked. One excludes a second node, and the other is what {@link
    // #isClaimed} probes, so that a probe can never make a start fail.
    private static final long CLAIMED_BYTE = 0;
    private static final long RUNNING_BYTE = 1;
    // A copy of the folder that was made by hard links has the same node.pid. So a third byte is locked, somewhere in
    // this range, whose place tells which folder the node runs in. A node of 0.2.0 locks none.
    private static final long FIRST_FOLDER_BYTE = 2;
    private static final long FOLDER_BYTES = 1L << 30;

    public NodeFolder {
        root = root.toAbsolutePath().normalize();
        // A data node splits its path at commas, and uses it, escaped as a URI, as a format string.
        if (root.toUri().getRawPath().matches(".*[%,].*")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "HDFS cannot keep its blocks in " + root + ".",
                    "Choose a --dir whose whole path has no space, comma, percent sign or letter outside ASCII.");
        }
    }

    public Path description() {
        return root.resolve("node.json");
    }

    public Path conf() {
        return root.resolve("conf");
    }

    public Path logs() {
        return root.resolve("logs");
    }

    public Path scratch() {
        return root.resolve("scratch");
    }

    public Path store() {
        return root.resolve("store");
    }

    public Path store(DaemonKind daemon) {
        return store().resolve(daemon.toString());
    }

    /** Where a name node notes since when the cluster has had its secret. */
    public Path secretSince() {
        return store(DaemonKind.NAME_NODE).resolve(SECRET_SINCE);
    }

    /** How that note begins if it is about this secret. The time follows. */
    public static String markInSecretSince(Secret secret) {
        return secret.keyFor("tokens") + " ";
    }

    /** Locks the folder for this process, until it closes the result or exits. */
    public Closeable claim() throws IOException {
        PrivateFiles.ownFolder(root);
        FileChannel pidFile = FileChannel.open(pidFile(), CREATE, WRITE);
        if (pidFile.tryLock(CLAIMED_BYTE, 1, false) == null) {
            pidFile.close();
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "A node already runs in " + root + ".",
                    "Stop it with `evenjoin cluster down --dir " + root + "`, or choose another --dir.");
        }
        // The pid is written in place and at a fixed width, which works on a full disk too.
        pidFile.write(ByteBuffer.wrap(
                "%-12d\n".formatted(ProcessHandle.current().pid()).getBytes(US_ASCII)));
        pidFile.lock(folderByte(), 1, false);
        pidFile.lock(RUNNING_BYTE, 1, false);
        return pidFile;
    }

    /** Whether a node runs in this folder, be it in a container or on another machine. */
    public boolean isClaimed() throws IOException {
        // Two threads of one process may not even probe the same lock at once.
        synchronized (NodeFolder.class) {
            try (FileChannel pidFile = FileChannel.open(pidFile(), READ)) {
                return isLocked(pidFile, RUNNING_BYTE, 1) && !isLockedForAnotherFolder(pidFile);
            } catch (NoSuchFileException neverStarted) {
                return false;
            }
        }
    }

    /**
     * The process that has locked the folder, if it is one that this process can see. The pid alone proves nothing: it
     * may be a dead node's, or count in another namespace. So the process must also have the pid file open.
     */
    public Optional<ProcessHandle> process() throws IOException {
        synchronized (NodeFolder.class) {
            return isClaimed()
                    ? ProcessHandle.of(
                                    Long.parseLong(Files.readString(pidFile()).strip()))
                            .filter(this::holdsPidFile)
                    : Optional.empty();
        }
    }

    /** A daemon runs in its node's folder. */
    public boolean isWorkingFolderOf(ProcessHandle process) {
        try {
            return Files.isSameFile(Path.of("/proc/" + process.pid() + "/cwd"), root);
        } catch (IOException endedOrAnotherUsers) {
            return false;
        }
    }

    /** Whether a node of 0.2.0 runs here, whose ports are open to anybody, and whose protocols differ. */
    public boolean runsEarlierVersion() throws IOException {
        synchronized (NodeFolder.class) {
            try (FileChannel pidFile = FileChannel.open(pidFile(), READ)) {
                // Asked twice, since the node may start or end in between.
                return isLocked(pidFile, RUNNING_BYTE, 1)
                        && !isLocked(pidFile, FIRST_FOLDER_BYTE, FOLDER_BYTES)
                        && isLocked(pidFile, RUNNING_BYTE, 1);
            } catch (NoSuchFileException neverStarted) {
                return false;
            }
        }
    }

    /** Only a file with links is asked, since another machine that mounts the folder may see other inode numbers. */
    private boolean isLockedForAnotherFolder(FileChannel pidFile) throws IOException {
        return (Integer) Files.getAttribute(pidFile(), "unix:nlink") > 1
                && isLocked(pidFile, FIRST_FOLDER_BYTE, FOLDER_BYTES)
                && !isLocked(pidFile, folderByte(), 1);
    }

    private static boolean isLocked(FileChannel file, long position, long bytes) throws IOException {
        try (FileLock probe = file.tryLock(position, bytes, true)) {
            return probe == null;
        }
    }

    private long folderByte() throws IOException {
        return FIRST_FOLDER_BYTE + Math.floorMod((Long) Files.getAttribute(root, "unix:ino"), FOLDER_BYTES);
    }

    private boolean holdsPidFile(ProcessHandle process) {
        try (Stream<Path> open = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
            return open.anyMatch(this::isPidFile);
        } catch (IOException | UncheckedIOException endedOrAnotherUsers) {
            return false;
        }
    }

    private boolean isPidFile(Path descriptor) {
        try {
            return Files.isSameFile(descriptor, pidFile());
        } catch (IOException closed) {
            return false;
        }
    }

    public Path pidFile() {
        return root.resolve("node.pid");
    }
}
