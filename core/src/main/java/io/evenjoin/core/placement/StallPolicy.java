package io.evenjoin.core.placement;

import io.evenjoin.core.placement.CappedStage.Activity;
import io.evenjoin.core.placement.Patience.UnevenLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ends the stalls of a join's stages, as a {@link StallTimer} measures them. By default no task waits for a worker that is
 * absent or held, so a stage stalls for long only if an executor looks free but is given no task. The other stalls are
 * those that the join's {@link Patience} asks for.
 *
 * <pre>
 *   stalled for   then
 *   3 s           the workers that run other tasks, and get none of these, count as busy. If the user accepts an uneven
 *                 load, or the job is too small to break the bound, the cap is lifted.
 *   forMissing    the join goes on without the workers that other jobs do not hold: the lost, the frozen, those barred
 *                 from the stage, and those that never came. While a majority is there, this time is forMinority.
 *   forHeld       it goes on without the rest too, or fails if the user refuses an uneven load. This time begins anew, for
 *                 up to an hour, whenever such a worker starts a task or is running one of the same query.
 * </pre>
 *
 * A worker whose tasks are the join's own is not held. If half of the workers or more get nowhere with those, as when they all
 * fetch from one that has paused, the others wait for twice forHeld before they go beyond the bound.
 */
public final class StallPolicy {
    private static final Duration BRIEF_WAIT = Duration.ofSeconds(3);
    private static final Duration LONGEST_RENEWAL = Duration.ofHours(1);

    private final WorkerPool pool;
    private final Patience patience;
    private final Cluster cluster;
    private final List<CappedStage> stages = new ArrayList<>();
    private boolean hasStalled;
    private Duration lastLook = Duration.ZERO;
    private Duration renewed = Duration.ZERO;

    /** What is asked of the scheduler only during a stall. */
    public interface Cluster {
        /** The executors that are running tasks, of any job. */
        List<Worker> occupied();

        /** Those of them that are running a task of this join, even a cancelled one. */
        List<Worker> occupiedByJoin();

        /** Those of these executors that are not frozen. */
        List<Worker> answering(List<Worker> executors);

        /** Those of these executors that run a task of the same query, or have started any task within that time. */
        List<Worker> gettingOn(List<Worker> executors, Duration within);

        /** Whether more executors may come for the unfinished tasks. */
        boolean mayGrow(int unfinishedTasks);

        /** Is told that the missing executors have been awaited for so long in vain. */
        void giveUpMissing(Duration waited);
    }

    public StallPolicy(WorkerPool pool, Patience patience, Cluster cluster) {
        this.pool = pool;
        this.patience = patience;
        this.cluster = cluster;
    }

    /** Begins a stage. Those before it are still placed, if their tasks run again. */
    public void begin(CappedStage stage) {
        stages.add(stage);
        liftWhereAllowed();
    }

    /** Returns what has happened in all stages since the last call. A task that has finished ends a stall. */
    public Activity takeActivity() {
        Activity activity = stages.stream().map(CappedStage::takeActivity).reduce(Activity.NONE, Activity::plus);
        if (activity.succeeded() > 0) {
            lastLook = Duration.ZERO;
            renewed = Duration.ZERO;
        }
        return activity;
    }

    /**
     * Says that the tasks which are running may hang, as they look like slow ones. The others then do not wait for their
     * workers, as far as the bound allows.
     */
    public void passOverRunningTasks() {
        pool.noteBusyWorkers(workersOf(cluster.occupied()));
    }

    /** Acts on a stall that has lasted so long. Returns false if the join must fail. */
    public boolean outlasts(Duration time, int unfinishedTasks) {
        Duration sinceLook = time.minus(lastLook);
        if (sinceLook.compareTo(
                        Collections.min(List.of(BRIEF_WAIT, patience.forHeld().dividedBy(2))))
                < 0) {
            return true;
        }
        lastLook = time;
        hasStalled = true;
        List<Worker> occupied = cluster.occupied();
        List<Worker> own = workersOf(cluster.occupiedByJoin());
        pool.noteBusyWorkers(workersOf(occupied));
        if (!patience.awaitsHeld()) {
            pool.giveUpBusyWorkers(own);
        }
        if (time.compareTo(LONGEST_RENEWAL) < 0
                && awaitsOneOf(workersOf(cluster.gettingOn(occupied, sinceLook)), own)) {
            renewed = time;
        }
        if (!cluster.mayGrow(unfinishedTasks)) {
            expectNoMore();
        }
        if (liftWhereAllowed()
                || time.compareTo(pool.hasLiveMajority() ? patience.forMinority() : patience.forMissing()) < 0) {
            return true;
        }
        if (pool.isShort()) {
            cluster.giveUpMissing(time);
            expectNoMore();
        }
        return outlastsHeld(time.minus(renewed), workersOf(cluster.answering(occupied)), own);
    }

    private boolean outlastsHeld(Duration waited, List<Worker> held, List<Worker> own) {
        boolean awaitsHeld = awaitsOneOf(held, own);
        // The second limit does not ask for the reason, so that every stall ends.
        Duration limit = awaitsHeld
                ? patience.forHeld()
                : patience.forHeld().multipliedBy(2).plus(BRIEF_WAIT);
        if (waited.compareTo(limit) < 0) {
            pool.giveUpAllBut(held);
        } else if (patience.unevenLoad() == UnevenLoad.REFUSED) {
            return false;
        } else if (awaitsHeld) {
            pool.giveUpAllBut(List.of());
        } else {
            stages.forEach(CappedStage::lift);
        }
        return true;
    }

    private void expectNoMore() {
        pool.expectNoMore();
        stages.forEach(CappedStage::update);
    }

    private boolean awaitsOneOf(List<Worker> workers, List<Worker> except) {
        Stream<Worker> awaited = stages.stream().flatMap(stage -> stage.awaitedWorkers().stream());
        return awaited.anyMatch(worker -> workers.contains(worker) && !except.contains(worker));
    }

    /** Returns whether the newest stage has no cap now. */
    private boolean liftWhereAllowed() {
        boolean lifted = false;
        for (CappedStage stage : stages) {
            lifted = hasStalled
                    && (patience.unevenLoad() == UnevenLoad.ACCEPTED || stage.needsNoCap(patience.smallJob()));
            if (lifted) {
                stage.lift();
            }
        }
        return lifted;
    }

    private List<Worker> workersOf(List<Worker> executors) {
        return executors.stream().map(each -> pool.workerOf(each.name())).toList();
    }
}
