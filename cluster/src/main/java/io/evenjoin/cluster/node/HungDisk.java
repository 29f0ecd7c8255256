package io.evenjoin.cluster.node;

import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.resilience.disk.DiskProbe;
import io.evenjoin.resilience.disk.DiskProbe.Health;
import io.evenjoin.resilience.disk.Idleness;
import io.evenjoin.storage.store.DaemonThreads;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Ends a worker's daemons while its disk hangs; they cannot start again until it answers. Their heartbeats need no disk,
 * so the name node would go on sending every writer there, to wait out a time-out for each file.
 */
final class HungDisk {
    /** Longer than an executor's own probe allows, because an exclusion is cheaper to take back than this. */
    private static final int IDLE_SECONDS = 20;

    private final Idleness idleness = new Idleness();
    private final DiskProbe disk;
    private final Consumer<String> log;
    private boolean hung;

    private HungDisk(NodeFolder folder, Consumer<String> log) {
        this.disk = new DiskProbe(List.of(folder.store(), folder.scratch()), IDLE_SECONDS);
        this.log = log;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // It lasts as long as the node.
    static void watchFor(NodeFolder folder, Consumer<String> log) {
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-disk"))
                .scheduleWithFixedDelay(new HungDisk(folder, log)::look, 1, 1, TimeUnit.SECONDS);
    }

    private void look() {
        boolean before = hung;
        hung = disk.poll(idleness.sinceLastPoll(ProcessHandle.current().descendants())) == Health.HUNG;
        if (hung) {
            Keeper.killDescendants();
        } else if (before) {
            // Not sooner, since the log is on that disk.
            log.accept("The disk answers again. The daemons were ended because it hung.");
        }
    }
}
