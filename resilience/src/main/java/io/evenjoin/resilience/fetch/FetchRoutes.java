package io.evenjoin.resilience.fetch;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the driver has told an executor about fetching from the others.
 *
 * @param ofSuspects for each executor with broken links, some healthy proxies that reach it
 * @param others any healthy proxies
 * @param dead the executors whose map output is being made again
 */
public record FetchRoutes(Map<String, List<Proxy>> ofSuspects, List<Proxy> others, Set<String> dead)
        implements Serializable {
    static final FetchRoutes NONE = new FetchRoutes(Map.of(), List.of(), Set.of());

    public Stream<Proxy> proxies() {
        return Stream.concat(others.stream(), ofSuspects.values().stream().flatMap(List::stream));
    }

    boolean isSuspect(String executor) {
        return ofSuspects.containsKey(executor);
    }

    /** The most promising proxy comes first. */
    List<Proxy> between(String reader, String holder) {
        List<Proxy> all = new ArrayList<>(ofSuspects.getOrDefault(holder, List.of()));
        all.addAll(ofSuspects.getOrDefault(reader, List.of()));
        all.addAll(others);
        all.removeIf(
                proxy -> proxy.executor().equals(reader) || proxy.executor().equals(holder));
        return all;
    }
}
