package io.evenjoin.resilience;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.resilience.detector.HealthCoordinator;
import io.evenjoin.resilience.hdfs.DataNodeExclusion;
import io.evenjoin.resilience.shim.ResilientShuffleManager;
import io.evenjoin.resilience.shim.SchedulerControl;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The driver's part of {@link ResiliencePlugin}. It answers heartbeats, and acts on the failure detector's findings.
 */
final class DriverAgent implements DriverPlugin {
    static final Duration TICK = Duration.ofSeconds(1);
    private static final Logger LOG = LoggerFactory.getLogger(DriverAgent.class);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("evenjoin-failure-detector"));
    private final HealthCoordinator coordinator = new HealthCoordinator();
    private final HeartbeatCodec.OfDriver codec = new HeartbeatCodec.OfDriver();
    private SparkContext spark;
    private Set<String> excluded = Set.of();
    private Set<String> dead = Set.of();

    /** An external shuffle service goes on serving the output of an executor that was removed. */
    private boolean hasShuffleService;

    /** The executors whose map output no reader should wait for. */
    private volatile Set<String> withoutOutput = Set.of();

    /**
     * Spark makes its shuffle manager after this call, and hands the setting on to the executors. Those of Spark 3 make
     * theirs before they have the application's jars, and would die if it were ours.
     */
    @Override
    public Map<String, String> init(SparkContext spark, PluginContext context) {
        this.spark = spark;
        hasShuffleService = context.conf().getBoolean("spark.shuffle.service.enabled", false);
        if (!spark.isLocal()) {
            FaultSettings.addTo(context.conf());
        }
        if (!spark.isLocal() && !spark.version().startsWith("3.")) {
            context.conf().setIfMissing("spark.shuffle.manager", ResilientShuffleManager.class.getName());
        }
        return Map.of();
    }

    /** Unlike {@link #init}, this is called once Spark has a scheduler. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A tick logs its own failure.
    public void registerMetrics(String applicationId, PluginContext context) {
        if (!spark.isLocal()) {
            SchedulerControl scheduler = new SchedulerControl(spark);
            timer.scheduleWithFixedDelay(() -> tick(scheduler), 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public Object receive(Object message) throws IOException, ClassNotFoundException {
        return codec.answer(message, heartbeat -> coordinator.respond(heartbeat, withoutOutput));
    }

    @Override
    public synchronized void shutdown() {
        timer.shutdownNow();
        DataNodeExclusion.avoid(Set.of());
    }

    /** An exception must not end the timer, or an excluded executor would never be readmitted. */
    private synchronized void tick(SchedulerControl scheduler) {
        try {
            if (!timer.isShutdown()) {
                detectAndAct(scheduler);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.warn("The failure detector has missed a tick", e);
        }
    }

    private void detectAndAct(SchedulerControl scheduler) {
        coordinator.tick(scheduler.registeredExecutors());
        DataNodeExclusion.avoid(coordinator.addressesToAvoid());
        Set<String> nowExcluded = scheduler.exclude(coordinator.excluded());
        Set<String> nowDead =
                coordinator.dead().stream().filter(nowExcluded::contains).collect(toSet());
        Set<String> lost = withLostOutput(nowDead, scheduler);
        scheduler.unregisterMapOutput(lost);
        if (!nowExcluded.equals(excluded) || !nowDead.equals(dead)) {
            LOG.warn("Executors now excluded: {}; of these, dead: {}", nowExcluded, nowDead);
        }
        excluded = nowExcluded;
        dead = nowDead;
        withoutOutput = hasShuffleService
                ? lost
                : Stream.concat(lost.stream(), coordinator.removed().stream()).collect(toSet());
    }

    /** A shuffle service outlives an executor, and one that is not on the executor's machine outlives that too. */
    private Set<String> withLostOutput(Set<String> executors, SchedulerControl scheduler) {
        if (executors.isEmpty() || scheduler.storesShuffleReliably() || scheduler.needsUnrepeatableShuffle()) {
            return Set.of();
        }
        return hasShuffleService
                ? coordinator.deadWithTheirServers().stream()
                        .filter(executors::contains)
                        .collect(toSet())
                : executors;
    }
}
