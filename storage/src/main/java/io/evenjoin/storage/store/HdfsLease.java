package io.evenjoin.storage.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException;
import org.apache.hadoop.ipc.RemoteException;

/**
 * A job's lease on HDFS: an empty file that is held open for writing. The HDFS client renews it, and the name node lets
 * it expire after a minute without a renewal, by its own clock. The file also records the holder's process, so a job
 * on the same machine sees a dead holder at once, and never takes a paused one for dead.
 */
final class HdfsLease {
    private static final String HOLDER = "user.evenjoin.holder";
    private static final Duration RELEASE_INTERVAL = Duration.ofSeconds(2);

    /** They last for a day. */
    private static final int RELEASE_ATTEMPTS = 43_200;

    /** Among the fields that follow the command in {@code /proc/PID/stat}. */
    private static final int START_TIME_FIELD = 19;

    private HdfsLease() {}

    static Closeable take(DistributedFileSystem hdfs, Path file) throws IOException {
        Closeable open = hdfs.createFile(file).overwrite(false).replicate().build();
        Closeable lease = () -> release(hdfs, file, open);
        try {
            Optional<String> holder =
                    nameOfProcess(Long.toString(ProcessHandle.current().pid()));
            if (holder.isPresent()) {
                hdfs.setXAttr(file, HOLDER, holder.get().getBytes(UTF_8));
            }
        } catch (RemoteException attributesAreOff) {
            // Without extended attributes, the lease still expires.
        } catch (IOException e) {
            lease.close();
            throw e;
        }
        return lease;
    }

    /** A file that could not be closed stays open, and its holder may be a driver that lives for days. */
    private static void release(DistributedFileSystem hdfs, Path file, Closeable open) throws IOException {
        try {
            open.close();
        } catch (IOException failure) {
            DaemonThreads.named("evenjoin-lease")
                    .newThread(() -> deleteWhenPossible(hdfs, file))
                    .start();
            throw failure;
        }
    }

    private static void deleteWhenPossible(DistributedFileSystem hdfs, Path file) {
        for (int attempt = 0; attempt < RELEASE_ATTEMPTS; attempt++) {
            try {
                hdfs.delete(file, false);
                return;
            } catch (IOException stillAway) {
                LockSupport.parkNanos(RELEASE_INTERVAL.toNanos());
            }
        }
    }

    static boolean deleteIfExpired(DistributedFileSystem hdfs, Path file) throws IOException {
        try {
            if (!hdfs.isFileClosed(file) && isHeld(hdfs, file)) {
                return false;
            }
            hdfs.delete(file, false);
            return true;
        } catch (FileNotFoundException e) {
            return true;
        }
    }

    private static boolean isHeld(DistributedFileSystem hdfs, Path file) throws IOException {
        Optional<String> holder = holderOnThisMachine(hdfs, file);
        return holder.isPresent()
                ? holder.equals(nameOfProcess(holder.get().split(" ", -1)[0]))
                : isRenewed(hdfs, file);
    }

    private static Optional<String> holderOnThisMachine(DistributedFileSystem hdfs, Path file) throws IOException {
        try {
            String holder = new String(hdfs.getXAttrs(file).getOrDefault(HOLDER, new byte[0]), UTF_8);
            return machine().filter(holder::endsWith).map(here -> holder);
        } catch (RemoteException attributesAreOff) {
            return Optional.empty();
        }
    }

    /** The id, start time and machine of a live process. The id alone is used again, above all in a restarted container. */
    private static Optional<String> nameOfProcess(String pid) {
        try {
            String status = Files.readString(java.nio.file.Path.of("/proc", pid, "stat"), ISO_8859_1);
            String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
            boolean isZombie = fields[0].equals("Z");
            return machine().filter(here -> !isZombie).map(here -> pid + " " + fields[START_TIME_FIELD] + " " + here);
        } catch (IOException noSuchProcess) {
            return Optional.empty();
        }
    }

    /** Probes the lease with an append, which the name node allows only after the holder has stopped renewing. */
    private static boolean isRenewed(DistributedFileSystem hdfs, Path file) throws IOException {
        try {
            hdfs.append(file).close();
            return false;
        } catch (RemoteException e) {
            if (e.getClassName().equals(AlreadyBeingCreatedException.class.getName())) {
                return true;
            }
            if (e.getClassName().endsWith(".RecoveryInProgressException")) {
                return false;
            }
            throw e;
        }
    }

    /** Identifies this machine and process id namespace. Empty except on Linux. */
    private static Optional<String> machine() {
        java.nio.file.Path proc = java.nio.file.Path.of("/proc");
        try {
            return Optional.of(Files.readString(proc.resolve("sys/kernel/hostname"))
                    + Files.readString(proc.resolve("sys/kernel/random/boot_id"))
                    + Files.readSymbolicLink(proc.resolve("self/ns/pid")));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
