package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The units of one kind that no attempt owns. A worker gets first those whose input it has, then those that lie
 * everywhere, then those of other workers, and last those that another attempt is fetching ahead.
 *
 * <p>Large units go first, so that the cores finish together. Those of about one size keep the plan's order, in which
 * the buckets follow their hashes.
 */
final class UnitQueue {
    private final List<TaskCost> costs;
    private final boolean heedsLocations;

    /** A unit may be in several of the queues below. Each drops it when it comes to the front and is not in this set. */
    private final BitSet free = new BitSet();

    private final Map<String, Deque<Integer>> byLocation = new HashMap<>();
    private final Deque<Integer> anywhere = new ArrayDeque<>();
    private final Deque<Integer> located = new ArrayDeque<>();
    private final Set<Integer> fetchedAhead = new LinkedHashSet<>();
    private final double totalLoad;
    private int size;

    UnitQueue(List<Integer> units, List<TaskCost> costs, boolean heedsLocations) {
        this.costs = costs;
        this.heedsLocations = heedsLocations;
        totalLoad = Math.max(1, units.stream().mapToDouble(this::load).sum());
        double typical = typicalLoad(units);
        List<Integer> ordered = units.stream()
                .sorted(Comparator.comparingLong(unit -> Math.round(Math.log(typical / load(unit)) / Math.log(2))))
                .toList();
        for (int index = ordered.size() - 1; index >= 0; index--) {
            addFirst(ordered.get(index));
        }
    }

    /** The load of all units of this kind, owned or not. */
    double totalLoad() {
        return totalLoad;
    }

    int size() {
        return size;
    }

    int fetchedAhead() {
        return fetchedAhead.size();
    }

    /** The next unit that is as near to this executor as to any other. */
    Optional<Integer> nearest(Worker executor) {
        return first(byLocation.get(executor.name()))
                .or(() -> first(byLocation.get(executor.host())))
                .or(() -> first(anywhere));
    }

    Optional<Integer> any() {
        return first(anywhere)
                .or(() -> first(located))
                .or(() -> fetchedAhead.stream().findFirst());
    }

    /** Keeps a unit for the attempt that fetches it, as long as the others have anything else to do. */
    void setAside(int unit) {
        free.clear(unit);
        fetchedAhead.add(unit);
    }

    boolean isSetAside(int unit) {
        return fetchedAhead.contains(unit);
    }

    void remove(int unit) {
        free.clear(unit);
        fetchedAhead.remove(unit);
        size--;
    }

    void addFirst(int unit) {
        free.set(unit);
        size++;
        List<String> locations = heedsLocations ? costs.get(unit).locations() : List.of();
        (locations.isEmpty() ? anywhere : located).addFirst(unit);
        locations.forEach(location ->
                byLocation.computeIfAbsent(location, any -> new ArrayDeque<>()).addFirst(unit));
    }

    private Optional<Integer> first(Deque<Integer> queue) {
        while (queue != null && !queue.isEmpty() && !free.get(queue.element())) {
            queue.remove();
        }
        return Optional.ofNullable(queue).map(Deque::peek);
    }

    /** Half of the load is in units up to this size. Where buckets have most of it, they are all near that size. */
    private double typicalLoad(List<Integer> units) {
        double sum = 0;
        for (double load : units.stream().mapToDouble(this::load).sorted().toArray()) {
            sum += load;
            if (2 * sum >= totalLoad) {
                return load;
            }
        }
        return 1;
    }

    private double load(int unit) {
        return Math.max(1, costs.get(unit).load());
    }
}
