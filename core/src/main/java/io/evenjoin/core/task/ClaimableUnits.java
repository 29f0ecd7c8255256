package io.evenjoin.core.task;

import java.util.List;

/**
 * The units of a stage whose tasks claim them one at a time. A unit is known by its index.
 *
 * @param units each as a task of its own, with the buckets in the order of their hashes
 * @param sizes how much of a full task each unit makes
 * @param mostTasks how many tasks at once the stage is worth
 */
public record ClaimableUnits(List<Task> units, List<Double> sizes, int mostTasks) {
    public int count() {
        return units.size();
    }

    public WorkUnit unit(int index) {
        return units.get(index).units().get(0);
    }

    public List<TaskCost> costs() {
        return units.stream().map(Task::cost).toList();
    }
}
