package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Admits or declines each attempt of one stage, as the scheduler launches it, also when its tasks run again for a later
 * stage. It keeps the attempts that it has admitted, and reads their state from the scheduler's own records, so it is
 * never behind.
 */
public final class StagePlacement extends CappedStage {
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

    /** The wait of an attempt that is not declined, but kept from running until its stage is submitted again. */
    private static final Duration UNTIL_CANCELLED = Duration.ofDays(365);

    private final List<TaskCost> costs;
    private final int lastAttemptNumber;
    private final List<TaskAttempt> parked = new ArrayList<>();
    private final Map<Worker, List<TaskAttempt>> admitted = new HashMap<>();
    private final Map<Integer, List<TaskAttempt>> admittedByTask = new HashMap<>();
    private final Map<Integer, Map<Worker, Integer>> declinesByTask = new HashMap<>();
    private final List<TaskAttempt> running = new ArrayList<>();
    private final List<TaskAttempt> declining = new ArrayList<>();
    private boolean relaunched;

    public StagePlacement(List<TaskCost> costs, WorkerPool pool) {
        this(costs, pool, Integer.MAX_VALUE);
    }

    /**
     * @param lastAttemptNumber declines never raise a task's attempt number above this. Such an attempt is <i>parked</i>
     *     instead, and the numbers start again with the stage's next submission.
     */
    public StagePlacement(List<TaskCost> costs, WorkerPool pool, int lastAttemptNumber) {
        super(costs, pool);
        this.lastAttemptNumber = lastAttemptNumber;
        this.costs = costs;
        update();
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
            note(Activity.DECLINED);
            return Optional.of(delay(attempt, worker));
        }
        note(Activity.ADMITTED);
        declinesByTask.remove(attempt.task());
        ofTask.add(attempt);
        running.add(attempt);
        attemptsOf(attempt).add(attempt);
        return Optional.empty();
    }

    @Override
    public synchronized Activity takeActivity() {
        forgetEndedAttempts();
        return super.takeActivity();
    }

    /** Whether an admitted attempt is running, other than one that has lost to another attempt of its task. */
    @Override
    public synchronized boolean hasRunningTasks() {
        return running.stream()
                .anyMatch(attempt -> attempt.isRunning()
                        && admittedByTask.get(attempt.task()).stream().noneMatch(TaskAttempt::hasSucceeded));
    }

    /** Whether an attempt waits for its stage to be submitted again. */
    public synchronized boolean hasParkedAttempts() {
        parked.removeIf(attempt -> !attempt.isRunning());
        return !parked.isEmpty();
    }

    /** Those that have been cancelled may take long to end, on a frozen executor. */
    public synchronized void forgetParkedAttempts() {
        parked.clear();
    }

    /** Whether a task has been declined, and not admitted since. */
    public synchronized boolean hasWaitingTasks() {
        return !waitingTasks().isEmpty();
    }

    @Override
    public synchronized List<Worker> awaitedWorkers() {
        List<Worker> available = pool.available();
        return waitingTasks().stream()
                .flatMap(task -> lastResort(task).stream())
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
        return fits(worker, takenBy(worker, task), costs.get(task), () -> isUrgent(attempt) ? 1 : idleShare())
                || lastResort(task).contains(worker);
    }

    private List<Worker> lastResort(int task) {
        return lastResort(costs.get(task), worker -> takenBy(worker, task));
    }

    /**
     * Whether an attempt is judged by the last cap at once, because no other worker would get it. Spark offers a
     * speculative attempt to each host only once, and any other always to its preferred host, if that has a free core.
     */
    private boolean isUrgent(TaskAttempt attempt) {
        return attempt.isSpeculative()
                || attempt.number() >= lastAttemptNumber
                || (attempt.isOnPreferredHost() && attempt.number() >= OFFERS_TO_PREFERRED_HOST);
    }

    private Duration delay(TaskAttempt attempt, Worker worker) {
        declining.removeIf(other -> !other.isRunning());
        declining.add(attempt);
        int declines = declinesByTask
                .computeIfAbsent(attempt.task(), any -> new HashMap<>())
                .merge(worker, 1, Integer::sum);
        if (attempt.number() >= lastAttemptNumber) {
            parked.add(attempt);
            return UNTIL_CANCELLED;
        }
        double steps = (declining.size() + attempt.number()) * Math.pow(DELAY_GROWTH, declines - 1);
        return Duration.ofMillis((long) Math.min((double) DELAY.toMillis() * steps, (double) MAX_DELAY.toMillis()));
    }

    private TaskCost takenBy(Worker worker, int exceptTask) {
        List<TaskCost> taken = admitted.getOrDefault(worker, List.of()).stream()
                .filter(attempt -> attempt.isRunning() || attempt.hasSucceeded())
                .filter(attempt -> attempt.task() != exceptTask
                        && admittedByTask.get(attempt.task()).contains(attempt))
                .map(TaskAttempt::task)
                .distinct()
                .map(costs::get)
                .toList();
        return TaskCost.sum(taken);
    }

    @Override
    Done recount() {
        forgetEndedAttempts();
        admitted.clear();
        admittedByTask
                .values()
                .forEach(attempts -> attempts.forEach(each -> attemptsOf(each).add(each)));
        Map<Worker, Double> rows = new HashMap<>();
        double begun = 0;
        for (List<TaskAttempt> attempts : admittedByTask.values()) {
            Optional<TaskAttempt> winner =
                    attempts.stream().filter(TaskAttempt::hasSucceeded).findFirst();
            if (winner.isPresent()) {
                double load = costs.get(winner.get().task()).load();
                rows.merge(pool.workerOf(winner.get().executor().name()), load, Double::sum);
            } else if (attempts.stream().anyMatch(TaskAttempt::isRunning)) {
                begun += costs.get(attempts.get(0).task()).load();
            }
        }
        return new Done(rows, begun);
    }

    private double idleShare() {
        forgetEndedAttempts();
        return pool.idleShare(running.size());
    }

    private void forgetEndedAttempts() {
        running.removeIf(attempt -> {
            boolean ended = !attempt.isRunning();
            if (ended && attempt.hasSucceeded()) {
                note(Activity.SUCCEEDED);
                pool.noteSuccess(attempt.executor());
            }
            return ended;
        });
    }

    private List<TaskAttempt> attemptsOf(TaskAttempt attempt) {
        return admitted.computeIfAbsent(pool.workerOf(attempt.executor().name()), any -> new ArrayList<>());
    }
}
