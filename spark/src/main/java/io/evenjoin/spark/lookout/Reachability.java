package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.toSet;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.storage.commit.Daemons;
import io.evenjoin.storage.detour.Detours;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.slf4j.LoggerFactory;

/** The driver's part of {@link LookoutPlugin}. */
public final class Reachability implements DriverPlugin {
    static final Duration TICK = Duration.ofSeconds(1);

    /** While all is well, the cost grows with the workers and not with their square. */
    private static final int RANDOM_PEERS = 2;

    /** A process has one Spark application at a time. */
    private static volatile Set<String> cutOff = Set.of();

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("evenjoin-reachability"));
    private final Verdicts verdicts = new Verdicts();
    private final Map<String, Peer> everSeen = new HashMap<>();
    private SparkContext spark;
    private List<Peer> peers = List.of();
    private List<Peer> suspects = List.of();
    private Set<String> addressesToAvoid = Set.of();

    Reachability() {}

    /** The executors that Spark still has but that must not be used. None without the plugin. */
    public static Set<String> cutOff() {
        return cutOff;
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
            timer.scheduleWithFixedDelay(() -> tick(registered(spark)), 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public Object receive(Object message) throws IOException, ClassNotFoundException {
        return Wire.pack(answer(Wire.unpack(message, Sighting.class)));
    }

    private synchronized Orders answer(Sighting sighting) {
        Peer from = sighting.from();
        everSeen.put(from.id(), from);
        verdicts.hear(from.id(), sighting.unreachable());
        if (sighting.diskFilled()) {
            verdicts.hearOfFullDisk(from.id());
        }
        Stream<Peer> failed = sighting.unreachable().stream().map(everSeen::get).filter(peers::contains);
        List<Peer> toTry = Stream.of(failed, suspects.stream(), randomPeers())
                .flatMap(some -> some)
                .filter(peer -> !peer.equals(from))
                .distinct()
                .toList();
        return new Orders(toTry, addressesToAvoid);
    }

    @Override
    public synchronized void shutdown() {
        timer.shutdownNow();
        cutOff = Set.of();
        Detours.avoid(Set.of());
    }

    private synchronized void tick(Set<String> registered) {
        if (timer.isShutdown()) {
            return;
        }
        verdicts.tick(registered);
        peers = known(registered).toList();
        suspects = known(verdicts.suspects()).toList();
        // From the first doubt, so that every executor has heard by the time that tasks are placed anew.
        Set<String> doubted = verdicts.doubted();
        Set<String> sound = peers.stream()
                .filter(peer -> !doubted.contains(peer.id()))
                .map(Peer::address)
                .collect(toSet());
        addressesToAvoid = everSeen.values().stream()
                .map(Peer::address)
                .filter(address -> !sound.contains(address))
                .collect(toSet());
        Detours.avoid(addressesToAvoid);
        if (!verdicts.cutOff().equals(cutOff)) {
            cutOff = verdicts.cutOff();
            LoggerFactory.getLogger(Reachability.class).warn("Executors now cut off: " + cutOff);
        }
    }

    private Stream<Peer> known(Set<String> ids) {
        return ids.stream().filter(everSeen::containsKey).map(everSeen::get);
    }

    private Stream<Peer> randomPeers() {
        return peers.isEmpty()
                ? Stream.empty()
                : ThreadLocalRandom.current()
                        .ints(RANDOM_PEERS, 0, peers.size())
                        .mapToObj(peers::get);
    }

    private static Set<String> registered(SparkContext spark) {
        return new HashSet<>(asJava(spark.getExecutorIds()));
    }
}
