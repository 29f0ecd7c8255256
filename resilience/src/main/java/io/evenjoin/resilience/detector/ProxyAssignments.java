package io.evenjoin.resilience.detector;

import io.evenjoin.resilience.fetch.FetchRoutes;
import io.evenjoin.resilience.fetch.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the fetch proxies for each executor. Assignments are sticky, because a change makes every reader reconnect.
 */
final class ProxyAssignments {
    private static final int PROXIES_EACH = 3;

    private final Map<String, Proxy> byExecutor = new HashMap<>();
    private Map<String, List<Proxy>> ofSuspects = Map.of();
    private final Map<Proxy, Set<String>> suspectsByProxy = new HashMap<>();
    private List<String> healthy = List.of();

    void register(Proxy proxy) {
        byExecutor.put(proxy.executor(), proxy);
    }

    /**
     * @param nowHealthy sorted
     * @param witnesses for each suspect, the healthy executors that have just reached it
     */
    void update(List<String> nowHealthy, Map<String, List<String>> witnesses) {
        healthy = nowHealthy;
        Map<String, List<Proxy>> updated = new HashMap<>();
        witnesses.forEach((suspect, ids) -> {
            List<Proxy> able = new ArrayList<>(ids.stream().map(byExecutor::get).toList());
            Collections.shuffle(able);
            Stream<Proxy> kept =
                    ofSuspects.getOrDefault(suspect, List.of()).stream().filter(able::contains);
            updated.put(
                    suspect,
                    Stream.concat(kept, able.stream())
                            .distinct()
                            .limit(PROXIES_EACH)
                            .toList());
        });
        ofSuspects = updated;
        suspectsByProxy.clear();
        updated.forEach((suspect, proxies) -> proxies.forEach(proxy ->
                suspectsByProxy.computeIfAbsent(proxy, any -> new HashSet<>()).add(suspect)));
    }

    /** The suspects that this executor is a proxy for, and so must keep probing. */
    Set<String> suspectsServedBy(String executor) {
        return suspectsByProxy.getOrDefault(byExecutor.get(executor), Set.of());
    }

    /** An executor's own proxies are the next few healthy ones. */
    FetchRoutes routesFor(String executor, Set<String> dead) {
        int next = Math.abs(Collections.binarySearch(healthy, executor) + 1);
        List<Proxy> own = IntStream.range(next, next + Math.min(PROXIES_EACH, healthy.size()))
                .mapToObj(index -> byExecutor.get(healthy.get(index % healthy.size())))
                .toList();
        return new FetchRoutes(ofSuspects, own, dead);
    }
}
