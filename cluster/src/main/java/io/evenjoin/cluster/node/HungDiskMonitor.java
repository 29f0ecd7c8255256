package io.evenjoin.cluster.node;

import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.resilience.disk.DiskProbe;
import io.evenjoin.resilience.disk.DiskProbe.Health;
import io.evenjoin.resilience.disk.Idleness;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Kills a node's daemons while its disk hangs or is dead; they cannot restart until the disk responds.
 * Heartbeats need no disk, so the name node would otherwise keep sending writers there, and each
 * would wait for a timeout. And a coordinator would keep the lead, with its standbys idle. The copies on a
 * dead disk would go on counting.
 */
final class HungDiskMonitor {
    /**
     * Longer than an executor's own disk probe allows, because excluding an executor is cheaper to
     * undo than a kill.
     */
    private static final int SECONDS_UNTIL_HUNG = 20;

    private static final long FULL_BELOW_BYTES = 16 << 20;

    private final BooleanSupplier secondCounts;
    private final Runnable onFailure;
    private final Path store;
    private final DiskProbe storeDisk;
    private final DiskProbe scratchDisk;
    private final Consumer<String> log;
    private boolean hung;

    private HungDiskMonitor(NodeFolder folder, BooleanSupplier secondCounts, Runnable onFailure, Consumer<String> log) {
        this.onFailure = onFailure;
        this.secondCounts = secondCounts;
        this.store = folder.store();
        DiskStamp stamp = new DiskStamp(store);
        this.storeDisk = new DiskProbe(List.of(store), SECONDS_UNTIL_HUNG, written -> stamp.renew());
        this.scratchDisk = new DiskProbe(List.of(folder.scratch()), SECONDS_UNTIL_HUNG);
        this.log = log;
    }

    /** Only idle seconds count, because a worker's tasks can make a sound disk slow. */
    static HungDiskMonitor ofWorker(NodeFolder folder, Consumer<String> log) {
        Idleness idleness = new Idleness();
        return new HungDiskMonitor(
                folder, () -> idleness.sinceLastPoll(ProcessHandle.current().descendants()), () -> {}, log);
    }

    /** Every second counts, because a name node stays busy with reads, which need no disk. */
    static HungDiskMonitor ofCoordinator(NodeFolder folder, Runnable onFailure, Consumer<String> log) {
        return new HungDiskMonitor(folder, () -> true, onFailure, log);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs as long as the node.
    void start() {
        storeDisk.begin();
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-disk"))
                .scheduleWithFixedDelay(this::poll, 1, 1, TimeUnit.SECONDS);
    }

    /** Only the store's disk can be broken, and not by being full, since its blocks can then still be read. */
    Health pollDisk() {
        boolean counts = secondCounts.getAsBoolean();
        Health ofStore = storeDisk.poll(counts);
        if (scratchDisk.poll(counts) == Health.HUNG) {
            return Health.HUNG;
        }
        return ofStore == Health.BROKEN && storeIsFull() ? Health.HEALTHY : ofStore;
    }

    private boolean storeIsFull() {
        try {
            readProbe();
            return Files.getFileStore(store).getUsableSpace() < FULL_BELOW_BYTES;
        } catch (IOException dead) {
            return false;
        }
    }

    /** A disk that has died still says how full it was. */
    private void readProbe() throws IOException {
        try {
            Files.readAllBytes(store.resolve(DiskProbe.FILE));
        } catch (NoSuchFileException neverWritten) {
            // The disk was full before the first probe.
        }
    }

    void poll() {
        boolean before = hung;
        Health health = pollDisk();
        hung = health == Health.HUNG;
        if (health != Health.HEALTHY) {
            onFailure.run();
        }
        if (health == Health.BROKEN) {
            DaemonSupervisor.killDescendants();
            log.accept("The daemons were ended, because " + store + " cannot be written, or has been replaced.");
        } else if (hung) {
            DaemonSupervisor.killDescendants();
        } else if (before) {
            // Logged only now, because the log is on that disk.
            log.accept("The disk answers again. The daemons were ended because it hung.");
        }
    }
}
