package io.evenjoin.core.placement;

import static java.util.stream.Collectors.partitioningBy;

import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.TaskCost;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The units of a stage that no attempt owns, in one {@link UnitQueue} for products and one for the rest. A product's
 * pairs take far less time than rows that are read. So each worker takes the kind of which it has the smaller part, and
 * its load stays in proportion to its time.
 */
final class UnclaimedUnits {
    private final List<TaskCost> costs;
    private final List<Double> sizes;
    private final UnitQueue products;
    private final UnitQueue others;
    private double fullTasks;

    /** @param own the indexes of the units of one step */
    UnclaimedUnits(ClaimableUnits units, List<Integer> own, boolean heedsLocations) {
        costs = units.costs();
        sizes = units.sizes();
        Map<Boolean, List<Integer>> byKind =
                own.stream().collect(partitioningBy(unit -> costs.get(unit).isProduct()));
        products = new UnitQueue(byKind.get(true), costs, heedsLocations);
        others = new UnitQueue(byKind.get(false), costs, heedsLocations);
        fullTasks = sizes.stream().mapToDouble(Double::doubleValue).sum();
    }

    int count() {
        return products.size() + others.size();
    }

    int fetchedAhead() {
        return products.fetchedAhead() + others.fetchedAhead();
    }

    boolean hasFreeUnits() {
        return count() > fetchedAhead();
    }

    /** How many tasks they would fill. */
    double fullTasks() {
        return fullTasks;
    }

    /** Returns the next unit of each kind, in the order in which this executor should try them. */
    List<Integer> candidates(Worker executor, ClaimedLoads.Load load) {
        return kinds(load)
                .flatMap(kind -> kind.nearest(executor).or(kind::any).stream())
                .toList();
    }

    /** Returns one unit of each kind. */
    List<Integer> candidates() {
        return Stream.of(others, products).flatMap(kind -> kind.any().stream()).toList();
    }

    /** Chooses the unit that an attempt fetches ahead. */
    Optional<Integer> setAside(Worker executor, ClaimedLoads.Load load) {
        Optional<Integer> next = kinds(load)
                .filter(kind -> kind.size() > kind.fetchedAhead())
                .findFirst()
                .flatMap(kind -> kind.nearest(executor));
        next.ifPresent(unit -> kindOf(unit).setAside(unit));
        return next;
    }

    boolean isSetAside(int unit) {
        return kindOf(unit).isSetAside(unit);
    }

    void remove(int unit) {
        kindOf(unit).remove(unit);
        fullTasks -= sizes.get(unit);
    }

    void addFirst(int unit) {
        kindOf(unit).addFirst(unit);
        fullTasks += sizes.get(unit);
    }

    private Stream<UnitQueue> kinds(ClaimedLoads.Load load) {
        double ofOthers = (load.taken().load() - load.ofProducts()) / others.totalLoad();
        return load.ofProducts() / products.totalLoad() <= ofOthers
                ? Stream.of(products, others)
                : Stream.of(others, products);
    }

    private UnitQueue kindOf(int unit) {
        return costs.get(unit).isProduct() ? products : others;
    }
}
