package io.evenjoin.spark.lookout;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.storage.detour.Detours;
import io.evenjoin.storage.store.Daemons;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.LoggerFactory;

/** The driver's part of {@link LookoutPlugin}. */
public final class Reachability implements DriverPlugin {
    static final Duration TICK = Duration.ofSeconds(1);

    /** A process has one Spark application at a time. */
    private static volatile Set<String> cutOff = Set.of();

    private static volatile Set<String> lost = Set.of();

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("evenjoin-reachability"));
    private final Patrol patrol = new Patrol();
    private SparkContext spark;
    private SchedulerControl scheduler;

    Reachability() {}

    /** The executors that Spark still has but that must not be used. None without the plugin. */
    public static Set<String> cutOff() {
        return cutOff;
    }

    /** Those of them whose shuffle output is out of reach too. */
    public static Set<String> lost() {
        return lost;
    }

    /** The executors that Spark has and that are not lost. */
    public static Set<String> inReach(SparkContext spark) {
        Set<String> inReach = registered(spark);
        inReach.removeAll(lost);
        return inReach;
    }

    /** The executors that take tasks and can be used. */
    public static Set<String> usable(SparkContext spark) {
        Set<String> usable = registered(spark);
        usable.removeAll(cutOff);
        return usable;
    }

    @Override
    public Map<String, String> init(SparkContext spark, PluginContext context) {
        this.spark = spark;
        return Map.of();
    }

    /** Unlike {@link #init}, this is called once Spark has a scheduler. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // It fails only once Spark has stopped.
    public void registerMetrics(String applicationId, PluginContext context) {
        if (!spark.isLocal()) {
            scheduler = new SchedulerControl(spark);
            timer.scheduleWithFixedDelay(() -> tick(registered(spark)), 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public Object receive(Object message) throws IOException, ClassNotFoundException {
        return Wire.pack(patrol.answer(Wire.unpack(message, Sighting.class)));
    }

    @Override
    public synchronized void shutdown() {
        timer.shutdownNow();
        cutOff = Set.of();
        lost = Set.of();
        Detours.avoid(Set.of());
    }

    private synchronized void tick(Set<String> registered) {
        if (timer.isShutdown()) {
            return;
        }
        patrol.tick(registered);
        Detours.avoid(patrol.addressesToAvoid());
        Set<String> now = patrol.cutOff();
        if (!now.equals(cutOff) || !patrol.lost().equals(lost)) {
            lost = patrol.lost();
            cutOff = now;
            LoggerFactory.getLogger(Reachability.class).warn("Executors now lost: " + lost + "; cut off: " + now);
        }
        scheduler.apply(cutOff, lost);
    }

    private static Set<String> registered(SparkContext spark) {
        return new HashSet<>(asJava(spark.getExecutorIds()));
    }
}
