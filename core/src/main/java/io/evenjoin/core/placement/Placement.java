package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the preferred worker of each task of a stage: heaviest task first, each to the least loaded worker.
 *
 * <p>Rows and bytes are evened out together: a task goes where there is least of the measure that it has most of. A
 * worker that earlier stages have overloaded starts with its excess.
 *
 * <p>Products and other tasks are evened out as separate groups. A product's pairs take far less time than as many rows
 * do, so this makes both the load and the time even. {@link LoadCap} limits what a worker may take over from the
 * others.
 */
final class Placement {
    /** How far above its fair part a worker may be loaded for the sake of data locality. */
    private static final Volume LOCALITY_SLACK = new Volume(1.05, 1.05);

    /**
     * A task counts as at least this part of an average one. Otherwise one worker would get all the small tasks, and
     * their overheads.
     */
    private static final double MIN_TASK_WEIGHT = 0.25;

    /**
     * A worker gets less than the others only if it would otherwise end above this multiple of the average, because
     * that lengthens the stage.
     */
    private static final double TOLERATED_EXCESS = 1.25;

    private final List<TaskCost> tasks;
    private final List<Worker> workers;
    private final Volume[] totalLoads;
    private final int[] preferred;
    private final Map<String, List<Integer>> workersByName = new HashMap<>();

    private Placement(List<TaskCost> tasks, List<Worker> workers, Map<String, Volume> earlierLoads) {
        this.tasks = tasks;
        this.workers = workers;
        preferred = new int[tasks.size()];
        totalLoads = workers.stream()
                .map(worker -> earlierLoads.getOrDefault(worker.name(), Volume.NONE))
                .toArray(Volume[]::new);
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
    static List<Worker> of(List<TaskCost> tasks, List<Worker> workers, Map<String, Volume> earlierLoads) {
        Placement placement = new Placement(tasks, workers, earlierLoads);
        int[] products = IntStream.range(0, tasks.size())
                .filter(task -> tasks.get(task).isProduct())
                .toArray();
        int[] others = IntStream.range(0, tasks.size())
                .filter(task -> !tasks.get(task).isProduct())
                .toArray();
        placement.assignAll(products);
        placement.assignAll(others);
        return Arrays.stream(placement.preferred).mapToObj(workers::get).toList();
    }

    private void assignAll(int[] group) {
        Volume[] sizes = relativeSizes(group);
        Volume[] assigned = relativeExcesses(group);
        Volume average = sum(Arrays.stream(totalLoads)).times(1.0 / workers.size());
        List<Integer> notLocal = new ArrayList<>();
        for (int task : heaviestFirst(group, sizes)) {
            int local = leastLoaded(localWorkers(task), sizes[task], assigned, average);
            // An idle local worker is as good as any, even if there are fewer tasks than workers.
            if (local >= 0
                    && (assigned[local].equals(Volume.NONE)
                            || !assigned[local].plus(sizes[task]).exceeds(LOCALITY_SLACK))) {
                assign(task, local, sizes[task], assigned);
            } else {
                notLocal.add(task);
            }
        }
        int[] everyone = IntStream.range(0, workers.size()).toArray();
        notLocal.forEach(
                task -> assign(task, leastLoaded(everyone, sizes[task], assigned, average), sizes[task], assigned));
    }

    /** Returns each task's load as a fraction of one worker's fair part of the group. */
    private Volume[] relativeSizes(int[] group) {
        Volume minLoad = total(group).times(MIN_TASK_WEIGHT / Math.max(1, group.length));
        Volume fairPart = sum(Arrays.stream(group).mapToObj(task -> load(task).atLeast(minLoad)))
                .times(1.0 / workers.size());
        Volume[] sizes = new Volume[tasks.size()];
        Arrays.stream(group)
                .forEach(task -> sizes[task] = load(task).atLeast(minLoad).inUnitsOf(fairPart));
        return sizes;
    }

    /** Returns how far a fair part of the group would take each worker above the tolerated load, in the same unit. */
    private Volume[] relativeExcesses(int[] group) {
        Volume fairPart = total(group).times(1.0 / workers.size());
        Volume tolerated = sum(Arrays.stream(totalLoads))
                .times(1.0 / workers.size())
                .plus(fairPart)
                .times(TOLERATED_EXCESS);
        return Arrays.stream(totalLoads)
                .map(load -> load.plus(fairPart)
                        .minus(tolerated)
                        .atLeast(Volume.NONE)
                        .inUnitsOf(fairPart))
                .toArray(Volume[]::new);
    }

    private void assign(int task, int worker, Volume size, Volume[] assigned) {
        assigned[worker] = assigned[worker].plus(size);
        totalLoads[worker] = totalLoads[worker].plus(load(task));
        preferred[task] = worker;
    }

    /** Returns the best candidate for a task, or -1 if there is none. The load in the whole job breaks ties. */
    private int leastLoaded(int[] candidates, Volume size, Volume[] assigned, Volume average) {
        int best = -1;
        double bestScore = Double.MAX_VALUE;
        for (int worker : candidates) {
            double score = size.rows() * assigned[worker].rows()
                    + size.bytes() * assigned[worker].bytes()
                    + 1e-12 * totalLoads[worker].over(average);
            if (score < bestScore) {
                best = worker;
                bestScore = score;
            }
        }
        return best;
    }

    private int[] localWorkers(int task) {
        return tasks.get(task).locations().stream()
                .flatMap(name -> workersByName.getOrDefault(name, List.of()).stream())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static List<Integer> heaviestFirst(int[] group, Volume[] sizes) {
        return Arrays.stream(group)
                .boxed()
                .sorted(Comparator.comparingDouble(task -> -(sizes[task].rows() + sizes[task].bytes())))
                .toList();
    }

    /** Returns a task's load, plus one row so that empty tasks are distributed too. */
    private Volume load(int task) {
        return tasks.get(task).volume().plus(new Volume(1, 0));
    }

    private Volume total(int[] group) {
        return sum(Arrays.stream(group).mapToObj(this::load));
    }

    private static Volume sum(Stream<Volume> volumes) {
        return volumes.reduce(Volume.NONE, Volume::plus);
    }
}
