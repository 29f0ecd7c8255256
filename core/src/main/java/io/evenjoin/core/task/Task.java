package io.evenjoin.core.task;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.RowStats;
import java.util.List;

/** One task of a join stage: units that a worker joins one after another, and their expected cost. */
public record Task(List<WorkUnit> units, TaskCost cost) {
    public static Task of(WorkUnit unit, double pairs, List<String> locations) {
        return of(unit, RowStats.output(unit.fetch().expected(), pairs), locations);
    }

    public static Task of(WorkUnit unit, Volume output, List<String> locations) {
        Fetch fetch = unit.fetch();
        return new Task(
                List.of(unit),
                new TaskCost(fetch.rows(), output.rows(), (double) fetch.bytes() + output.bytes(), locations));
    }

    /** Returns a task whose output is a guess, so that only its input is certain. */
    public static Task ofGuessed(WorkUnit unit, Volume output, List<String> locations) {
        TaskCost guess = of(unit, output, locations).cost();
        return new Task(
                List.of(unit),
                new TaskCost(
                        guess.rows(), guess.pairs(), guess.bytes(), unit.fetch().volume(), locations));
    }

    /** Returns this task without its preferred locations. */
    public Task anywhere() {
        return at(List.of());
    }

    public Task at(List<String> locations) {
        return new Task(units, new TaskCost(cost.rows(), cost.pairs(), cost.bytes(), cost.certain(), locations));
    }

    /** Returns one task with the units of all these. */
    static Task ofAll(List<Task> tasks) {
        return new Task(
                tasks.stream().flatMap(task -> task.units().stream()).toList(),
                TaskCost.sum(tasks.stream().map(Task::cost).toList()));
    }

    long blocks() {
        return units.stream().mapToLong(unit -> unit.fetch().blocks()).sum();
    }

    double inputBytes() {
        return units.stream().mapToDouble(WorkUnit::inputBytes).sum();
    }
}
