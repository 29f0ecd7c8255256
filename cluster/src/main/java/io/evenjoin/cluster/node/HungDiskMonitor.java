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
 * Kills a node's daemons while its disk hangs; they cannot restart until the disk responds.
 * Heartbeats need no disk, so the name node would otherwise keep sending writers there, and each
 * would wait for a timeout. And a coordinator would keep the lead, with its standbys idle.
 */
final class HungDiskMonitor {
    /**
     * Longer than an executor's own disk probe allows, because excluding an executor is cheaper to
     * undo than a kill.
     */
    private static final int IDLE_SECONDS = 20;

    private final Idleness idleness = new Idleness();
    private final DiskProbe disk;
    private final Consumer<String> log;
    private boolean hung;

    private HungDiskMonitor(NodeFolder folder, Consumer<String> log) {
        this.disk = new DiskProbe(List.of(folder.store(), folder.scratch()), IDLE_SECONDS);
        this.log = log;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task runs as long as the node.
    static void start(NodeFolder folder, Consumer<String> log) {
        Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("watch-disk"))
                .scheduleWithFixedDelay(new HungDiskMonitor(folder, log)::poll, 1, 1, TimeUnit.SECONDS);
    }

    private void poll() {
        boolean before = hung;
        hung = disk.poll(idleness.sinceLastPoll(ProcessHandle.current().descendants())) == Health.HUNG;
        if (hung) {
            DaemonSupervisor.killDescendants();
        } else if (before) {
            // Logged only now, because the log is on that disk.
            log.accept("The disk answers again. The daemons were ended because it hung.");
        }
    }
}
