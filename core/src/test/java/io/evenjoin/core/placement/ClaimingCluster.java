package io.evenjoin.core.placement;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;

/**
 * One stage of claims on a simulated clock, under a scheduler like Spark's: it retries a failed task, may start a
 * second attempt of one, and accepts one result for each. A core reads a million rows a second, or makes a hundred
 * million pairs.
 */
final class ClaimingCluster {
    private static final double LATENCY = 0.001;

    /** By default, {@link StallPolicy} lifts the cap after a stall of this length. */
    private static final int LONGEST_STALL_SECONDS = 123;

    final List<Executor> executors = new ArrayList<>();
    final List<Integer> unitsInOrderGiven = new ArrayList<>();

    /** The chances, for each claim, that its reply is lost, that its attempt fails, and that its task gets a twin. */
    double lostReplies;

    double failures;
    double twins;
    int poisonedUnit = -1;
    int coresOwed;
    int mostFailuresOfTask;
    int mostTasks = Integer.MAX_VALUE;
    double unitSize;
    boolean productsFirst;
    long claimCount;

    /** How often the rule has read the scheduler's record of an attempt while it answered claims. */
    long readsDuringClaims;

    private final Random random;
    private final List<TaskCost> costs;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::time).thenComparingLong(Event::order));
    private final Deque<Integer> pending = new ArrayDeque<>();
    private final Set<Integer> accepted = new HashSet<>();
    private final Map<Integer, Integer> failuresByTask = new HashMap<>();
    private final List<Run> runs = new ArrayList<>();
    private final StallTimer stall = new StallTimer(this::nanos);
    private WorkerHistory history;
    private WorkerPool pool;
    private StageClaims claims;
    private double now;
    private double busySeconds;
    private long eventCount;
    private long reads;

    private record Event(double time, long order, Runnable action) {}

    static final class Executor {
        final Worker worker;
        final int cores;
        double speed = 1;
        boolean up = true;

        /** Its tasks start and claim as usual, but never finish a unit. */
        boolean hangs;

        int free;

        Executor(int number, int cores) {
            worker = new Worker(String.valueOf(number), "host" + number);
            this.cores = cores;
            free = cores;
        }
    }

    ClaimingCluster(int workers, int coresEach, List<TaskCost> costs, long seed) {
        this.costs = costs;
        random = new Random(seed);
        for (int number = 0; number < workers; number++) {
            add(coresEach);
        }
    }

    void add(int cores) {
        executors.add(new Executor(executors.size(), cores));
    }

    void at(double seconds, Runnable action) {
        events.add(new Event(seconds, eventCount++, action));
    }

    /** The scheduler gives up its attempts, which go on as zombies. */
    void cutOff(Executor executor) {
        executor.up = false;
        List.copyOf(runs).stream().filter(run -> run.on == executor).forEach(Run::fail);
    }

    /** Runs until the stage is complete, or a poisoned unit has made one task fail four times. */
    ClaimingCluster run() {
        history = new WorkerHistory(census(), false, this::nanos);
        pool = new WorkerPool(history, false);
        pool.update(cores().count());
        List<Task> units = costs.stream().map(cost -> new Task(List.of(), cost)).toList();
        claims = new StageClaims(
                new ClaimableUnits(units, Collections.nCopies(units.size(), unitSize), mostTasks)
                        .inSteps(costs.stream()
                                .map(cost -> productsFirst && !cost.isProduct() ? 1 : 0)
                                .toList()),
                pool,
                cores(),
                new HangWait(Duration.ofSeconds(20)),
                this::nanos);
        look();
        while (!claims.isComplete() && (poisonedUnit < 0 || mostFailuresOfTask < 4)) {
            Event next = events.remove();
            now = next.time();
            next.action().run();
        }
        return this;
    }

    double seconds() {
        return now;
    }

    double idleShare() {
        return 1 - busySeconds / now / cores().count();
    }

    int attempts() {
        return runs.size();
    }

    /** The units in each file that counts, as the attempts themselves know them. */
    List<List<Integer>> files() {
        return winners().stream().map(run -> run.joined).toList();
    }

    double loadOf(Executor executor) {
        return winners().stream()
                .filter(run -> run.on == executor)
                .flatMap(run -> run.joined.stream())
                .mapToDouble(unit -> costs.get(unit).load())
                .sum();
    }

    double loadRatio() {
        return executors.stream().mapToDouble(this::loadOf).max().orElseThrow()
                * history.workers().size()
                / TaskCost.sum(costs).load();
    }

    long unitsAwayFromTheirInput() {
        return winners().stream()
                .flatMap(run -> run.joined.stream()
                        .map(unit -> costs.get(unit).locations())
                        .filter(at -> !at.isEmpty() && !at.contains(run.on.worker.host())))
                .count();
    }

    private List<Run> winners() {
        return claims.winners().stream().map(id -> runs.get(id.intValue())).toList();
    }

    private long nanos() {
        return (long) (now * 1e9);
    }

    private Census census() {
        return Census.of(executors.stream()
                .filter(each -> each.up)
                .map(each -> each.worker)
                .toList());
    }

    private StageClaims.Cores cores() {
        List<Executor> up = executors.stream().filter(each -> each.up).toList();
        return new StageClaims.Cores(
                up.stream().mapToInt(each -> each.cores).sum(),
                up.stream().map(each -> each.worker).collect(toSet()),
                coresOwed > 0,
                coresOwed);
    }

    private void look() {
        assertThat(now).as("the stage ends").isLessThan(20_000);
        history.note(census());
        pool.update(cores().count());
        claims.update();
        claims.look(cores());
        stall.look(
                claims.takeActivity(),
                claims.hasRunningTasks() ? StallTimer.Watched.SOME_RAN : StallTimer.Watched.NONE);
        if (stall.stalled().toSeconds() >= LONGEST_STALL_SECONDS) {
            claims.lift();
        }
        pending.addAll(claims.newTasks());
        List<Executor> shuffled = new ArrayList<>(executors);
        Collections.shuffle(shuffled, random);
        while (!shuffled.isEmpty()) {
            shuffled.removeIf(executor -> !launchOn(executor));
        }
        at(now + 0.2, this::look);
    }

    private boolean launchOn(Executor executor) {
        while (!pending.isEmpty() && accepted.contains(pending.element())) {
            pending.remove();
        }
        if (pending.isEmpty() || !executor.up || executor.free == 0) {
            return false;
        }
        executor.free--;
        Run run = new Run(pending.remove(), executor);
        runs.add(run);
        at(now + 0.01 * (1 + random.nextDouble()) / executor.speed, run::claim);
        return true;
    }

    private final class Run implements TaskAttempt {
        private final long id = runs.size();
        private final int task;
        private final Executor on;
        private final List<Integer> joined = new ArrayList<>();
        private int replies;
        private boolean running = true;
        private boolean succeeded;

        Run(int task, Executor on) {
            this.task = task;
            this.on = on;
        }

        void claim() {
            Claim claim = new Claim(task, id, replies);
            Claim.Reply reply = send(claim);
            if (random.nextDouble() < lostReplies) {
                at(now + 0.5, this::claim);
                at(now + 10 * random.nextDouble(), () -> send(claim));
                return;
            }
            replies++;
            if (random.nextDouble() < failures) {
                at(now + random.nextDouble(), this::fail);
            }
            if (random.nextDouble() < twins && reply instanceof Claim.Join) {
                pending.add(task);
            }
            if (reply instanceof Claim.Join join) {
                join(join.unit());
            } else if (reply instanceof Claim.Wait wait) {
                at(now + (double) wait.pause().toNanos() / 1e9, this::claim);
            } else if (reply instanceof Claim.Leave) {
                fail();
            } else {
                at(now + 0.01, this::end);
            }
        }

        private Claim.Reply send(Claim claim) {
            long before = reads;
            claimCount++;
            Claim.Reply reply = claims.claim(claim, running ? Optional.of(this) : Optional.empty());
            readsDuringClaims += reads - before;
            return reply;
        }

        private void join(int unit) {
            unitsInOrderGiven.add(unit);
            double seconds =
                    ((double) costs.get(unit).rows() / 1e6 + costs.get(unit).pairs() / 1e8) / on.speed;
            if (on.hangs) {
                return;
            }
            if (unit == poisonedUnit) {
                at(now + seconds / 2, this::fail);
            } else if (!joined.isEmpty() && random.nextDouble() < failures) {
                at(now + LATENCY, this::end); // Its blocks are lost, so it ends with the units that it has.
            } else {
                at(now + LATENCY + seconds, () -> {
                    busySeconds += seconds;
                    joined.add(unit);
                    claim();
                });
            }
        }

        /** Even a zombie's result may be the one that is accepted. */
        private void end() {
            if (running || random.nextInt(4) == 0) {
                at(now + (random.nextDouble() < lostReplies ? 2 : LATENCY), () -> {
                    if (accepted.add(task)) {
                        claims.finished(task, id, joined);
                    }
                });
            }
            succeeded = running;
            stop();
        }

        private void fail() {
            if (running) {
                mostFailuresOfTask = Math.max(mostFailuresOfTask, failuresByTask.merge(task, 1, Integer::sum));
                pending.addLast(task);
                stop();
            }
        }

        private void stop() {
            if (running && coresOwed > 0) {
                coresOwed--;
                at(now + 0.1, () -> on.free++);
            } else if (running) {
                on.free++;
                launchOn(on);
            }
            running = false;
        }

        @Override
        public int task() {
            return task;
        }

        @Override
        public int number() {
            return 0;
        }

        @Override
        public Worker executor() {
            reads++;
            return on.worker;
        }

        @Override
        public boolean followsLoss() {
            return false;
        }

        @Override
        public boolean isSpeculative() {
            return false;
        }

        @Override
        public boolean isOnPreferredHost() {
            return false;
        }

        @Override
        public boolean isRunning() {
            reads++;
            return running;
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }

        @Override
        public boolean hasSucceeded() {
            reads++;
            return succeeded;
        }
    }
}
