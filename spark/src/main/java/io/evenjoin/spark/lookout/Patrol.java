package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Turns the lookouts' sightings into {@link Verdicts}, and those into their next orders. */
final class Patrol {
    /** While all is well, the cost grows with the workers and not with their square. */
    private static final int RANDOM_PEERS = 2;

    /** Enough to judge a suspect. If all tried it, a machine that is in trouble would get hundreds of connections a second. */
    private static final double KNOCKS_PER_SUSPECT = 16;

    private final Verdicts verdicts = new Verdicts();
    private final Appointments appointments = new Appointments();
    /** An id goes with its executor: a master that has restarted gives it out again, perhaps on another machine. */
    private final Map<String, Peer> peersById = new HashMap<>();

    private final Set<String> addressesEverSeen = new HashSet<>();
    private List<Peer> peers = List.of();
    private List<Peer> suspects = List.of();
    private Set<String> addressesToAvoid = Set.of();

    synchronized Orders answer(Sighting sighting) {
        Peer from = sighting.from();
        peersById.put(from.id(), from);
        addressesEverSeen.add(from.address());
        appointments.enrol(sighting.relay());
        verdicts.hear(from.id(), sighting.reached(), sighting.unreachable());
        if (sighting.badDisk()) {
            verdicts.hearOfBadDisk(from.id());
        }
        Stream<Peer> someSuspects = Stream.concat(known(sighting.unreachable()), suspects.stream())
                .distinct()
                .filter(any -> ThreadLocalRandom.current().nextDouble() * peers.size() < KNOCKS_PER_SUSPECT);
        List<Peer> toTry = Stream.of(someSuspects, known(appointments.wardsOf(from.id())), randomPeers())
                .flatMap(some -> some)
                .filter(peer -> !peer.equals(from))
                .distinct()
                .toList();
        return new Orders(toTry, addressesToAvoid, appointments.relaysFor(from.id()));
    }

    /** @param registered the executors that Spark still has */
    synchronized void tick(Set<String> registered) {
        peersById.keySet().retainAll(registered);

        verdicts.tick(registered);
        peers = List.copyOf(peersById.values());
        suspects = known(verdicts.suspects()).toList();
        // From the first doubt, so that every executor has heard by the time that tasks are placed anew.
        Set<String> doubted = verdicts.doubted();
        List<String> sound = peersById.keySet().stream()
                .sorted()
                .filter(id -> !doubted.contains(id))
                .toList();
        Set<String> soundAddresses =
                sound.stream().map(id -> peersById.get(id).address()).collect(toSet());
        addressesToAvoid = addressesEverSeen.stream()
                .filter(address -> !soundAddresses.contains(address))
                .collect(toSet());
        appointments.renew(sound, verdicts.witnesses());
    }

    synchronized Set<String> lost() {
        return verdicts.lost();
    }

    synchronized Set<String> cutOff() {
        return verdicts.cutOff();
    }

    synchronized Set<String> addressesToAvoid() {
        return addressesToAvoid;
    }

    private Stream<Peer> known(Set<String> ids) {
        return ids.stream().filter(peersById::containsKey).map(peersById::get);
    }

    private Stream<Peer> randomPeers() {
        return peers.isEmpty()
                ? Stream.empty()
                : ThreadLocalRandom.current()
                        .ints(RANDOM_PEERS, 0, peers.size())
                        .mapToObj(peers::get);
    }
}
