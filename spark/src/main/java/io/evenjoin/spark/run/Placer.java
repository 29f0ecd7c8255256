package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.plan.Placement;
import io.evenjoin.core.plan.Worker;
import io.evenjoin.core.round.Loads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.spark.scheduler.ExecutorCacheTaskLocation;

/**
 * Answers Spark's question where a task should run. When the workers have changed, the tasks that remain are placed
 * anew. Spark keeps to the answer for as long as {@code spark.locality.wait.process} says.
 */
final class Placer implements IntFunction<List<String>> {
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
    public synchronized List<String> apply(int task) {
        List<Worker> workers = roster.usable();
        if (workers.isEmpty() || roster.isEmbedded()) {
            return List.of();
        }
        if (!allowed.containsKey(task) || (workers != placedOn && !workers.equals(placedOn))) {
            place(workers);
        }
        placedOn = workers;
        return allowed.getOrDefault(task, List.of()).stream()
                .map(worker -> new ExecutorCacheTaskLocation(worker.host(), worker.id()).toString())
                .toList();
    }

    private void place(List<Worker> workers) {
        List<Integer> tasks = unfinished.get();
        List<List<Worker>> placement =
                Placement.of(tasks.stream().map(demands::get).toList(), workers, loads.soFar());
        allowed.clear();
        for (int i = 0; i < tasks.size(); i++) {
            allowed.put(tasks.get(i), placement.get(i));
        }
    }
}
