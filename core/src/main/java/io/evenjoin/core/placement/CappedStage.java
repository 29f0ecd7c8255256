package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Function;

/**
 * A stage whose work is given out under the load cap, as whole tasks ({@link StagePlacement}) or unit by unit
 * ({@link StageClaims}).
 *
 * <p>A worker takes work that leaves it under the {@link LoadCap} for its {@link Shares share}. If no available worker of
 * the {@link WorkerPool} has room for it, it is for the first of these groups that has a member:
 *
 * <ol>
 *   <li>if a majority is available, the less loaded of those that it leaves within the promised bound;
 *   <li>the awaited workers that have room, of which there are none by default;
 *   <li>the less loaded of all available workers, since no wait would make room.
 * </ol>
 */
public abstract sealed class CappedStage permits StagePlacement, StageClaims {
    final WorkerPool pool;
    private final TaskCost total;
    private final boolean isKnown;
    private final Map<Worker, Duration> timesAtStart;
    private final Map<Worker, Volume> earlier = new HashMap<>();
    private Map<String, Volume> earlierByExecutor = Map.of();
    private LoadCap cap;
    private Shares shares;
    private boolean lifted;
    private Activity activity = Activity.NONE;

    /** How often work has been given, has been refused, and has been finished. */
    public record Activity(long admitted, long declined, long succeeded) {
        public static final Activity NONE = new Activity(0, 0, 0);
        static final Activity ADMITTED = new Activity(1, 0, 0);
        static final Activity DECLINED = new Activity(0, 1, 0);
        static final Activity SUCCEEDED = new Activity(0, 0, 1);

        public Activity plus(Activity other) {
            return new Activity(admitted + other.admitted, declined + other.declined, succeeded + other.succeeded);
        }
    }

    /** The planned load, in rows, that each worker has finished, and that all have only begun. */
    record Done(Map<Worker, Double> finished, double begun) {}

    CappedStage(List<TaskCost> costs, WorkerPool pool) {
        this.pool = pool;
        total = TaskCost.sum(costs);
        isKnown = costs.stream().allMatch(task -> task.load() > 1 || task.bytes() > 0);
        timesAtStart = pool.attendance().times();
    }

    /** Whether any work is running that may end a stall: none that is cancelled, has lost a race, or is on an executor that is passed over. */
    public abstract boolean hasRunningTasks();

    /** Returns the workers that are not available, and that some work is waiting for. */
    public abstract List<Worker> awaitedWorkers();

    /** Assigns the executors' work to their workers again, since an executor may have changed its place. */
    abstract Done recount();

    /** Takes note of the measured load of the earlier stages, which moves when their tasks run again. */
    public synchronized void follow(Map<String, Volume> loadsByExecutor) {
        earlierByExecutor = loadsByExecutor;
        update();
    }

    /** To be called after the pool has changed. */
    public synchronized void update() {
        Done done = recount();
        earlier.clear();
        earlierByExecutor.forEach((name, load) -> earlier.merge(pool.workerOf(name), load, Volume::plus));
        Shares.Attendance attendance = pool.attendance();
        cap = LoadCap.of(List.of(total), earlier.values(), attendance.workers());
        shares = new Shares(attendance, timesAtStart, progress(done, attendance.there()));
    }

    /** Gives work to any worker from now on. */
    public synchronized void lift() {
        lifted = true;
    }

    /** Whether one worker may do the whole job so far: it is known to be no larger than this, or the workers are two. */
    public synchronized boolean needsNoCap(Volume smallJob) {
        return cap.workers() <= 2 || (isKnown && !cap.expected().exceeds(smallJob));
    }

    /** Returns what has happened since the last call. */
    public synchronized Activity takeActivity() {
        Activity taken = activity;
        activity = Activity.NONE;
        return taken;
    }

    void note(Activity more) {
        activity = activity.plus(more);
    }

    /** @param idle see {@link LoadCap#admits}. It is asked for only if the worker is near the cap. */
    boolean fits(Worker worker, TaskCost taken, TaskCost more, DoubleSupplier idle) {
        LoadCap.Load load = loadOf(worker, taken);
        return lifted || cap.admits(load, more, 0) || cap.admits(load, more, idle.getAsDouble() + shares.lead(worker));
    }

    boolean keepsBound(Worker worker, TaskCost taken, TaskCost more) {
        return cap.keepsBound(loadOf(worker, taken), more);
    }

    /** Returns the workers that may take this work above the cap: none, while an available worker has room for it. */
    List<Worker> lastResort(TaskCost work, Function<Worker, TaskCost> taken) {
        Function<Worker, LoadCap.Load> loads = worker -> loadOf(worker, taken.apply(worker));
        List<Worker> available = pool.available();
        if (available.stream().anyMatch(worker -> cap.admits(loads.apply(worker), work, 1))) {
            return List.of();
        }
        List<Worker> withinBound = available.stream()
                .filter(worker -> cap.keepsBound(loads.apply(worker), work))
                .toList();
        // A minority cannot finish within the bound, so it would only use up the margin for errors in the estimates.
        if (withinBound.isEmpty() || 2 * available.size() <= cap.workers()) {
            List<Worker> awaited = pool.awaited().stream()
                    .filter(worker ->
                            cap.admits(loads.apply(worker), work, 1) || cap.keepsBound(loads.apply(worker), work))
                    .toList();
            if (!awaited.isEmpty()) {
                return awaited;
            }
        }
        return cap.lessLoaded(withinBound.isEmpty() ? available : withinBound, worker -> {
            LoadCap.Load load = loads.apply(worker);
            return shares.keepsPlainBound() ? new LoadCap.Load(load.earlier(), load.taken()) : load;
        });
    }

    private LoadCap.Load loadOf(Worker worker, TaskCost taken) {
        return new LoadCap.Load(earlier.getOrDefault(worker, Volume.NONE), taken, shares.of(worker));
    }

    private Shares.Progress progress(Done done, Set<Worker> there) {
        Map<Worker, Double> rows = new HashMap<>(done.finished());
        double finished = sum(rows);
        earlier.forEach((worker, load) -> rows.merge(worker, load.rows(), Double::sum));
        // Running work counts as half done, but only as far as finished work shows that the stage gets on.
        double left = Math.max(0, cap.stage().rows() - finished - Math.min(finished, done.begun() / 2));
        double job = Math.max(1, cap.expected().rows());
        rows.keySet().removeAll(there);
        return new Shares.Progress(1 - left / Math.max(1, cap.stage().rows()), 1 - left / job, sum(rows) / job);
    }

    private static double sum(Map<Worker, Double> rows) {
        return rows.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
