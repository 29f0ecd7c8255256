package io.evenjoin.resilience.detector;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Feeds heartbeats to the {@link FailureDetector}, and tells each executor whom to probe, avoid and fetch through. */
public final class HealthCoordinator {
    /** Each executor probes only a few healthy peers, so the cost is linear in the size of the cluster. */
    private static final int RANDOM_PEERS = 2;

    /**
     * How many executors probe each target. If all did, a failing machine would get hundreds of connections a second.
     */
    private static final double PROBES_PER_TARGET = 16;

    private final FailureDetector detector = new FailureDetector();
    private final ProxyAssignments proxies = new ProxyAssignments();
    /** An id is forgotten with its executor: a restarted master may give it out again on another machine. */
    private final Map<String, Peer> peersById = new HashMap<>();

    private final Set<String> removed = new HashSet<>();
    private final Set<String> addressesEverSeen = new HashSet<>();
    private List<Peer> peers = List.of();
    private Set<String> targetIds = Set.of();
    private List<Peer> probeTargets = List.of();
    private Set<String> addressesToAvoid = Set.of();

    /** @param unregistered the dead executors whose map output Spark has been told to forget */
    public synchronized HeartbeatResponse respond(Heartbeat heartbeat, Set<String> unregistered) {
        Peer from = heartbeat.from();
        peersById.put(from.id(), from);
        addressesEverSeen.add(from.address());
        proxies.register(heartbeat.proxy());
        detector.record(from.id(), heartbeat.reached(), heartbeat.unreachable());
        if (heartbeat.badDisk()) {
            detector.recordBadDisk(from.id());
        }
        List<Peer> newTargets = known(heartbeat.unreachable())
                .filter(peer -> !targetIds.contains(peer.id()))
                .toList();
        Stream<Peer> someTargets = Stream.concat(someOf(newTargets), someOf(probeTargets));
        List<Peer> toProbe = Stream.of(someTargets, known(proxies.suspectsServedBy(from.id())), randomPeers())
                .flatMap(some -> some)
                .filter(peer -> !peer.equals(from))
                .distinct()
                .toList();
        return new HeartbeatResponse(toProbe, addressesToAvoid, proxies.routesFor(from.id(), unregistered));
    }

    /** @param registered the executors that Spark still has */
    public synchronized void tick(Set<String> registered) {
        removed.addAll(peersById.keySet());
        removed.removeAll(registered);
        peersById.keySet().retainAll(registered);

        detector.tick(registered);
        peers = List.copyOf(peersById.values());
        targetIds = detector.probeTargets();
        probeTargets = known(targetIds).toList();
        // Mere suspects are avoided too, so that every executor knows by the time that their tasks run again.
        Set<String> suspects = detector.suspects();
        List<String> healthy = peersById.keySet().stream()
                .sorted()
                .filter(id -> !suspects.contains(id))
                .toList();
        Set<String> healthyAddresses =
                healthy.stream().map(id -> peersById.get(id).address()).collect(toSet());
        addressesToAvoid = addressesEverSeen.stream()
                .filter(address -> !healthyAddresses.contains(address))
                .collect(toSet());
        proxies.update(healthy, detector.witnesses());
    }

    public synchronized Set<String> dead() {
        return detector.dead();
    }

    public synchronized Set<String> deadWithTheirServers() {
        return detector.deadWithTheirServers();
    }

    /**
     * The executors that Spark once had and has removed. The port of one whose disk hangs may stay open, and never
     * answer.
     */
    public synchronized Set<String> removed() {
        return Set.copyOf(removed);
    }

    public synchronized Set<String> excluded() {
        return detector.excluded();
    }

    public synchronized Set<String> addressesToAvoid() {
        return addressesToAvoid;
    }

    private Stream<Peer> known(Set<String> ids) {
        return ids.stream().filter(peersById::containsKey).map(peersById::get);
    }

    /**
     * Draws each target with the chance that gives it {@link #PROBES_PER_TARGET} probes from all executors together. It
     * draws the gaps between the chosen ones, so that its time does not grow with the targets that it skips.
     */
    private Stream<Peer> someOf(List<Peer> targets) {
        if (peers.size() <= PROBES_PER_TARGET) {
            return targets.stream();
        }
        double rate = -Math.log1p(-PROBES_PER_TARGET / peers.size());
        LongSupplier gap = () -> (long) (ThreadLocalRandom.current().nextExponential() / rate);
        return LongStream.iterate(gap.getAsLong(), at -> at < targets.size(), at -> at + 1 + gap.getAsLong())
                .mapToObj(at -> targets.get((int) at));
    }

    private Stream<Peer> randomPeers() {
        return peers.isEmpty()
                ? Stream.empty()
                : ThreadLocalRandom.current()
                        .ints(RANDOM_PEERS, 0, peers.size())
                        .mapToObj(peers::get);
    }
}
