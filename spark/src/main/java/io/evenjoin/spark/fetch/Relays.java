package io.evenjoin.spark.fetch;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Who may fetch for an executor that cannot reach another.
 *
 * @param nearDoubted for each executor with broken links, some sound ones that reach it
 * @param others any sound ones
 */
public record Relays(Map<String, List<Address>> nearDoubted, List<Address> others) implements Serializable {
    static final Relays NONE = new Relays(Map.of(), List.of());

    /** Where an executor takes errands from its peers. */
    public record Address(String executor, String host, int port) implements Serializable {}

    boolean doubts(String executor) {
        return nearDoubted.containsKey(executor);
    }

    Stream<Address> all() {
        return Stream.concat(others.stream(), nearDoubted.values().stream().flatMap(List::stream));
    }

    /** The most promising first. */
    List<Address> between(String reader, String holder) {
        List<Address> all = new ArrayList<>(nearDoubted.getOrDefault(holder, List.of()));
        all.addAll(nearDoubted.getOrDefault(reader, List.of()));
        all.addAll(others);
        all.removeIf(relay -> relay.executor.equals(reader) || relay.executor.equals(holder));
        return all;
    }
}
