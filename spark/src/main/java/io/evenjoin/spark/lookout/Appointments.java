package io.evenjoin.spark.lookout;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.spark.fetch.Relays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the relays. One keeps its office for as long as it can, because every reader must connect to its successor. */
final class Appointments {
    private static final int RELAYS_EACH = 3;

    private final Map<String, Relays.Address> addresses = new HashMap<>();
    private Map<String, List<Relays.Address>> nearDoubted = Map.of();
    private List<String> sound = List.of();

    void enrol(Relays.Address relay) {
        addresses.put(relay.executor(), relay);
    }

    /**
     * @param nowSound sorted
     * @param witnesses for each worker in doubt, the sound ones that have just reached it
     */
    void renew(List<String> nowSound, Map<String, List<String>> witnesses) {
        sound = nowSound;
        Map<String, List<Relays.Address>> renewed = new HashMap<>();
        witnesses.forEach((doubted, ids) -> {
            List<Relays.Address> able =
                    new ArrayList<>(ids.stream().map(addresses::get).toList());
            Collections.shuffle(able);
            Stream<Relays.Address> inOffice =
                    nearDoubted.getOrDefault(doubted, List.of()).stream().filter(able::contains);
            renewed.put(
                    doubted,
                    Stream.concat(inOffice, able.stream())
                            .distinct()
                            .limit(RELAYS_EACH)
                            .toList());
        });
        nearDoubted = renewed;
    }

    /** Those that this worker is a relay for, and so must keep trying. */
    Set<String> wardsOf(String worker) {
        return nearDoubted.keySet().stream()
                .filter(doubted -> nearDoubted.get(doubted).contains(addresses.get(worker)))
                .collect(toSet());
    }

    /** Its own relays are the next few sound workers. */
    Relays relaysFor(String worker) {
        int next = Math.abs(Collections.binarySearch(sound, worker) + 1);
        return new Relays(
                nearDoubted,
                IntStream.range(next, next + Math.min(RELAYS_EACH, sound.size()))
                        .mapToObj(index -> addresses.get(sound.get(index % sound.size())))
                        .toList());
    }
}
