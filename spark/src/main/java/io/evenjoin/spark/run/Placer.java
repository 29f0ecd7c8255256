package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Backups;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.plan.Placement;
import io.evenjoin.core.plan.Worker;
import io.evenjoin.core.round.Loads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Answers Spark's question where a task should run. When the workers have changed, the tasks that remain are placed
 * anew. Spark keeps to the answer for as long as {@code spark.locality.wait.process} says.
 */
final class Placer implements MappedRdd.Locations {
    private final List<Demand> demands;
    private final Supplier<List<Integer>> unfinished;
    private final Roster roster;
    private final Loads loads;
    private final Map<Integer, List<Worker>> allowed = new HashMap<>();
    private List<Worker> placedOn = List.of();

    Placer(List<Demand> demands, Supplier<List<Integer>> unfinished, Roster roster, Loads loads) {
        this.demands = demands;
        this.unfinished = unfinished;
        this.roster = roster;
        this.loads = loads;
    }

    @Override
    public synchronized List<Worker> of(int task) {
        List<Worker> workers = roster.usable();
        if (!allowed.containsKey(task) || (workers != placedOn && !workers.equals(placedOn))) {
            place(workers);
        }
        placedOn = workers;
        return allowed.getOrDefault(task, List.of());
    }

    /** Places the unfinished tasks, and returns what will choose their backups. */
    synchronized Backups placeAnew() {
        place(roster.usable());
        return new Backups(demands, Map.copyOf(allowed), placedOn, roster.cores(), loads.soFar());
    }

    private void place(List<Worker> workers) {
        List<Integer> tasks = unfinished.get();
        List<List<Worker>> placement = Placement.of(
                tasks.stream().map(demands::get).toList(), roster.isEmbedded() ? List.of() : workers, loads.soFar());
        placedOn = workers;
        allowed.clear();
        for (int i = 0; i < tasks.size(); i++) {
            allowed.put(tasks.get(i), placement.get(i));
        }
    }
}
