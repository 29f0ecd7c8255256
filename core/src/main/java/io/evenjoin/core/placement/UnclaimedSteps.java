package io.evenjoin.core.placement;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.core.task.ClaimableUnits;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The {@link UnclaimedUnits} of each {@linkplain ClaimableUnits#steps step} of a stage. A new attempt begins with the
 * earliest step that has units left, and stays in it. No step waits for the one before.
 */
final class UnclaimedSteps {
    private final List<Integer> stepByUnit;
    private final Map<Integer, UnclaimedUnits> steps = new TreeMap<>();

    UnclaimedSteps(ClaimableUnits units, boolean heedsLocations) {
        stepByUnit = units.steps();
        IntStream.range(0, units.count())
                .boxed()
                .collect(groupingBy(stepByUnit::get))
                .forEach((step, own) -> steps.put(step, new UnclaimedUnits(units, own, heedsLocations)));
    }

    UnclaimedUnits stepOf(int unit) {
        return steps.get(stepByUnit.get(unit));
    }

    int count() {
        return steps.values().stream().mapToInt(UnclaimedUnits::count).sum();
    }

    int fetchedAhead() {
        return steps.values().stream().mapToInt(UnclaimedUnits::fetchedAhead).sum();
    }

    double fullTasks() {
        return steps.values().stream().mapToDouble(UnclaimedUnits::fullTasks).sum();
    }

    /** Whether an attempt of this step should make way for one of another. */
    boolean hasMovedOn(UnclaimedUnits step) {
        return step.count() == 0 || (!step.hasFreeUnits() && count() > fetchedAhead());
    }

    /** Returns the units that a new attempt should try, in order. */
    List<Integer> candidates(Worker executor, ClaimedLoads.Load load) {
        return steps.values().stream()
                .sorted(Comparator.comparing(step -> !step.hasFreeUnits()))
                .flatMap(step -> step.candidates(executor, load).stream())
                .toList();
    }

    List<Integer> candidates() {
        return steps.values().stream()
                .flatMap(step -> step.candidates().stream())
                .toList();
    }

    boolean isSetAside(int unit) {
        return stepOf(unit).isSetAside(unit);
    }

    void remove(int unit) {
        stepOf(unit).remove(unit);
    }

    void addFirst(int unit) {
        stepOf(unit).addFirst(unit);
    }
}
