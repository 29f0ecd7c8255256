package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Locality;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.shim.RunningAttempts;
import java.util.List;

/**
 * A stage of a join whose tasks have fixed work. Spark schedules them, speculates if it is set to or {@link OverdueTasks} or
 * {@link HangWatch} asks, and makes lost output again. All that we add is {@link PlacedRdd}, which keeps the load even.
 *
 * <p>A stage has <i>stalled</i> if all its attempts are declined: the workers that have room for its tasks are away, or
 * busy with other jobs. {@link io.evenjoin.core.placement.StallPolicy} says how that ends. If its declined attempts occupy cores that others want,
 * it yields. That lets jobs exchange their workers, since Spark's fair scheduler gives a free core back to the job that had it.
 */
final class PlacedStage<T> extends ListStage<T> {
    private final StageRunner runner;
    private final JoinPlacement placement;
    private final PlacedRdd<?> placed;
    private final Ending ending;
    private final StageProgress progress;
    private final TaskEvents events;
    private final long startNanos = System.nanoTime();
    private final StallTimer stall = new StallTimer(System::nanoTime);
    private long nanosUntilEnough = StallTimer.POLL.toNanos();
    private RunningAttempts watched;
    private boolean hasYielded;

    /**
     * What is done about the last tasks.
     *
     * @param enough once so many have finished, the rest are awaited only as long again
     * @param repeatsOverdue whether a slow one gets a copy. One that hangs always does.
     */
    record Ending(int enough, boolean repeatsOverdue) {}

    PlacedStage(
            StageRunner runner, String name, PlacedRdd<?> placed, List<TaskCost> costs, Tasks<T> tasks, Ending ending) {
        super(placed.context(), name, runner.placement().jobProperty(), tasks, runner.retries(name));
        this.runner = runner;
        this.placed = placed;
        this.ending = ending;
        placement = runner.placement();
        if (placed.isCapped()) {
            placement.begin(placed);
        }
        placed.prefer(placed.isCapped() ? Locality.evenHosts(costs, runner.workers()) : Locality.hostsWithInput(costs));
        progress = runner.timeline().begin(name, costs);
        events = new TaskEvents(spark, progress);
        events.follow(placed, 0);
    }

    @Override
    void submitDue() {
        if (!runningJobs().isEmpty()) {
            return;
        }
        if (hasYielded) {
            hasYielded = false;
            placement.dropPreferences();
            placed.noteResubmission();
        }
        stall.noteSubmission();
        runner.submit(this::submitUnfinished);
        watched = new RunningAttempts(spark, placement.jobProperty());
    }

    @Override
    Next look() {
        runner.timeline().advance();
        if (hasWaitedForTheLastTasks()) {
            complete();
            return Next.GO_ON;
        }
        hasYielded = mustYield();
        return hasYielded ? Next.YIELD : Next.GO_ON;
    }

    @Override
    T result() {
        runner.timeline().end(progress, placed.getNumPartitions());
        return super.result();
    }

    @Override
    void release() {
        events.close();
    }

    private boolean mustYield() {
        HangWatch.Results results = placed.isCapped() ? HangWatch.Results.JOIN : HangWatch.Results.SCAN;
        if (runner.passOverStuckWorkers(name, results, stall.motionless(progress.share()))) {
            return true;
        }
        if (ending.repeatsOverdue()) {
            runner.repeatOverdueTasks();
        }
        watched = watched.without(placement.pool()::isStuck);
        if (watched.haveEnded()) {
            if (hasStalled(watched.outcome()) && placement.shouldResubmit()) {
                return true;
            }
            watched = new RunningAttempts(spark, placement.jobProperty());
        } else if (stall.takeHang()) {
            placement.stalls().passOverRunningTasks();
        }
        return false;
    }

    private boolean hasWaitedForTheLastTasks() {
        long elapsed = System.nanoTime() - startNanos;
        if (ending.enough() == placed.getNumPartitions() || finishedTasks() < ending.enough()) {
            nanosUntilEnough = elapsed + StallTimer.POLL.toNanos();
        }
        return elapsed > 2 * nanosUntilEnough;
    }

    /** Takes note of the attempts since the last look. Those that were running then have all ended. */
    private boolean hasStalled(Watched ended) {
        return runner.hasStalled(name, stall, ended, () -> placed.getNumPartitions() - finishedTasks())
                && ended == Watched.ALL_DECLINED
                && stall.shouldYield();
    }
}
