package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Admits or declines each attempt of one stage, as the scheduler launches it, also when its tasks run again for a later
 * stage. It keeps the attempts that it has admitted, and reads their state from the scheduler's own records, so it is
 * never behind.
 *
 * <p>A worker takes a task that leaves it under the {@link LoadCap} for its {@link Shares share}. If no available worker of the {@link WorkerPool}
 * has room for a task, it is for the first of these groups that has a member:
 *
 * <ol>
 *   <li>if a majority is available, the less loaded of those that it leaves within the promised bound;
 *   <li>the awaited workers that have room, of which there are none by default;
 *   <li>the less loaded of all available workers, since no wait would make room.
 * </ol>
 */
public final class StagePlacement {
    /**
     * An attempt's wait before it is declined grows by this much for each attempt that is waiting, and for each earlier
     * attempt of its task.
     */
    private static final Duration DELAY = Duration.ofMillis(5);

    /**
     * It grows by this factor each time that one worker gets the same task again. A task thus moves on quickly while
     * there are other workers to try, and does not keep the scheduler busy when there are none.
     */
    private static final int DELAY_GROWTH = 4;

    private static final Duration MAX_DELAY = Duration.ofMillis(640);

    /**
     * How often a task is offered to its preferred host before it gets the last cap. Another of that host's executors
     * may have room.
     */
    private static final int OFFERS_TO_PREFERRED_HOST = 4;

    private final List<TaskCost> costs;
    private final WorkerPool pool;
    private final Map<Worker, Duration> timesAtStart;
    private final Map<Worker, Volume> earlier = new HashMap<>();
    private final Map<Worker, List<TaskAttempt>> admitted = new HashMap<>();
    private final Map<Integer, List<TaskAttempt>> admittedByTask = new HashMap<>();
    private final Map<Integer, Map<Worker, Integer>> declinesByTask = new HashMap<>();
    private final List<TaskAttempt> running = new ArrayList<>();
    private final List<TaskAttempt> declining = new ArrayList<>();
    private Map<String, Volume> earlierByExecutor = Map.of();
    private boolean relaunched;
    private LoadCap cap;
    private Shares shares;
    private boolean lifted;
    private Activity activity = Activity.NONE;

    /** How many attempts have been admitted, have been declined, and have succeeded. */
    public record Activity(long admitted, long declined, long succeeded) {
        public static final Activity NONE = new Activity(0, 0, 0);

        public Activity plus(Activity other) {
            return new Activity(admitted + other.admitted, declined + other.declined, succeeded + other.succeeded);
        }
    }

    public StagePlacement(List<TaskCost> costs, WorkerPool pool) {
        this.costs = costs;
        this.pool = pool;
        timesAtStart = pool.attendance().times();
        update();
    }

    /** Takes note of the measured load of the earlier stages, which moves when their tasks run again. */
    public synchronized void follow(Map<String, Volume> loadsByExecutor) {
        earlierByExecutor = loadsByExecutor;
        update();
    }

    /** To be called after the pool has changed. */
    public synchronized void update() {
        forgetEndedAttempts();
        earlier.clear();
        earlierByExecutor.forEach((name, load) -> earlier.merge(pool.workerOf(name), load, Volume::plus));
        admitted.clear();
        admittedByTask
                .values()
                .forEach(attempts -> attempts.forEach(each -> attemptsOf(each).add(each)));
        Shares.Attendance attendance = pool.attendance();
        cap = LoadCap.of(costs, earlier.values(), attendance.workers());
        shares = new Shares(attendance, timesAtStart, progress(attendance.there()));
    }

    /** Admits every attempt from now on. */
    public synchronized void lift() {
        lifted = true;
    }

    /** Whether one worker may do the whole job so far: it is known to be no larger than this, or the workers are two. */
    public synchronized boolean needsNoCap(Volume smallJob) {
        boolean known = costs.stream().allMatch(task -> task.load() > 1 || task.bytes() > 0);
        return cap.workers() <= 2 || (known && !cap.expected().exceeds(smallJob));
    }

