package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.spark.fetch.Courier;
import io.evenjoin.spark.fetch.Relays;
import io.evenjoin.spark.lookout.DiskProbe.Health;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.detour.Detours;
import io.evenjoin.storage.store.Daemons;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.util.Utils;
import org.slf4j.LoggerFactory;

/** An executor's part of {@link LookoutPlugin}. */
final class Lookout implements ExecutorPlugin {
    private static final int IDLE_LOOKS_UNTIL_HUNG = 12;

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("evenjoin-lookout"));
    private final AtomicBoolean diskFailed = new AtomicBoolean();
    private final Idleness idleness = new Idleness();
    private DiskProbe disk;
    private Relays.Address relay;
    private Set<String> reached = Set.of();
    private Set<String> unreachable = Set.of();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Should it die, the driver finds this worker silent.
    public void init(PluginContext context, Map<String, String> fromDriver) {
        disk = new DiskProbe(
                Stream.of(SparkEnv.get().blockManager().getLocalDiskDirs())
                        .map(Path::of)
                        .toList(),
                IDLE_LOOKS_UNTIL_HUNG);
        if (Utils.isLocalMaster(context.conf())) {
            return; // A local master has no peers, and at this point not even a port.
        }
        relay = Courier.start(SparkEnv.get());
        timer.scheduleWithFixedDelay(() -> look(context), 0, Reachability.TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Every peer waits for the blocks that this executor serves, and none for its task. It takes the JVM's options to matter. */
    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
    public void onTaskStart() {
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        if (reason instanceof ExceptionFailure failure) {
            if (failure.exception()
                    .exists(cause -> StorageFailure.diskFull(cause).isPresent())) {
                diskFailed.set(true);
            }
            disk.begin();
        }
    }

    @Override
    public void shutdown() {
        timer.shutdownNow();
        disk.close();
    }

    /** A worker whose disk hangs is as good as frozen, so it falls silent like one. */
    private void look(PluginContext context) {
        try {
            Health health = disk.look(idleness.sinceLastLook(Stream.of(ProcessHandle.current())));
            if (health != Health.HUNG) {
                report(context, diskFailed.getAndSet(false) || health == Health.BROKEN);
            }
        } catch (Exception | OutOfMemoryError e) {
            reached = Set.of();
            unreachable = Set.of();
            LoggerFactory.getLogger(Lookout.class).warn("Could not report to the driver: " + e);
        }
    }

    private void report(PluginContext context, boolean badDisk) throws Exception {
        BlockManagerId shuffle = SparkEnv.get().blockManager().shuffleServerId();
        String address = InetAddress.getByName(shuffle.host()).getHostAddress();
        Peer self = new Peer(context.executorID(), address, shuffle.port());
        Orders orders = Wire.unpack(
                context.ask(Wire.pack(new Sighting(self, relay, reached, unreachable, badDisk))), Orders.class);
        Detours.avoid(orders.addressesToAvoid());
        Courier.ofThisProcess().orElseThrow().use(orders.relays());
        unreachable = Knocks.unanswered(orders.peersToTry());
        reached = orders.peersToTry().stream()
                .map(Peer::id)
                .filter(id -> !unreachable.contains(id))
                .collect(toSet());
    }
}
