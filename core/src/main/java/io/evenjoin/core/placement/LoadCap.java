package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * The rule that keeps the load even. A worker declines a task that would bring it above the cap. As a multiple of the
 * average load, the cap is 1.15 plus the share of the cluster's cores that are idle, and at most 1.7. So a few fast
 * workers wait for the rest, which costs little, but the rest never wait for a few that are slow or busy. The cap holds
 * in rows and in bytes, for the stage and for the job so far.
 *
 * <pre>
 *              earlier stages   this stage      1.15    1.7
 *   worker A   [=============][1][4][6][7]       |       |      A declines task 8, unless many cores are idle
 *   worker B   [=============][2][5]             |       |      B takes it at once
 *   worker C   [=============][3]                |       |
 * </pre>
 *
 * The job's load leaves out any output that is only a guess, since guesses may be far too high. They may also be far
 * too low, and then one stage may outweigh all the others, so the stage has a cap of its own.
 *
 * @param input the rows that the stage reads, which take far more time than the pairs of a product
 * @param stage the planned load of all the stage's tasks
 * @param job the load of the earlier stages, and the part of this stage's that is certain
 * @param expected the same with the guesses
 * @param workers how many share the load
 */
public record LoadCap(Volume input, Volume stage, Volume job, Volume expected, int workers) {
    private static final double FIRST_CAP = 1.15;

    /**
     * The highest cap. It leaves room for a speculative attempt of a large task on a worker of one core. The margin
     * from here to the promised 2 is for errors in the estimates.
     */
    public static final double LAST_CAP = 1.7;

    /** The promised 2, less a little. Only the least loaded workers go up to it, when no other can take the task. */
    private static final double BOUND = 1.95;

    private static final double ROUNDING = 1e-9;

    /** What stands for the average in one worker's cap, as a multiple of the plain average. See {@link Shares}. */
    public record Share(double ofStage, double ofJob) {
        public static final Share EVEN = new Share(1, 1);
    }

    /**
     * What one worker has so far.
     *
     * @param earlier its measured load in the earlier stages
     * @param taken the tasks of this stage that it is running or has finished
     */
    public record Load(Volume earlier, TaskCost taken, Share share) {
        public Load(Volume earlier, TaskCost taken) {
            this(earlier, taken, Share.EVEN);
        }

        private Volume inJob() {
            return earlier.plus(taken.certain());
        }
    }

    /** @param earlier the measured loads of the earlier stages */
    public static LoadCap of(Collection<TaskCost> tasks, Collection<Volume> earlier, int workers) {
        TaskCost all = TaskCost.sum(tasks);
        Volume before = earlier.stream().reduce(Volume.NONE, Volume::plus);
        return new LoadCap(inputOf(all), all.volume(), before.plus(all.certain()), before.plus(all.volume()), workers);
    }

    /**
     * Says whether a worker may run a task.
     *
     * @param idle the share of the cluster's cores that run no task of the stage
     */
    public boolean admits(Load load, TaskCost task, double idle) {
        double cap = Math.min(FIRST_CAP + idle, LAST_CAP);
        Share share = load.share();
        return fits(inputOf(load.taken()), inputOf(task), input, cap, share.ofStage())
                && fits(load.taken().volume(), task.volume(), stage, cap, share.ofStage())
                && fits(load.inJob(), task.certain(), job, cap, share.ofJob());
    }

    /** Says whether a task leaves a worker within the promised bound for the job so far, with the guesses and without. */
    public boolean keepsBound(Load load, TaskCost task) {
        Volume withGuesses = load.earlier().plus(load.taken().volume()).plus(task.volume());
        double bound = BOUND * load.share().ofJob() / workers;
        return !load.inJob().plus(task.certain()).exceeds(job.times(bound))
                && !withGuesses.exceeds(expected.times(bound));
    }

    /**
     * The last resort for a task that all these workers decline. Returns those whose load is at most their average when
     * all measures are added up, as some worker's always is.
     */
    public <W> List<W> lessLoaded(List<W> among, Function<W, Load> loads) {
        double average = among.stream()
                .mapToDouble(worker -> weight(loads.apply(worker)))
                .average()
                .orElse(0);
        return among.stream()
                .filter(worker -> weight(loads.apply(worker)) <= average + ROUNDING * Math.max(1, average))
                .toList();
    }

    private double weight(Load load) {
        Volume ofStage = inputOf(load.taken())
                .inUnitsOf(input)
                .plus(load.taken().volume().inUnitsOf(stage));
        Volume shares = ofStage.times(1 / Math.max(ROUNDING, load.share().ofStage()))
                .plus(load.inJob()
                        .inUnitsOf(job)
                        .times(1 / Math.max(ROUNDING, load.share().ofJob())));
        return shares.rows() + shares.bytes();
    }

    private static Volume inputOf(TaskCost cost) {
        return new Volume((double) cost.rows(), 0);
    }

    /**
     * Whether a worker has room for a task in one measure. A large task may fit under the cap on no worker. So a worker
     * also takes it if it has no load at all; or, under the last cap, if its load is at most the average without that
     * task, which is always true of some worker.
     */
    private boolean fits(Volume load, Volume task, Volume total, double cap, double share) {
        Volume underCap = total.times(cap * share / workers).minus(task);
        Volume average = total.minus(task).times(share / workers);
        return !load.exceeds(underCap.atLeast(cap == LAST_CAP ? average : Volume.NONE));
    }
}
