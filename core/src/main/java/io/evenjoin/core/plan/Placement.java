package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Volume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Chooses the preferred worker of each task of a stage, heaviest task first, each to the least loaded worker.
 *
 * <p>Products and other tasks are evened out separately. A product's pairs take far less time than as many rows do, so
 * this makes both the load and the time even. {@link LoadCap} limits what a worker may take over from the others.
 */
final class Placement {
    /** How uneven homes may get for the sake of reading from a local disk. */
    private static final double LOCALITY_SLACK = 1.05;

    /** A task counts as at least this part of an average one, or one worker would get all the light ones, and their waits. */
    private static final double LEAST_TURN = 0.25;

    private final List<Demand> tasks;
    private final List<Worker> workers;
    private final double[] totalLoads;
    private final int[] homes;
    private final Map<String, List<Integer>> workersByName = new HashMap<>();

    private Placement(List<Demand> tasks, List<Worker> workers, Map<String, Volume> earlierLoads) {
        this.tasks = tasks;
        this.workers = workers;
        homes = new int[tasks.size()];
        totalLoads = workers.stream()
                .mapToDouble(worker ->
                        earlierLoads.getOrDefault(worker.name(), Volume.NONE).rows())
                .toArray();
        for (int worker = 0; worker < workers.size(); worker++) {
            for (String name :
                    List.of(workers.get(worker).name(), workers.get(worker).host())) {
                workersByName.computeIfAbsent(name, any -> new ArrayList<>()).add(worker);
            }
        }
    }

    /**
     * The preferred worker of each task.
     *
     * @param workers at least one
     * @param earlierLoads by worker name, from the job's earlier stages
     */
    static List<Worker> of(List<Demand> tasks, List<Worker> workers, Map<String, Volume> earlierLoads) {
        Placement placement = new Placement(tasks, workers, earlierLoads);
        int[] products = IntStream.range(0, tasks.size())
                .filter(task -> tasks.get(task).isProduct())
                .toArray();
        int[] others = IntStream.range(0, tasks.size())
                .filter(task -> !tasks.get(task).isProduct())
                .toArray();
        placement.findHomes(products);
        placement.findHomes(others);
        return Arrays.stream(placement.homes).mapToObj(workers::get).toList();
    }

    private void findHomes(int[] ofClass) {
        double leastTurn = LEAST_TURN
                * Arrays.stream(ofClass).mapToDouble(this::load).average().orElse(0);
        IntToDoubleFunction turn = task -> Math.max(load(task), leastTurn);
        double share = Arrays.stream(ofClass).mapToDouble(turn).sum() / workers.size();
        double[] turns = new double[workers.size()];
        List<Integer> homeless = new ArrayList<>();
        for (int task : heaviestFirst(ofClass)) {
            int holder = leastLoaded(holdersOf(task), turns);
            // An idle holder is as good as any worker, even where there are too few tasks to go round.
            if (holder >= 0
                    && (turns[holder] == 0 || turns[holder] + turn.applyAsDouble(task) <= LOCALITY_SLACK * share)) {
                settle(task, holder, turn, turns);
            } else {
                homeless.add(task);
            }
        }
        int[] everyone = IntStream.range(0, workers.size()).toArray();
        homeless.forEach(task -> settle(task, leastLoaded(everyone, turns), turn, turns));
    }

    private void settle(int task, int worker, IntToDoubleFunction turn, double[] turns) {
        turns[worker] += turn.applyAsDouble(task);
        totalLoads[worker] += load(task);
        homes[task] = worker;
    }

    /** Between workers that are about level in this class, the job's total decides. */
    private int leastLoaded(int[] candidates, double[] loads) {
        int best = -1;
        double bestScore = Double.MAX_VALUE;
        for (int worker : candidates) {
            double score = loads[worker] + totalLoads[worker] * 1e-9;
            if (score < bestScore) {
                best = worker;
                bestScore = score;
            }
        }
        return best;
    }

    private int[] holdersOf(int task) {
        return tasks.get(task).holders().stream()
                .flatMap(name -> workersByName.getOrDefault(name, List.of()).stream())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private List<Integer> heaviestFirst(int[] ofClass) {
        return Arrays.stream(ofClass)
                .boxed()
                .sorted(Comparator.comparingDouble(task -> -load(task)))
                .toList();
    }

    /** Even an empty task takes a turn. */
    private double load(int task) {
        return tasks.get(task).load() + 1;
    }
}
