package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Limits the work that a fast worker takes over from the others during one stage.
 *
 * <p>Each task counts towards its preferred worker until another worker starts it. The preferred worker may always run
 * it. Another may only if its load then stays within a multiple of the average. A task that is urgent has a higher cap,
 * and if it fits under that nowhere, it goes to the least loaded.
 *
 * <pre>
 *              earlier stages   own tasks     taken over    cap
 *   worker A   [=============][1][4][7]       [8][9]         |      A must decline task 6
 *   worker B   [=============][2][5]                         |      B may take it
 *   worker C   [=============][3......][6]                   |
 * </pre>
 */
public final class LoadCap {
    /** The usual cap, as a multiple of the average load. With the errors of the estimates, the load then ends below 1.25. */
    private static final double USUAL_CAP = 1.15;

    /** The cap for a task that is holding up its stage. The promised bound is 2. */
    private static final double URGENT_CAP = 1.6;

    /** Workers whose loads differ by less than this factor are equally good choices. */
    private static final double TIE = 1.05;

    /**
     * The measures of load. The cap holds for each, because a guess at the output may be right for some tasks and wrong
     * for others.
     */
    private static final List<ToDoubleFunction<TaskCost>> MEASURES = List.of(
            TaskCost::rows,
            TaskCost::load,
            task -> task.certain().rows(),
            TaskCost::bytes,
            task -> task.certain().bytes());

    private final List<TaskCost> tasks;
    private final List<Worker> preferred;
    private final Worker[] owners;
    private final int placedWorkers;
    private final int coresPerWorker;
    private final Map<Worker, double[]> loads = new HashMap<>();
    private final double[] totals = new double[MEASURES.size()];
    private final Map<Worker, Double> stageRows = new HashMap<>();
    private final double allStageRows;

    /**
     * @param workers at least one
     * @param earlierLoads by worker name, from the job's earlier stages
     */
    public LoadCap(List<TaskCost> tasks, List<Worker> workers, int coresPerWorker, Map<String, Volume> earlierLoads) {
        this.tasks = tasks;
        this.coresPerWorker = coresPerWorker;
        placedWorkers = workers.size();
        allStageRows = tasks.stream().mapToDouble(TaskCost::rows).sum();
        preferred = Placement.of(tasks, workers, earlierLoads);
        owners = preferred.toArray(Worker[]::new);
        for (Worker worker : workers) {
            Volume earlier = earlierLoads.getOrDefault(worker.name(), Volume.NONE);
            loads.put(
                    worker,
                    new double[] {earlier.rows(), earlier.rows(), earlier.rows(), earlier.bytes(), earlier.bytes()});
        }
        for (int task = 0; task < tasks.size(); task++) {
            charge(task, 1);
        }
        Arrays.setAll(
                totals,
                measure -> loads.values().stream()
                        .mapToDouble(load -> load[measure])
                        .sum());
    }

    public Worker preferred(int task) {
        return preferred.get(task);
    }

    /** Counts a task towards this worker from now on. */
    public void assign(int task, Worker worker) {
        charge(task, -1);
        owners[task] = worker;
        charge(task, 1);
    }

    /**
     * Says which workers may run a task whose preferred worker will come to it.
     *
     * @param liveWorkers when some have gone, the average of the others rises
     */
    public Predicate<Worker> admits(int task, int liveWorkers) {
        return within(USUAL_CAP, task, liveWorkers);
    }

    /**
     * Says which workers may run a task that should wait no longer. If any worker is available, one of those may.
     *
     * @param available the workers that can be expected to ask for a task soon
     */
    public Predicate<Worker> admitsUrgently(int task, int liveWorkers, Set<Worker> available) {
        double best = available.stream()
                .mapToDouble(worker -> ratio(worker, task, 1, liveWorkers))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        return within(URGENT_CAP, task, liveWorkers)
                .and(worker -> worker.equals(preferred(task)) || stageRatio(worker, task, liveWorkers) <= URGENT_CAP)
                .or(worker -> ratio(worker, task, 1, liveWorkers) <= TIE * best);
    }

    /**
     * Applies a cap. It leaves room for a task on each of a worker's cores, which may all take one before any is
     * assigned.
     */
    private Predicate<Worker> within(double cap, int task, int liveWorkers) {
        return worker -> worker.equals(preferred(task)) || ratio(worker, task, coresPerWorker, liveWorkers) <= cap;
    }

    /** Returns a worker's load divided by the average, once it has this many tasks like this one. */
    private double ratio(Worker worker, int task, int copies, int liveWorkers) {
        int sharers = Math.min(placedWorkers, liveWorkers);
        int added = worker.equals(owners[task]) ? copies - 1 : copies;
        double ratio = 0;
        for (int measure = 0; measure < totals.length; measure++) {
            double load = loadOf(worker)[measure] + added * size(task, measure, worker);
            ratio = Math.max(ratio, load * sharers / Math.max(1, totals[measure]));
        }
        return ratio;
    }

    /**
     * Like {@link #ratio}, for this stage's input rows alone. They may emit more than all earlier stages, unforeseen by
     * any estimate.
     */
    private double stageRatio(Worker worker, int task, int liveWorkers) {
        double rows = stageRows.getOrDefault(worker, 0.0)
                + coresPerWorker * (double) tasks.get(task).rows();
        return rows * Math.min(placedWorkers, liveWorkers) / Math.max(1, allStageRows);
    }

    private void charge(int task, int sign) {
        stageRows.merge(owners[task], sign * (double) tasks.get(task).rows(), Double::sum);
        double[] load = loadOf(owners[task]);
        Arrays.setAll(load, measure -> load[measure] + sign * size(task, measure, owners[task]));
    }

    /** The output of a task that is taken over counts twice, since it may be an estimate that is only half the truth. */
    private double size(int task, int measure, Worker worker) {
        TaskCost cost = tasks.get(task);
        double margin = worker.equals(preferred(task)) ? 0 : cost.pairs() / Math.max(1, cost.load());
        return (1 + margin) * MEASURES.get(measure).applyAsDouble(cost);
    }

    private double[] loadOf(Worker worker) {
        return loads.computeIfAbsent(worker, newcomer -> new double[MEASURES.size()]);
    }
}
