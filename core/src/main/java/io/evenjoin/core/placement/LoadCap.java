package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The rule that keeps the load even. Each worker counts the tasks of a stage that it has taken, and declines one that would bring
 * it above 1.15 times the average load. Each time that a task is declined its cap rises, up to 1.7. So it goes to one of the
 * least loaded among the workers that are free, and a slow or busy worker holds nobody up. The cap holds in rows and in bytes, for the
 * stage and for the job so far.
 *
 * <pre>
 *              earlier stages   this stage      1.15    1.7
 *   worker A   [=============][1][4][6][7]       |       |      A declines task 8 at first, and takes it if it keeps coming back
 *   worker B   [=============][2][5]             |       |      B takes it at once
 *   worker C   [=============][3]                |       |
 * </pre>
 *
 * The job's load is counted without guesses at the output, which may be far too high. The stage's has a cap of its own because
 * they may also be far too low, and one stage may then outweigh all the others.
 *
 * @param input the rows that the stage reads, which take far more time than the pairs of a product
 * @param stage the planned load of all the stage's tasks
 * @param job the load of the earlier stages, and the part of this stage's that is certain
 * @param earlier the measured load of the earlier stages, by worker name
 */
public record LoadCap(Volume input, Volume stage, Volume job, Map<String, Volume> earlier) implements Serializable {
    private static final double FIRST_CAP = 1.15;
    private static final double LEAST_STEP = 0.1;

    /** Spark offers a speculative attempt to each host only once, so on a small cluster the cap rises in fewer steps. */
    private static final int WORKERS_PER_STEP = 32;

    /** Room for a speculative attempt of a large task on a worker of one core. The rest, up to 2, is for the errors of the estimates. */
    public static final double LAST_CAP = 1.7;

    private static final double ROUNDING = 1e-9;

    public static LoadCap of(List<TaskCost> tasks, Map<String, Volume> earlier) {
        TaskCost all = TaskCost.sum(tasks);
        return new LoadCap(
                inputOf(all), all.volume(), earlier.values().stream().reduce(all.certain(), Volume::plus), earlier);
    }

    /**
     * Says whether a worker may run a task.
     *
     * @param taken the stage's tasks that it is running or has finished
     * @param workers how many share the load
     * @param declines how often the task has been declined
     */
    public boolean admits(String worker, Collection<TaskCost> taken, TaskCost task, int workers, int declines) {
        TaskCost own = TaskCost.sum(taken);
        Volume inJob = earlier.getOrDefault(worker, Volume.NONE).plus(own.certain());
        return fits(inputOf(own), inputOf(task), input, workers, declines)
                && fits(own.volume(), task.volume(), stage, workers, declines)
                && fits(inJob, task.certain(), job, workers, declines);
    }

    /**
     * The last resort for a task that every worker declines, because each has room in some measures and not in others. It admits
     * a worker whose load is at most the average when all measures are added up, and some worker's always is.
     */
    public boolean admitsOnBalance(String worker, Collection<TaskCost> taken, TaskCost task, int workers) {
        TaskCost own = TaskCost.sum(taken);
        Volume inJob = earlier.getOrDefault(worker, Volume.NONE).plus(own.certain());
        Volume excess = excess(inputOf(own), inputOf(task), input, workers)
                .plus(excess(own.volume(), task.volume(), stage, workers))
                .plus(excess(inJob, task.certain(), job, workers));
        return excess.rows() + excess.bytes() <= ROUNDING;
    }

    /** Returns how far a load is above the average without the task, as a fraction of the total. */
    private static Volume excess(Volume load, Volume task, Volume total, int workers) {
        return load.minus(total.minus(task).times(1.0 / workers)).inUnitsOf(total);
    }

    private static Volume inputOf(TaskCost cost) {
        return new Volume((double) cost.rows(), 0);
    }

    /**
     * A large task may fit under the cap nowhere. So a worker also takes it if it has no load, or under the last cap, no more
     * than the average without that task. In any one measure, some worker has.
     */
    private static boolean fits(Volume load, Volume task, Volume total, int workers, int declines) {
        double step = Math.max(LEAST_STEP, (LAST_CAP - FIRST_CAP) * WORKERS_PER_STEP / workers);
        double cap = Math.min(FIRST_CAP + step * declines, LAST_CAP);
        Volume underCap = total.times(cap / workers).minus(task);
        Volume average = total.minus(task).times(1.0 / workers);
        return !load.exceeds(underCap.atLeast(cap == LAST_CAP ? average : Volume.NONE));
    }
}
