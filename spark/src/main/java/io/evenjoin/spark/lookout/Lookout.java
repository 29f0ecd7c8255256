package io.evenjoin.spark.lookout;

import io.evenjoin.storage.commit.Daemons;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.detour.Detours;
import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.ExceptionFailure;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskFailedReason;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.storage.BlockManagerId;
import org.slf4j.LoggerFactory;

/** An executor's part of {@link LookoutPlugin}. */
final class Lookout implements ExecutorPlugin {
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("evenjoin-lookout"));
    private final AtomicBoolean diskFilled = new AtomicBoolean();
    private Set<String> unreachable = Set.of();

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Should it die, the driver finds this worker silent.
    public void init(PluginContext context, Map<String, String> fromDriver) {
        timer.scheduleWithFixedDelay(() -> look(context), 0, Reachability.TICK.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onTaskFailed(TaskFailedReason reason) {
        if (reason instanceof ExceptionFailure failure
                && failure.exception()
                        .exists(cause -> StorageFailure.diskFull(cause).isPresent())) {
            diskFilled.set(true);
        }
    }

    @Override
    public void shutdown() {
        timer.shutdownNow();
    }

    private void look(PluginContext context) {
        try {
            BlockManagerId shuffle = SparkEnv.get().blockManager().shuffleServerId();
            String address = InetAddress.getByName(shuffle.host()).getHostAddress();
            Peer self = new Peer(context.executorID(), address, shuffle.port());
            Sighting sighting = new Sighting(self, unreachable, diskFilled.getAndSet(false));
            Orders orders = Wire.unpack(context.ask(Wire.pack(sighting)), Orders.class);
            Detours.avoid(orders.addressesToAvoid());
            unreachable = Knocks.unanswered(orders.peersToTry());
        } catch (Exception | OutOfMemoryError e) {
            unreachable = Set.of();
            LoggerFactory.getLogger(Lookout.class).warn("Could not report to the driver: " + e);
        }
    }
}
