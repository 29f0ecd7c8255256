package io.evenjoin.spark.stage;

import static java.util.stream.Collectors.toSet;

import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The driver's view of one running stage, from which it says which executors must decline a task; see {@link PlacedRdd}.
 *
 * <p>A task waits only for workers that are available: those that run a task of this stage, or lately did. So a worker
 * that Spark has excluded, or that another query keeps busy, delays a stage by no more than the given wait. A worker that has
 * died is no longer live, and the tasks that preferred it become urgent at once: {@link LoadCap#admitsUrgently} has a higher cap.
 */
final class TaskPlacement {
    /** Spark's listener bus normally reports a launch sooner than this. */
    private static final long USUAL_LAG_MILLIS = 50;

    /** A launch that the listener bus has not reported after this long was dropped from its full queue. */
    private static final long MAX_LAG_MILLIS = 5000;

    private static final long STALL_MILLIS = 500;

    private final Optional<LoadCap> loadCap;
    private final long waitMillis;
    private final LongSupplier clockMillis;
    private final Map<String, Worker> live = new HashMap<>();
    private final Map<String, Long> lastActiveMillis = new HashMap<>();
    private final Map<Long, Attempt> running = new HashMap<>();
    private final Map<Integer, List<String>> decliningByTask = new HashMap<>();
    private final Map<Integer, Long> firstDeclinedMillis = new HashMap<>();
    private final LongSummaryStatistics taskMillis = new LongSummaryStatistics();
    private final BitSet finished = new BitSet();
    private final Map<Integer, Long> unreportedLaunchMillis = new LinkedHashMap<>();
    private OptionalLong stalledSinceMillis = OptionalLong.empty();
    private boolean paused;
    private boolean ended;

    private record Attempt(int task, Worker worker, long startMillis) {}

    /** @param loadCap none if the stage began without workers, as it may under dynamic allocation */
    TaskPlacement(Optional<LoadCap> loadCap, Duration wait, LongSupplier clockMillis) {
        this.loadCap = loadCap;
        this.waitMillis = wait.toMillis();
        this.clockMillis = clockMillis;
    }

    /** Once the stage has ended, Spark alone places the tasks that make lost output again. */
    synchronized Optional<Worker> preferred(int task) {
        return loadCap.filter(any -> !ended).map(cap -> cap.preferred(task)).filter(live::containsValue);
    }

    /** Returns the ids of the executors that must decline this attempt of a task. */
    synchronized List<String> launch(int task) {
        List<String> declining = live.values().stream()
                .filter(admits(task).negate())
                .map(Worker::id)
                .toList();
        decliningByTask.put(task, declining);
        unreportedLaunchMillis.putIfAbsent(task, clockMillis.getAsLong());
        return declining;
    }

    /**
     * Replaces the list of live workers.
     *
     * @param tooFew whether they are fewer than the job's quorum. Then they decline every task, so that a minority does not
     *     take the whole load.
     */
    synchronized void setWorkers(List<Worker> workers, boolean tooFew) {
        live.clear();
        for (Worker worker : workers) {
            live.put(worker.id(), worker);
            lastActiveMillis.putIfAbsent(worker.id(), clockMillis.getAsLong());
        }
        paused = tooFew;
    }

    synchronized void started(long attemptId, int task, Worker executor) {
        Worker worker = live.getOrDefault(executor.id(), executor);
        unreportedLaunchMillis.remove(task);
        if (decliningByTask.getOrDefault(task, List.of()).contains(worker.id())) {
            firstDeclinedMillis.putIfAbsent(task, clockMillis.getAsLong());
            if (running.isEmpty() && stalledSinceMillis.isEmpty()) {
                stalledSinceMillis = OptionalLong.of(clockMillis.getAsLong());
            }
        } else {
            stalledSinceMillis = OptionalLong.empty();
            running.put(attemptId, new Attempt(task, worker, clockMillis.getAsLong()));
            loadCap.ifPresent(cap -> cap.assign(task, worker));
        }
    }

    synchronized void ended(long attemptId, int task, boolean succeeded) {
        Attempt attempt = running.remove(attemptId);
        if (succeeded) {
            finished.set(task);
            decliningByTask.remove(task);
        }
        if (attempt != null) {
            lastActiveMillis.put(attempt.worker().id(), clockMillis.getAsLong());
            if (succeeded) {
                taskMillis.accept(clockMillis.getAsLong() - attempt.startMillis());
                loadCap.ifPresent(cap -> cap.assign(task, attempt.worker()));
            } else if (!finished.get(task) && attemptsOf(task).findAny().isEmpty()) {
                loadCap.ifPresent(cap -> cap.assign(task, cap.preferred(task)));
            }
        }
    }

    /** The tasks of which no attempt has succeeded, in a stage of this many. */
    synchronized List<Integer> unfinished(int tasks) {
        return IntStream.range(0, tasks)
                .filter(task -> !finished.get(task))
                .boxed()
                .toList();
    }

    /** Whether the stage has for a while launched only tasks that were declined. Each such stall is reported once. */
    synchronized boolean takeStall() {
        boolean stalled = !paused
                && stalledSinceMillis.isPresent()
                && clockMillis.getAsLong() - stalledSinceMillis.getAsLong() >= STALL_MILLIS;
        if (stalled) {
            stalledSinceMillis = OptionalLong.empty();
        }
        return stalled;
    }

    synchronized void end() {
        ended = true;
    }

    private Predicate<Worker> admits(int task) {
        if (ended || paused || loadCap.isEmpty()) {
            return worker -> ended || !paused;
        }
        if (isListenerLagging() && available().contains(loadCap.get().preferred(task))) {
            return loadCap.get().preferred(task)::equals;
        }
        Set<Worker> available = available();
        // Spark starts no speculative attempt on the host of the attempt that is late.
        boolean speculative =
                available.removeAll(attemptsOf(task).map(Attempt::worker).collect(toSet()));
        boolean urgent = speculative || !available.contains(loadCap.get().preferred(task)) || isOverdue(task);
        return urgent
                ? loadCap.get().admitsUrgently(task, live.size(), available)
                : loadCap.get().admits(task, live.size());
    }

    /**
     * Whether Spark's listener bus is late in reporting launches. The loads are then out of date, and a fast worker could take
     * many tasks before the first is counted, so only a task's preferred worker may run it, while that is available.
     */
    private boolean isListenerLagging() {
        long now = clockMillis.getAsLong();
        unreportedLaunchMillis.values().removeIf(millis -> now - millis > MAX_LAG_MILLIS);
        return unreportedLaunchMillis.values().stream().limit(1).anyMatch(oldest -> now - oldest > USUAL_LAG_MILLIS);
    }

    private Set<Worker> available() {
        Set<Worker> busy = running.values().stream().map(Attempt::worker).collect(toSet());
        long sinceMillis = clockMillis.getAsLong() - waitMillis;
        return live.values().stream()
                .filter(worker -> busy.contains(worker) || lastActiveMillis.get(worker.id()) > sinceMillis)
                .collect(toSet());
    }

    /** Whether the task could have been done by now, had it not been declined. */
    private boolean isOverdue(int task) {
        return firstDeclinedMillis.containsKey(task)
                && (double) (clockMillis.getAsLong() - firstDeclinedMillis.get(task)) > taskMillis.getAverage();
    }

    private Stream<Attempt> attemptsOf(int task) {
        return running.values().stream().filter(attempt -> attempt.task() == task);
    }
}
