package io.evenjoin.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException;
import org.apache.hadoop.ipc.RemoteException;

/**
 * A job's lease on HDFS: an empty file that is held open for writing. The HDFS client renews it, and the name node lets
 * it expire after a minute without a renewal, by its own clock. The file also records the holder's process id, so a job
 * on the same machine sees a dead holder at once, and never takes a paused one for dead.
 */
final class HdfsLease {
    private static final String HOLDER = "user.evenjoin.holder";

    private HdfsLease() {}

    static Closeable take(DistributedFileSystem hdfs, Path file) throws IOException {
        Closeable lease = hdfs.createFile(file).overwrite(false).replicate().build();
        try {
            Optional<String> machine = machine();
            if (machine.isPresent()) {
                hdfs.setXAttr(
                        file, HOLDER, (machine.get() + ProcessHandle.current().pid()).getBytes(UTF_8));
            }
        } catch (RemoteException attributesAreOff) {
            // Without extended attributes, the lease still expires.
        } catch (IOException e) {
            lease.close();
            throw e;
        }
        return lease;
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
        Optional<Long> pid = holderOnThisMachine(hdfs, file);
        return pid.isPresent() ? ProcessHandle.of(pid.get()).isPresent() : isRenewed(hdfs, file);
    }

    private static Optional<Long> holderOnThisMachine(DistributedFileSystem hdfs, Path file) throws IOException {
        try {
            String holder = new String(hdfs.getXAttrs(file).getOrDefault(HOLDER, new byte[0]), UTF_8);
            return machine().filter(holder::startsWith).map(here -> Long.parseLong(holder.substring(here.length())));
        } catch (RemoteException attributesAreOff) {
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
