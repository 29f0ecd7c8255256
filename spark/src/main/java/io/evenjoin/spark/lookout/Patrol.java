package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.evenjoin.spark.fetch.Relays;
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

    private static final int RELAYS_NAMED = 3;

    private final Verdicts verdicts = new Verdicts();
    /** An id goes with its executor: a master that has restarted gives it out again, perhaps on another machine. */
    private final Map<String, Peer> peersById = new HashMap<>();

    private final Map<String, Relays.Address> relaysById = new HashMap<>();
    private final Set<String> addressesEverSeen = new HashSet<>();
    private List<Peer> peers = List.of();
    private List<Peer> suspects = List.of();
    private Set<String> addressesToAvoid = Set.of();
    private Map<String, List<Relays.Address>> relaysNearDoubted = Map.of();
    private List<String> sound = List.of();

    synchronized Orders answer(Sighting sighting) {
        Peer from = sighting.from();
        peersById.put(from.id(), from);
        addressesEverSeen.add(from.address());
        relaysById.put(from.id(), sighting.relay());
        verdicts.hear(from.id(), sighting.reached(), sighting.unreachable());
        if (sighting.badDisk()) {
            verdicts.hearOfBadDisk(from.id());
        }
        Stream<Peer> someSuspects = Stream.concat(known(sighting.unreachable()), suspects.stream())
                .distinct()
                .filter(any -> ThreadLocalRandom.current().nextDouble() * peers.size() < KNOCKS_PER_SUSPECT);
        List<Peer> toTry = Stream.concat(someSuspects, some(RANDOM_PEERS, peers))
                .filter(peer -> !peer.equals(from))
                .distinct()
                .toList();
        return new Orders(toTry, addressesToAvoid, new Relays(relaysNearDoubted, relaysAmong(sound)));
    }

    /** @param registered the executors that Spark still has */
    synchronized void tick(Set<String> registered) {
        peersById.keySet().retainAll(registered);
        relaysById.keySet().retainAll(registered);
        verdicts.tick(registered);
        peers = List.copyOf(peersById.values());
        suspects = known(verdicts.suspects()).toList();
        // From the first doubt, so that every executor has heard by the time that tasks are placed anew.
        Set<String> doubted = verdicts.doubted();
        sound = peersById.keySet().stream().filter(id -> !doubted.contains(id)).toList();
        Set<String> soundAddresses =
                sound.stream().map(id -> peersById.get(id).address()).collect(toSet());
        addressesToAvoid = addressesEverSeen.stream()
                .filter(address -> !soundAddresses.contains(address))
                .collect(toSet());
        relaysNearDoubted = verdicts.witnesses().entrySet().stream()
                .collect(toMap(Map.Entry::getKey, witnesses -> relaysAmong(witnesses.getValue())));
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

    private List<Relays.Address> relaysAmong(List<String> ids) {
        return some(RELAYS_NAMED, ids).distinct().map(relaysById::get).toList();
    }

    private static <T> Stream<T> some(int count, List<T> all) {
        return all.isEmpty()
                ? Stream.empty()
                : ThreadLocalRandom.current().ints(count, 0, all.size()).mapToObj(all::get);
    }
}
