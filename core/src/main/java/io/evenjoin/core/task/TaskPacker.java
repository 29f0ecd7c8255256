package io.evenjoin.core.task;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Packs a stage's units into about two tasks for each core. A task writes one file, and fetches each unit while it
 * joins the one before, so it should have many.
 *
 * <p>The units go largest first, each to the task that has least of the measure that the unit has most of. So all tasks
 * get the same mixture of buckets and products. Their time and their load are then in proportion, and a reader, who
 * splits the result by its bytes, gets even parts too. The tasks that run last are smaller, so that the cores finish
 * together.
 *
 * <pre>
 *   core 1   [ tile | tile | in place | bucket | bucket | bucket ]   [ tile | bucket | bucket ]
 *   core 2   [ tile | in place | tile | bucket | bucket | bucket ]   [ bucket | tile | bucket ]
 * </pre>
 */
public final class TaskPacker {
    private static final int TASKS_PER_CORE = 2;

    /**
     * The tasks for each core if the rows go to Spark's operators. Such tasks write no file, and the operators' cost is
     * unknown, so they are small and equal.
     */
    private static final int PARTITIONS_PER_CORE = 8;

    /**
     * A large stage has a task for this much input. Its file then has about 128 MB, and a longer task would cost too
     * much to run again.
     */
    private static final double TASK_INPUT_BYTES = 384 << 20;

    /** A small stage has a task for this many shuffle blocks, which take time however few rows they have. */
    private static final double TASK_BLOCKS = 1024;

    /** The size of each core's last task, relative to its earlier ones. */
    private static final double LAST_TASK_SIZE = 0.6;

    private static final List<ToDoubleFunction<Task>> MEASURES = List.of(
            unit -> (double) unit.cost().rows(),
            unit -> unit.cost().pairs(),
            unit -> unit.cost().bytes(),
            Task::blocks);

    private final int cores;
    private final int tasksPerCore;

    /**
     * Whether the last tasks are smaller. Not on workers of one core, where the larger ones would leave no room under
     * the load cap for a speculative attempt.
     */
    private final boolean tapers;

    private final double[] totals;
    private final List<Bin> bins = new ArrayList<>();

    /** A task that is being filled. Its loads are fractions of the stage's, divided by its size. */
    private record Bin(int index, double size, double[] loads, List<Task> units) {
        double load() {
            return size * Arrays.stream(loads).sum();
        }
    }

    private TaskPacker(List<Task> units, Tuning tuning, boolean small) {
        cores = tuning.cores();
        tasksPerCore = small ? PARTITIONS_PER_CORE : TASKS_PER_CORE;
        tapers = !small && cores >= 2 * tuning.workers();
        totals = MEASURES.stream()
                .mapToDouble(measure ->
                        Math.max(1, units.stream().mapToDouble(measure).sum()))
                .toArray();
    }

    /**
     * Returns the tasks, largest first. The same units always give the same tasks.
     *
     * @param units each as a task of its own
     */
    public static List<Task> pack(List<Task> units, TaskLimits limits, JoinSpec spec) {
        return pack(new TaskPacker(units, spec.tuning(), spec.tuning().fixedOrder()), units, limits, spec);
    }

    /**
     * Like {@link #pack}, into small and equal tasks. Three of five workers must each take 1.67 times the average, and with
     * two tasks a worker, one of them would take twice the average.
     */
    public static List<Task> packSmall(List<Task> units, TaskLimits limits, JoinSpec spec) {
        return pack(new TaskPacker(units, spec.tuning(), true), units, limits, spec);
    }

    /** Sizes the tasks of a stage that packs nothing, since its tasks claim their units. */
    public static ClaimableUnits forClaims(List<Task> units, TaskLimits limits, JoinSpec spec) {
        double tasks = Math.max(worthwhile(units, limits), fewestThatAreShort(units, spec));
        return new ClaimableUnits(
                units,
                units.stream()
                        .map(unit -> Math.max(unit.inputBytes() / TASK_INPUT_BYTES, inShortTasks(unit.cost(), spec)))
                        .toList(),
                (int) Math.min(units.size(), tasks));
    }

    private static List<Task> pack(TaskPacker packer, List<Task> units, TaskLimits limits, JoinSpec spec) {
        return packer.pack(units, Math.max(packer.count(units, limits), fewestThatAreShort(units, spec)));
    }

    private static int fewestThatAreShort(List<Task> units, JoinSpec spec) {
        TaskCost all = TaskCost.sum(units.stream().map(Task::cost).toList());
        return (int) Math.min(units.size(), inShortTasks(all, spec));
    }

    private static double inShortTasks(TaskCost cost, JoinSpec spec) {
        return (double) cost.rows() / (double) spec.tuning().maxTaskRows() + cost.pairs() / spec.maxTaskPairs();
    }

