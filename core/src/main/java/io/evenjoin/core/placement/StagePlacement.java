package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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

    private final List<TaskCost> costs;
    private final Map<Worker, List<TaskAttempt>> admitted = new HashMap<>();
    private final Map<Integer, List<TaskAttempt>> admittedByTask = new HashMap<>();
    private final Map<Integer, Map<Worker, Integer>> declinesByTask = new HashMap<>();
    private final List<TaskAttempt> running = new ArrayList<>();
    private final List<TaskAttempt> declining = new ArrayList<>();
    private boolean relaunched;

    public StagePlacement(List<TaskCost> costs, WorkerPool pool) {
        super(costs, pool);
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

    @Override
    public synchronized boolean hasRunningTasks() {
        return awaitedAttempts().anyMatch(attempt -> !pool.isStuck(attempt.executor()));
    }

    /** Whether the scheduler waits for the result of an admitted attempt, even of one that is stuck. */
    public synchronized boolean awaitsResults() {
        return awaitedAttempts().findAny().isPresent();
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

    private Stream<TaskAttempt> awaitedAttempts() {
        return running.stream()
                .filter(attempt -> attempt.isRunning()
                        && !attempt.isAbandoned()
                        && admittedByTask.get(attempt.task()).stream().noneMatch(TaskAttempt::hasSucceeded));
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
                || (attempt.isOnPreferredHost() && earlierOffers(attempt) >= OFFERS_TO_PREFERRED_HOST);
    }

    /** The scheduler's count lacks the declined attempts whose numbers were given back. */
    private int earlierOffers(TaskAttempt attempt) {
        int declines = declinesByTask.getOrDefault(attempt.task(), Map.of()).values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        return Math.max(attempt.number(), declines);
    }

    private Duration delay(TaskAttempt attempt, Worker worker) {
        declining.removeIf(other -> !other.isRunning());
        declining.add(attempt);
        int offers = earlierOffers(attempt);
        int declines = declinesByTask
                .computeIfAbsent(attempt.task(), any -> new HashMap<>())
                .merge(worker, 1, Integer::sum);
        double steps = (declining.size() + offers) * Math.pow(DELAY_GROWTH, declines - 1);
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
