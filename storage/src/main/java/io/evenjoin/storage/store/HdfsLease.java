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
 * An empty file held open for writing. The HDFS client renews that by itself, and the name node lets it lapse after a
 * minute's silence, by its own clock. The file also names its process, so a job on the same machine neither waits a
 * minute for the dead nor mistakes the paused for them.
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
            // The lease still lapses.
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

    /** The name node lets a second writer in only when the first has fallen silent. */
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

    /** Names the space in which process ids mean what they mean here. Only Linux tells. */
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
