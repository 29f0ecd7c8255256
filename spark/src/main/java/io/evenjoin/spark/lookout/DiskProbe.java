package io.evenjoin.spark.lookout;

import io.evenjoin.storage.store.Daemons;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Finds out whether a worker's own disks still work, by forcing a byte to each. A busy disk takes long over that too,
 * and should not be asked to; so only the looks count at which the worker has been idle, as it is once its tasks are stuck.
 */
public final class DiskProbe implements AutoCloseable {
    static final String FILE = "evenjoin-probe";
    static final int IDLE_LOOKS_BETWEEN_PROBES = 3;

    public enum Health {
        SOUND,
        BROKEN,
        HUNG
    }

    private final ExecutorService writer = Executors.newSingleThreadExecutor(Daemons.named("evenjoin-disk-probe"));
    private final List<Path> folders;
    private final int idleLooksUntilHung;
    private CompletableFuture<Health> probe;
    private int idleLooks;

    public DiskProbe(List<Path> folders, int idleLooksUntilHung) {
        this.idleLooksUntilHung = idleLooksUntilHung;
        this.folders = folders;
    }

    /** Never blocks. */
    public synchronized Health look(boolean idle) {
        idleLooks += idle ? 1 : 0;
        if (probe == null) {
            if (idleLooks >= IDLE_LOOKS_BETWEEN_PROBES) {
                begin();
            }
            return Health.SOUND;
        }
        if (!probe.isDone()) {
            return idleLooks >= idleLooksUntilHung ? Health.HUNG : Health.SOUND;
        }
        Health found = probe.join();
        probe = null;
        idleLooks = 0;
        return found;
    }

    synchronized void begin() {
        if (probe == null && !writer.isShutdown()) {
            probe = CompletableFuture.supplyAsync(this::write, writer);
            idleLooks = 0;
        }
    }

    @Override
    public synchronized void close() {
        writer.shutdown();
    }

    private Health write() {
        for (Path folder : folders) {
            try (FileChannel file =
                    FileChannel.open(folder.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(1));
                file.force(true);
            } catch (IOException failure) {
                return Health.BROKEN;
            }
        }
        return Health.SOUND;
    }
}
