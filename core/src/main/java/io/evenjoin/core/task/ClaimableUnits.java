package io.evenjoin.core.task;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The units of a stage whose tasks claim them one at a time. A unit is known by its index.
 *
 * @param units each as a task of its own, with the buckets in the order of their hashes
 * @param sizes how much of a full task each unit makes
 * @param mostTasks how many tasks at once the stage is worth
 * @param steps a number for each unit. Lower numbers go first, and no attempt takes units with different ones.
 */
public record ClaimableUnits(List<Task> units, List<Double> sizes, int mostTasks, List<Integer> steps) {
    /** All in one step. */
    public ClaimableUnits(List<Task> units, List<Double> sizes, int mostTasks) {
        this(units, sizes, mostTasks, Collections.nCopies(units.size(), 0));
    }

    public ClaimableUnits inSteps(List<Integer> byUnit) {
        return new ClaimableUnits(units, sizes, mostTasks, byUnit);
    }

    public int count() {
        return units.size();
    }

    public WorkUnit unit(int index) {
        return units.get(index).units().get(0);
    }

    /** Returns the same units, with sizes that make them fill about so many tasks or more, if they are worth that. */
    public ClaimableUnits inAtLeast(int tasks) {
        double taskLoad = Math.max(1, TaskCost.sum(costs()).load()) / Math.min(tasks, mostTasks);
        return new ClaimableUnits(
                units,
                IntStream.range(0, count())
                        .mapToObj(unit ->
                                Math.max(sizes.get(unit), units.get(unit).cost().load() / taskLoad))
                        .toList(),
                mostTasks,
                steps);
    }

    public List<TaskCost> costs() {
        return units.stream().map(Task::cost).toList();
    }
}
