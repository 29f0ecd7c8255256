package io.evenjoin.core.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Decides which workers may run each task of a stage. Spark gives a free worker the first waiting task that names it,
 * so a worker's load is bounded by the tasks that name it, however fast it is.
 *
 * <pre>
 *   tasks, in the order they start:   products     | rows, early | rows, late
 *   may run on:                       its home     | its home    | its home and one stand-in
 * </pre>
 *
 * Homes even out each class of task by itself, so that both load and time come out even. Stand-ins let a fast worker
 * take over the tail of a slow one, up to the cap. Products have none: they take so little time for their load that
 * equal workers would end up unequal by chance.
 */
public final class Placement {
    /** The promise is 2; the rest is slack for wrong estimates and for reruns. */
    private static final double CAP = 1.25;

    /** How uneven homes may get for the sake of reading from a local disk. */
    private static final double LOCALITY_SLACK = 1.05;

    /** A task counts as at least this part of an average one, or one worker would get all the light ones, and their waits. */
    private static final double LEAST_TURN = 0.25;

    private final List<Demand> tasks;
    private final List<Worker> workers;
    private final double[] totalLoads;
    private final int[] homes;
    private final Map<String, List<Integer>> workersByName = new HashMap<>();
    private final List<List<Worker>> allowed = new ArrayList<>();

    private Placement(List<Demand> tasks, List<Worker> workers, Map<String, Long> earlierLoads) {
        this.tasks = tasks;
        this.workers = workers;
        homes = new int[tasks.size()];
        totalLoads = workers.stream()
                .mapToDouble(worker -> (double) earlierLoads.getOrDefault(worker.name(), 0L))
                .toArray();
        for (int worker = 0; worker < workers.size(); worker++) {
            for (String name :
                    List.of(workers.get(worker).name(), workers.get(worker).host())) {
                workersByName.computeIfAbsent(name, any -> new ArrayList<>()).add(worker);
            }
        }
        tasks.forEach(task -> allowed.add(new ArrayList<>()));
    }

    /**
     * For each task, the workers that may run it, its home first.
     *
     * @param earlierLoads by worker name, from the job's earlier stages
     */
    public static List<List<Worker>> of(List<Demand> tasks, List<Worker> workers, Map<String, Long> earlierLoads) {
        Placement placement = new Placement(tasks, workers, earlierLoads);
        int[] products = IntStream.range(0, tasks.size())
                .filter(task -> tasks.get(task).isProduct())
                .toArray();
        int[] others = IntStream.range(0, tasks.size())
                .filter(task -> !tasks.get(task).isProduct())
                .toArray();
        if (!workers.isEmpty()) {
            placement.findHomes(products);
            placement.addStandIns(others, placement.findHomes(others));
        }
        return placement.allowed;
    }

    /** Heaviest first, each to the least loaded. Returns each worker's load in this class. */
    private double[] findHomes(int[] ofClass) {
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
        double[] loads = new double[workers.size()];
        Arrays.stream(ofClass).forEach(task -> loads[homes[task]] += load(task));
        return loads;
    }

    /**
     * Goes backwards from the last task, handing the workers out in turn so that each stands in for many others. A second
     * stand-in would use up the cap on fewer tasks, and leave a slow worker more of its own. Rows are capped by themselves
     * too: they are certain, while a condition may leave nothing of the pairs.
     */
    private void addStandIns(int[] ofClass, double[] loads) {
        double cap = CAP * share(ofClass);
        double[] rows = new double[workers.size()];
        Arrays.stream(ofClass).forEach(task -> rows[homes[task]] += rows(task));
        double rowCap = CAP * Arrays.stream(rows).sum() / workers.size();
        int next = 0;
        for (int i = ofClass.length - 1; i >= 0; i--) {
            int task = ofClass[i];
            List<Worker> ofTask = allowed.get(task);
            for (int tried = 0; tried < workers.size() && ofTask.size() == 1; tried++) {
                next = (next + 1) % workers.size();
                boolean fits = loads[next] + load(task) <= cap && rows[next] + rows(task) <= rowCap;
                if (fits && !ofTask.contains(workers.get(next))) {
                    loads[next] += load(task);
                    rows[next] += rows(task);
                    ofTask.add(workers.get(next));
                }
            }
        }
    }

    private void settle(int task, int worker, IntToDoubleFunction turn, double[] turns) {
        turns[worker] += turn.applyAsDouble(task);
        totalLoads[worker] += load(task);
        homes[task] = worker;
        allowed.get(task).add(workers.get(worker));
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

    private double share(int[] ofClass) {
        return Arrays.stream(ofClass).mapToDouble(this::load).sum() / workers.size();
    }

    /** Even an empty task takes a turn. */
    private double load(int task) {
        return tasks.get(task).load() + 1;
    }

    private double rows(int task) {
        return (double) tasks.get(task).rows();
    }
}
