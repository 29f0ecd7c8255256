package io.evenjoin.resilience;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.resilience.detector.Heartbeat;
import io.evenjoin.resilience.detector.HeartbeatResponse;
import io.evenjoin.resilience.detector.Peer;
import io.evenjoin.resilience.detector.PortProbe;
import io.evenjoin.resilience.disk.DiskProbe;
import io.evenjoin.resilience.disk.DiskProbe.Health;
import io.evenjoin.resilience.disk.Idleness;
import io.evenjoin.resilience.hdfs.ResilientFileSystem;
import io.evenjoin.resilience.shim.ExecutorServices;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.FetchFailed;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.LoggerFactory;

/**
 * An executor's part of {@link ResiliencePlugin}. Every second it checks its disks, sends a heartbeat and probes peers.
 */
final class ExecutorAgent implements ExecutorPlugin {
    private static final int IDLE_POLLS_UNTIL_HUNG = 12;

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("evenjoin-heartbeat"));
    private final AtomicBoolean diskFull = new AtomicBoolean();
    private final Idleness idleness = new Idleness();
    private final HeartbeatCodec.OfExecutor codec = new HeartbeatCodec.OfExecutor();
    /** Null under a local master, which has no other machine to turn to. */
    private DiskProbe disk;

    private ExecutorServices executor;
    private Set<String> reached = Set.of();
    private Set<String> unreachable = Set.of();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Should it die, the driver finds this executor silent.
    public void init(PluginContext context, Map<String, String> fromDriver) {
        if (context.executorID().equals("driver")) {
            return;
        }
        executor = new ExecutorServices();
        disk = new DiskProbe(executor.localFolders(), IDLE_POLLS_UNTIL_HUNG);
        timer.scheduleWithFixedDelay(() -> poll(context), 0, DriverAgent.TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onTaskStart() {
        if (executor != null) {
            executor.attachToShuffle();
        }
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        if (disk != null && reason instanceof ExceptionFailure failure) {
            if (failure.exception()
                    .exists(cause -> StorageFailure.diskFull(cause).isPresent())) {
                diskFull.set(true);
            }
            disk.begin();
        } else if (disk != null && reason instanceof FetchFailed) {
            // An executor whose blocks cannot be read keeps making them again, and is never idle.
            disk.begin();
        }
    }

    @Override
    public void shutdown() {
        timer.shutdownNow();
        if (disk != null) {
            disk.close();
        }
    }

    /**
     * Checks the disk and sends a heartbeat. If the disk hangs it sends none, so that the driver treats it as frozen.
     */
    private void poll(PluginContext context) {
        try {
            Health health = disk.poll(idleness.sinceLastPoll(Stream.of(ProcessHandle.current())));
            if (health != Health.HUNG) {
                follow(sendHeartbeat(context, diskFull.getAndSet(false) || health == Health.BROKEN));
            }
        } catch (Exception | OutOfMemoryError e) {
            reached = Set.of();
            unreachable = Set.of();
            LoggerFactory.getLogger(ExecutorAgent.class).warn("Could not send a heartbeat to the driver: " + e);
        }
    }

    private HeartbeatResponse sendHeartbeat(PluginContext context, boolean badDisk) throws Exception {
        Heartbeat heartbeat = new Heartbeat(executor.asPeer(), executor.proxy(), reached, unreachable, badDisk);
        return codec.response(context.ask(codec.request(heartbeat)));
    }

    private void follow(HeartbeatResponse response) throws IOException {
        ResilientFileSystem.avoid(response.addressesToAvoid());
        executor.use(response.routes());
        unreachable = PortProbe.unanswered(response.peersToProbe());
        reached = response.peersToProbe().stream()
                .map(Peer::id)
                .filter(id -> !unreachable.contains(id))
                .collect(toSet());
    }
}
