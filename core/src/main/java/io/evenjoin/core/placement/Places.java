package io.evenjoin.core.placement;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Says which executors count as one worker. A worker is a place, named after its first executor. An executor that comes
 * while a place is vacant inherits it, at any address, and prefers one that its own host has had. Otherwise a machine
 * could hide any load by restarting, and each new pod would lower the average. An executor is no successor
 * of one that was alive when it came.
 */
final class Places {
    private final Set<Worker> places = new LinkedHashSet<>();
    private final Map<Worker, Worker> byExecutor = new LinkedHashMap<>();
    private final List<Worker> added = new ArrayList<>();
    private final boolean onePerHost;
    private Set<Worker> vacant = new LinkedHashSet<>();

    /** For each executor, the number of the census that first found it up. */
    private final Map<Worker, Long> arrivals = new HashMap<>();

    /** For each place, the last census at which its executor was surely alive. One that is up may have died unnoticed. */
    private final Map<Worker, Long> lastAlive = new HashMap<>();

    private long census;

    Places(List<Worker> atStart, boolean onePerHost) {
        this.onePerHost = onePerHost;
        atStart.forEach(this::open);
    }

    /** Gives a place to each of the free executors. The others keep the place that they have, if any. */
    void seat(List<Worker> up, List<Worker> free) {
        census++;
        up.forEach(executor -> arrivals.putIfAbsent(executor, census));
        vacant = new LinkedHashSet<>(places);
        up.forEach(executor -> vacant.remove(byExecutor.get(executor)));
        for (Worker executor : free) {
            if (!byExecutor.containsKey(executor)) {
                onHostOf(executor).ifPresent(place -> inherit(executor, place));
            }
        }
        free.forEach(this::seat);
        List.copyOf(vacant).forEach(this::mergeWithEarlySuccessor);
        separate(up);
    }

    void seat(Worker executor) {
        if (!byExecutor.containsKey(executor)) {
            placeFor(executor).ifPresentOrElse(place -> inherit(executor, place), () -> {
                open(executor);
                added.add(executor);
            });
        }
    }

    /** Takes note that an executor has finished a task since the census before the last. */
    void noteAlive(Worker executor) {
        lastAlive.merge(of(executor), census - 1, Math::max);
    }

    List<Worker> executors() {
        return List.copyOf(byExecutor.keySet());
    }

    List<Worker> all() {
        return List.copyOf(places);
    }

    int count() {
        return places.size();
    }

    /** The executor may have come, or come and gone, since the last {@link #seat}. */
    Worker of(Worker executor) {
        return Optional.ofNullable(byExecutor.get(executor))
                .or(() -> placeFor(executor))
                .orElse(executor);
    }

    private Optional<Worker> placeFor(Worker newcomer) {
        return onHostOf(newcomer)
                .or(() -> vacant.stream()
                        .filter(place -> maySucceed(newcomer, place))
                        .findFirst());
    }

    private Optional<Worker> onHostOf(Worker newcomer) {
        return byExecutor.entrySet().stream()
                .filter(seated -> seated.getKey().host().equals(newcomer.host()))
                .map(Map.Entry::getValue)
                .filter(place -> onePerHost || (vacant.contains(place) && maySucceed(newcomer, place)))
                .findFirst();
    }

    private boolean maySucceed(Worker executor, Worker place) {
        return arrivals.getOrDefault(executor, Long.MAX_VALUE) > lastAlive.get(place);
    }

    private void open(Worker executor) {
        places.add(executor);
        inherit(executor, executor);
    }

    private void inherit(Worker executor, Worker place) {
        byExecutor.put(executor, place);
        lastAlive.merge(place, arrivals.getOrDefault(executor, census + 1), Math::max);
        vacant.remove(place);
    }

    /**
     * A restarted executor may appear before its predecessor is known to be lost. On another host, such an executor
     * cannot be told from one that has enlarged the cluster, so the place stays vacant for the next.
     */
    private void mergeWithEarlySuccessor(Worker place) {
        added.stream()
                .filter(each -> each.host().equals(place.host()) && !vacant.contains(each) && maySucceed(each, place))
                .findFirst()
                .ifPresent(successor -> {
                    added.remove(successor);
                    places.remove(successor);
                    lastAlive.put(place, lastAlive.get(successor));
                    vacant.remove(place);
                    byExecutor.replaceAll((executor, before) -> before.equals(successor) ? place : before);
                });
    }

    /** If a machine comes back, the heir of its place turns out to be one more worker, and takes its own load along. */
    private void separate(List<Worker> up) {
        up.stream()
                .filter(byExecutor::containsKey)
                .collect(groupingBy(byExecutor::get))
                .forEach((place, executors) -> {
                    boolean isBack =
                            executors.stream().anyMatch(each -> each.host().equals(place.host()));
                    String keeper = isBack ? place.host() : executors.get(0).host();
                    executors.stream()
                            .filter(each -> !each.host().equals(keeper))
                            .forEach(this::open);
                });
    }
}