    /** Returns the most tasks that these units are worth. */
    private static double worthwhile(List<Task> units, TaskLimits limits) {
        TaskCost all = TaskCost.sum(units.stream().map(Task::cost).toList());
        double tasks = Math.max(
                Math.max((double) all.rows() / (double) limits.taskRows(), all.pairs() / limits.taskPairs()),
                Math.max(
                        all.bytes() / limits.taskLoad().bytes(),
                        units.stream().mapToDouble(Task::blocks).sum() / TASK_BLOCKS));
        return Math.max(1, Math.ceil(tasks));
    }

    private int count(List<Task> units, TaskLimits limits) {
        double inputBytes = units.stream().mapToDouble(Task::inputBytes).sum();
        // The size of a typical large unit, which limits the number of tasks. With more tasks than large units, some
        // would have only tiles, and be so short that one free worker could take them all.
        double unitBytes = units.stream()
                        .mapToDouble(unit -> unit.inputBytes() * unit.inputBytes())
                        .sum()
                / Math.max(1, inputBytes);
        double wanted =
                cores * Math.max(tasksPerCore, Math.floor(inputBytes / Math.max(TASK_INPUT_BYTES, unitBytes) / cores));
        return (int) Math.min(units.size(), Math.min(wanted, worthwhile(units, limits)));
    }

    /**
     * Packs the units into about {@code count} tasks. Those that prefer a worker go first, into tasks for that worker:
     * one for each of its cores, or more if it has a larger part of the load.
     */
    private List<Task> pack(List<Task> units, int count) {
        Map<List<String>, List<Task>> byLocation =
                units.stream().collect(groupingBy(unit -> unit.cost().locations(), LinkedHashMap::new, toList()));
        List<Task> anywhere = byLocation.getOrDefault(List.of(), List.of());
        byLocation.remove(List.of());
        for (List<Task> local : byLocation.values()) {
            double part = IntStream.range(0, totals.length)
                    .mapToDouble(measure -> local.stream()
                            .mapToDouble(unit -> part(unit, measure))
                            .sum())
                    .max()
                    .orElseThrow();
            int wanted = Math.max((int) Math.ceil(part * count), Math.min(count, cores) / byLocation.size());
            fill(addBins(Math.min(wanted, local.size()), count), local);
        }
        addBins(count - bins.size(), count);
        fill(bins, anywhere);
        return inLaunchOrder().stream().map(bin -> Task.ofAll(bin.units())).toList();
    }

    /**
     * Orders the tasks largest first. After the first task of each core, those of about one size are shuffled: a bucket
     * that is a little larger than the rest may hide much output, and one fast worker should not get all of those in a
     * row.
     */
    private List<Bin> inLaunchOrder() {
        bins.removeIf(bin -> bin.units().isEmpty());
        bins.sort(Comparator.comparingDouble(bin -> -bin.load()));
        bins.subList(Math.min(cores, bins.size()), bins.size())
                .sort(Comparator.comparingDouble((Bin bin) -> -Math.rint(3 * Math.log(bin.load())))
                        .thenComparingLong(bin -> Key.mix(bin.index())));
        return bins;
    }

    private List<Bin> addBins(int more, int count) {
        int first = bins.size();
        for (int index = first; index < first + more; index++) {
            boolean last = tapers && index >= Math.max(cores, count - cores);
            bins.add(new Bin(index, last ? LAST_TASK_SIZE : 1, new double[totals.length], new ArrayList<>()));
        }
        return List.copyOf(bins.subList(first, bins.size()));
    }

    private void fill(List<Bin> candidates, List<Task> units) {
        List<NavigableSet<Bin>> byMeasure = IntStream.range(0, totals.length)
                .<NavigableSet<Bin>>mapToObj(
                        measure -> new TreeSet<>(Comparator.comparingDouble((Bin bin) -> bin.loads()[measure])
                                .thenComparingInt(Bin::index)))
                .toList();
        byMeasure.forEach(sorted -> sorted.addAll(candidates));
        for (Task unit : units.stream()
                .sorted(Comparator.comparingDouble(each -> -part(each, greatestMeasure(each))))
                .toList()) {
            Bin bin = byMeasure.get(greatestMeasure(unit)).first();
            byMeasure.forEach(sorted -> sorted.remove(bin));
            bin.units().add(unit);
            Arrays.setAll(bin.loads(), measure -> bin.loads()[measure] + part(unit, measure) / bin.size());
            byMeasure.forEach(sorted -> sorted.add(bin));
        }
    }

    private int greatestMeasure(Task unit) {
        int greatest = 0;
        for (int measure = 1; measure < totals.length; measure++) {
            greatest = part(unit, measure) > part(unit, greatest) ? measure : greatest;
        }
        return greatest;
    }

    private double part(Task unit, int measure) {
        return MEASURES.get(measure).applyAsDouble(unit) / totals[measure];
    }
}
