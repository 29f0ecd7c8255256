package io.evenjoin.resilience.disk;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.lang3.function.FailableConsumer;

/**
 * Checks a worker's disks by forcing a byte to each, and reading it back. A busy disk is slow at that too, so the probe runs and is timed
 * only while the worker is idle, as it is once its tasks are stuck.
 */
public final class DiskProbe implements AutoCloseable {
    public static final String FILE = "evenjoin-probe";
    static final int IDLE_POLLS_BETWEEN_PROBES = 3;

    public enum Health {
        HEALTHY,
        BROKEN,
        HUNG
    }

    private final ExecutorService writer =
            Executors.newSingleThreadExecutor(DaemonThreads.named("evenjoin-disk-probe"));
    private final List<Path> folders;
    private final int idlePollsUntilHung;
    private final FailableConsumer<Path, IOException> reader;
    private CompletableFuture<Health> probe;
    private int idlePolls;

    public DiskProbe(List<Path> folders, int idlePollsUntilHung) {
        this(folders, idlePollsUntilHung, Files::readAllBytes);
    }

    /** @param reader gets the probe's file once that is written, and fails if the disk is not sound */
    public DiskProbe(List<Path> folders, int idlePollsUntilHung, FailableConsumer<Path, IOException> reader) {
        this.reader = reader;
        this.idlePollsUntilHung = idlePollsUntilHung;
        this.folders = folders;
    }

    /** Never blocks. */
    public synchronized Health poll(boolean idle) {
        idlePolls += idle ? 1 : 0;
        if (probe == null) {
            if (idlePolls >= IDLE_POLLS_BETWEEN_PROBES) {
                begin();
            }
            return Health.HEALTHY;
        }
        if (!probe.isDone()) {
            return idlePolls >= idlePollsUntilHung ? Health.HUNG : Health.HEALTHY;
        }
        Health found = probe.join();
        probe = null;
        idlePolls = 0;
        return found;
    }

    /** Starts a probe now, unless one is running. */
    public synchronized void begin() {
        if (probe == null && !writer.isShutdown()) {
            probe = CompletableFuture.supplyAsync(this::writeAndRead, writer);
            idlePolls = 0;
        }
    }

    @Override
    public synchronized void close() {
        writer.shutdown();
    }

    private Health writeAndRead() {
        for (Path folder : folders) {
            try (FileChannel file =
                    FileChannel.open(folder.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(1));
                file.force(true);
                reader.accept(folder.resolve(FILE));
            } catch (IOException failure) {
                return Health.BROKEN;
            }
        }
        return Health.HEALTHY;
    }
}