    /**
     * Admits an attempt, or returns how long it should wait before it is declined, so that the scheduler is not kept
     * busy.
     */
    public synchronized Optional<Duration> decline(TaskAttempt attempt) {
        Worker worker = pool.offer(attempt.executor());
        List<TaskAttempt> ofTask = admittedByTask.computeIfAbsent(attempt.task(), any -> new ArrayList<>());
        // The scheduler launches a task again only if the output of its ended attempts is lost.
        relaunched |= ofTask.removeIf(before -> !before.isRunning());
        if (!admits(attempt, worker)) {
            activity = activity.plus(new Activity(0, 1, 0));
            return Optional.of(delay(attempt, worker));
        }
        activity = activity.plus(new Activity(1, 0, 0));
        declinesByTask.remove(attempt.task());
        ofTask.add(attempt);
        running.add(attempt);
        attemptsOf(attempt).add(attempt);
        return Optional.empty();
    }

    /** Returns what has happened since the last call. */
    public synchronized Activity takeActivity() {
        forgetEndedAttempts();
        Activity taken = activity;
        activity = Activity.NONE;
        return taken;
    }

    /** Whether an admitted attempt is running, other than one that has lost to another attempt of its task. */
    public synchronized boolean hasRunningTasks() {
        return running.stream()
                .anyMatch(attempt -> attempt.isRunning()
                        && admittedByTask.get(attempt.task()).stream().noneMatch(TaskAttempt::hasSucceeded));
    }

    /** Whether a task has been declined, and not admitted since. */
    public synchronized boolean hasWaitingTasks() {
        return !waitingTasks().isEmpty();
    }

    /** Returns the workers that are not available, and that some task is waiting for. */
    public synchronized List<Worker> awaitedWorkers() {
        List<Worker> available = pool.available();
        return waitingTasks().stream()
                .filter(task -> available.stream().noneMatch(worker -> hasRoom(worker, task)))
                .flatMap(task -> lastResort(available, task).stream())
                .filter(worker -> !available.contains(worker))
                .distinct()
                .toList();
    }

    public synchronized boolean isRunning(int task) {
        return admittedByTask.getOrDefault(task, List.of()).stream().anyMatch(TaskAttempt::isRunning);
    }

    /** Whether the work of an admitted attempt has been lost, so that its task had to run again, or will have to. */
    public synchronized boolean hasLostWork() {
        return relaunched
                || admittedByTask.values().stream()
                        .anyMatch(attempts -> !attempts.isEmpty()
                                && attempts.stream().noneMatch(each -> each.isRunning() || each.hasSucceeded()));
    }

    private List<Integer> waitingTasks() {
        return declinesByTask.keySet().stream()
                .filter(task -> admittedByTask.get(task).isEmpty())
                .toList();
    }

    private boolean admits(TaskAttempt attempt, Worker worker) {
        int task = attempt.task();
        LoadCap.Load load = loadOf(worker, task);
        if (lifted
                || cap.admits(load, costs.get(task), 0)
                || cap.admits(load, costs.get(task), isUrgent(attempt) ? 1 : idleShare() + shares.lead(worker))) {
            return true;
        }
        List<Worker> available = pool.available();
        return available.stream().noneMatch(other -> hasRoom(other, task))
                && lastResort(available, task).contains(worker);
    }

    /** Returns the workers that may take a task for which no available one has room. */
    private List<Worker> lastResort(List<Worker> available, int task) {
        List<Worker> withinBound =
                available.stream().filter(worker -> keepsBound(worker, task)).toList();
        // A minority cannot finish within the bound, so it would only use up the margin for errors in the estimates.
        if (withinBound.isEmpty() || 2 * available.size() <= cap.workers()) {
            List<Worker> awaited = pool.awaited().stream()
                    .filter(worker -> hasRoom(worker, task) || keepsBound(worker, task))
                    .toList();
            if (!awaited.isEmpty()) {
                return awaited;
            }
        }
        return cap.lessLoaded(withinBound.isEmpty() ? available : withinBound, worker -> {
            LoadCap.Load load = loadOf(worker, task);
            return shares.keepsPlainBound() ? new LoadCap.Load(load.earlier(), load.taken()) : load;
        });
    }

