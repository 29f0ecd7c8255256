package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.StallTimer.Watched;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs the stages of one job through the real placement, on executors of one core that come, go and are held by other
 * jobs. Time advances one poll at a time. It keeps its own record of loads and times, by which the tests judge.
 */
class SimulatedCluster implements StallPolicy.Cluster {
    private static final double TICK = StallTimer.POLL.toMillis() / 1000.0;
    private static final int ROWS_A_SECOND = 100_000;

    private final List<Executor> executors;
    private final Random random = new Random(1);
    private final Map<String, Volume> loads = new HashMap<>();
    private final WorkerHistory history;
    private final WorkerPool pool;
    private final StallPolicy stalls;
    private final int expected;
    private final Patience patience;
    private long ticks;
    private double longestStandstill;
    private boolean failed;

    /** One that leaves keeps the load of its finished tasks, as after a notice. */
    static final class Executor {
        private final Worker name;
        private double speed = 1;
        private DoublePredicate isUp = second -> true;
        private DoublePredicate isWanted = second -> false;
        private Attempt attempt;
        private double availableSeconds;
        private double load;

        Executor(int number) {
            name = new Worker("" + number, "host" + number);
        }

        Executor at(double newSpeed) {
            speed = newSpeed;
            return this;
        }

        Executor up(DoublePredicate when) {
            isUp = when;
            return this;
        }

        /** Another job takes its core whenever that is free at such a time. */
        Executor held(DoublePredicate when) {
            isWanted = when;
            return this;
        }
    }

    /** @param expected how many executors the application has asked for */
    SimulatedCluster(List<Executor> executors, int expected, Patience patience) {
        this.executors = new ArrayList<>(executors);
        this.expected = expected;
        this.patience = patience;
        history = new WorkerHistory(census(), false, this::nanos);
        pool = new WorkerPool(history, patience.awaitsMissing());
        stalls = new StallPolicy(pool, patience, this);
    }

    /** Runs a stage of equal tasks, which take so long in all at speed 1. */
    void run(int tasks, double seconds) {
        TaskCost cost = new TaskCost((long) (ROWS_A_SECOND * seconds / tasks), 0, List.of());
        StagePlacement stage = new StagePlacement(Collections.nCopies(tasks, cost), pool);
        pool.beginStage(expected);
        stalls.begin(stage);
        Map<String, Volume> earlier = Map.copyOf(loads);
        Deque<Integer> waiting =
                new ArrayDeque<>(IntStream.range(0, tasks).boxed().toList());
        StallTimer timer = new StallTimer(this::nanos);
        for (double lastWork = seconds(); !failed && (!waiting.isEmpty() || isWorking()); ) {
            history.note(census());
            pool.update(named(this::isUp).size());
            stage.follow(earlier);
            boolean declined = offer(stage, waiting);
            lastWork = declined && !isWorking() ? lastWork : seconds();
            longestStandstill = Math.max(longestStandstill, seconds() - lastWork);
            if (!isWorking() && timer.look(stalls.takeActivity(), declined ? Watched.ALL_DECLINED : Watched.NONE)) {
                failed = !stalls.outlasts(timer.stalled(), waiting.size());
            }
            executors.forEach(executor -> advance(executor, cost, waiting));
            ticks++;
            assertThat(seconds()).as("the job's time").isLessThan(20_000);
        }
    }

    double seconds() {
        return (double) ticks * TICK;
    }

    boolean hasFailed() {
        return failed;
    }

    /** The longest time in which cores were free and tasks were waiting, but none ran. */
    double longestStandstill() {
        return longestStandstill;
    }

    WorkerHistory history() {
        return history;
    }

    /** Over the places that the history names. */
    double loadRatio() {
        Map<Worker, Double> byPlace = new HashMap<>();
        loads.forEach((executor, load) -> byPlace.merge(history.workerOf(executor), load.rows(), Double::sum));
        return Collections.max(byPlace.values())
                * (history.workers().size() + history.neverFree().size())
                / totalLoad();
    }

    /** The most that an executor had of its share by the time that it was available. */
    double loadRatioByTime() {
        return loadRatioByTime(0);
    }

    /** The same, but no share is less than the plain average. */
    double lesserLoadRatio() {
        return loadRatioByTime(1.0 / executors.size());
    }

    private double loadRatioByTime(double leastShare) {
        double allSeconds =
                executors.stream().mapToDouble(each -> each.availableSeconds).sum();
        return executors.stream()
                .filter(each -> each.load > 0)
                .mapToDouble(
                        each -> each.load / (totalLoad() * Math.max(leastShare, each.availableSeconds / allSeconds)))
                .max()
                .orElseThrow();
    }

    @Override
    public List<Worker> occupied() {
        return named(each -> isUp(each) && (isHeld(each) || each.attempt != null));
    }

    @Override
    public List<Worker> occupiedByJoin() {
        return named(each -> isUp(each) && each.attempt != null);
    }

    @Override
    public List<Worker> answering(List<Worker> asked) {
        return asked;
    }

    @Override
    public List<Worker> gettingOn(List<Worker> asked, Duration within) {
        return List.of();
    }

    @Override
    public boolean mayGrow(int unfinishedTasks) {
        return true;
    }

    @Override
    public void giveUpMissing(Duration waited) {}

    /** Offers a task to each free core, and returns whether any declined. */
    private boolean offer(StagePlacement stage, Deque<Integer> waiting) {
        boolean declined = false;
        Collections.shuffle(executors, random);
        for (Executor executor : executors) {
            if (isUp(executor) && !isHeld(executor) && executor.attempt == null && !waiting.isEmpty()) {
                Attempt attempt = new Attempt(waiting.element(), executor.name.name(), false);
                attempt.running = stage.decline(attempt).isEmpty();
                declined |= !attempt.running;
                if (attempt.running) {
                    waiting.remove();
                    executor.attempt = attempt;
                }
            }
        }
        return declined;
    }

    private void advance(Executor executor, TaskCost cost, Deque<Integer> waiting) {
        executor.availableSeconds += isUp(executor) && !isHeld(executor) ? TICK : 0;
        Attempt attempt = executor.attempt;
        if (attempt == null) {
            return;
        }
        attempt.rowsDone += TICK * executor.speed * ROWS_A_SECOND;
        attempt.succeeded = isUp(executor) && attempt.rowsDone >= cost.load();
        attempt.running = isUp(executor) && !attempt.succeeded;
        if (attempt.succeeded) {
            executor.load += cost.load();
            loads.merge(executor.name.name(), cost.volume(), Volume::plus);
        } else if (!attempt.running) {
            waiting.add(attempt.task());
        }
        executor.attempt = attempt.running ? attempt : null;
    }

    private Census census() {
        List<Worker> held = named(each -> !patience.awaitsHeld() && isUp(each) && isHeld(each));
        return new Census(named(this::isUp), Set.copyOf(held), Set.of());
    }

    private List<Worker> named(Predicate<Executor> which) {
        return executors.stream().filter(which).map(each -> each.name).toList();
    }

    private boolean isUp(Executor executor) {
        return executor.isUp.test(seconds());
    }

    private boolean isHeld(Executor executor) {
        return executor.attempt == null && executor.isWanted.test(seconds());
    }

    private boolean isWorking() {
        return executors.stream().anyMatch(each -> each.attempt != null);
    }

    private double totalLoad() {
        return executors.stream().mapToDouble(each -> each.load).sum();
    }

    private long nanos() {
        return StallTimer.POLL.multipliedBy(ticks).toNanos();
    }
}