    private boolean hasRoom(Worker worker, int task) {
        return cap.admits(loadOf(worker, task), costs.get(task), 1);
    }

    private boolean keepsBound(Worker worker, int task) {
        return cap.keepsBound(loadOf(worker, task), costs.get(task));
    }

    /**
     * Whether an attempt is judged by the last cap at once, because no other worker would get it. Spark offers a
     * speculative attempt to each host only once, and any other always to its preferred host, if that has a free core.
     */
    private static boolean isUrgent(TaskAttempt attempt) {
        return attempt.isSpeculative() || (attempt.isOnPreferredHost() && attempt.number() >= OFFERS_TO_PREFERRED_HOST);
    }

    private Duration delay(TaskAttempt attempt, Worker worker) {
        declining.removeIf(other -> !other.isRunning());
        declining.add(attempt);
        int declines = declinesByTask
                .computeIfAbsent(attempt.task(), any -> new HashMap<>())
                .merge(worker, 1, Integer::sum);
        double steps = (declining.size() + attempt.number()) * Math.pow(DELAY_GROWTH, declines - 1);
        return Duration.ofMillis((long) Math.min((double) DELAY.toMillis() * steps, (double) MAX_DELAY.toMillis()));
    }

    private LoadCap.Load loadOf(Worker worker, int exceptTask) {
        List<TaskCost> taken = admitted.getOrDefault(worker, List.of()).stream()
                .filter(attempt -> attempt.isRunning() || attempt.hasSucceeded())
                .filter(attempt -> attempt.task() != exceptTask
                        && admittedByTask.get(attempt.task()).contains(attempt))
                .map(TaskAttempt::task)
                .distinct()
                .map(costs::get)
                .toList();
        return new LoadCap.Load(earlier.getOrDefault(worker, Volume.NONE), TaskCost.sum(taken), shares.of(worker));
    }

    private Shares.Progress progress(Set<Worker> there) {
        Map<Worker, Double> rows = new HashMap<>();
        earlier.forEach((worker, load) -> rows.put(worker, load.rows()));
        double finished = 0;
        double begun = 0;
        for (List<TaskAttempt> attempts : admittedByTask.values()) {
            Optional<TaskAttempt> winner =
                    attempts.stream().filter(TaskAttempt::hasSucceeded).findFirst();
            if (winner.isPresent()) {
                double load = costs.get(winner.get().task()).load();
                rows.merge(pool.workerOf(winner.get().executor().name()), load, Double::sum);
                finished += load;
            } else if (attempts.stream().anyMatch(TaskAttempt::isRunning)) {
                begun += costs.get(attempts.get(0).task()).load();
            }
        }
        // A running task counts as half done, but only as far as finished ones show that the stage gets on.
        double left = cap.stage().rows() - finished - Math.min(finished, begun / 2);
        double job = Math.max(1, cap.expected().rows());
        rows.keySet().removeAll(there);
        double ofAbsent =
                rows.values().stream().mapToDouble(Double::doubleValue).sum();
        return new Shares.Progress(1 - left / Math.max(1, cap.stage().rows()), 1 - left / job, ofAbsent / job);
    }

    private double idleShare() {
        forgetEndedAttempts();
        return pool.idleShare(running.size());
    }

    private void forgetEndedAttempts() {
        running.removeIf(attempt -> {
            boolean ended = !attempt.isRunning();
            if (ended && attempt.hasSucceeded()) {
                activity = activity.plus(new Activity(0, 0, 1));
                pool.noteSuccess(attempt.executor());
            }
            return ended;
        });
    }

    private List<TaskAttempt> attemptsOf(TaskAttempt attempt) {
        return admitted.computeIfAbsent(pool.workerOf(attempt.executor().name()), any -> new ArrayList<>());
    }
}
