package io.evenjoin.core.placement;

import io.evenjoin.core.placement.Claim.Reply;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Answers the claims of one stage. Its tasks start without work, and each asks for one unit after another. A claim
 * takes the same time however large the cluster is.
 *
 * <pre>
 *   newTasks --> the scheduler starts an attempt --> claim --+--> Join    the worker has room for a unit
 *                                                      ^     +--> Wait    it has none yet
 *                                                      +-----+
 *                                                            +--> Finish --> finished --> UnitLedger
 * </pre>
 *
 * An attempt finishes when no unit is left, its file is full, its executor is leaving, or another job needs its core.
 */
public final class StageClaims extends CappedStage {
    /**
     * An attempt gives its core to another job only after this time, so that its file is worth having. Attempts often
     * start together, so one does so sooner if none has within this time.
     */
    private static final Duration LEAST_TURN = Duration.ofSeconds(3);

    /** An attempt waits no longer with its files open, since they count only once it has ended. */
    private static final Duration LONGEST_OPEN_WAIT = Duration.ofSeconds(1);

    private static final Duration LEAST_PAUSE = Duration.ofMillis(20);

    /** The pause grows by this much for each attempt without a unit, which limits them to 5,000 claims a second. */
    private static final Duration PAUSE_GROWTH = Duration.ofNanos(200_000);

    /** Finding the workers of last resort takes a look at all of them, so it is done once in so many for each claim. */
    private static final int WORKERS_PER_CLAIM = 16;

    private static final Reply FINISH = new Claim.Finish();
    private static final Reply LEAVE = new Claim.Leave();

    private final ClaimableUnits units;
    private final List<TaskCost> costs;
    private final double leastTaskLoad;
    private final LongSupplier nanoClock;
    private final UnclaimedSteps unclaimed;
    private final ClaimedLoads loads;
    private final UnitLedger ledger;
    private final Stragglers stragglers;
    private final UnitPace pace;
    private final Map<Long, Claimant> byAttempt = new HashMap<>();

    private final TaskSupply tasks = new TaskSupply();

    private final Claimants claimants;
    private final Set<Claimant> yielding = new HashSet<>();

    private final Map<Worker, Double> lastResortLoads = new HashMap<>();
    private Cores cores;
    private int refusalsSinceLastResort;
    private long lastYieldNanos;

    /**
     * The cluster at one moment.
     *
     * @param count how many tasks it can run at once, with the executors that it may yet get
     * @param up the executors that get tasks
     * @param areWanted whether another job has a task that waits for a core
     * @param owed how many of this stage's cores the scheduler would give to other jobs, if they were free
     */
    public record Cores(int count, Set<Worker> up, boolean areWanted, int owed) {}

    public StageClaims(ClaimableUnits units, WorkerPool pool, Cores cores, HangWait wait, LongSupplier nanoClock) {
        super(units.costs(), pool);
        this.units = units;
        this.cores = cores;
        this.nanoClock = nanoClock;
        lastYieldNanos = nanoClock.getAsLong() - LEAST_TURN.toNanos();
        costs = units.costs();
        leastTaskLoad = units.mostTasks() < cores.count() ? TaskCost.sum(costs).load() / units.mostTasks() : 0;
        unclaimed = new UnclaimedSteps(units, cores.up().size() > 1);
        loads = new ClaimedLoads(pool);
        ledger = new UnitLedger(units.count(), new UnitLedger.Listener() {
            @Override
            public void released(Worker executor, int unit) {
                loads.remove(executor, costs.get(unit));
            }

            @Override
            public void returned(int unit) {
                unclaimed.addFirst(unit);
            }
        });
        pace = new UnitPace(wait);
        stragglers = new Stragglers(ledger, unclaimed, wait);
        claimants = new Claimants(ledger, unclaimed);
        update();
    }

    /** To be called several times a second. It finds the attempts that have failed, and those that are overdue. */
    public synchronized void look(Cores now) {
        cores = now;
        yielding.removeIf(each -> !each.attempt.isRunning());
        long nanos = nanoClock.getAsLong();
        claimants.removeFailed(nanos);
        stragglers.set(
                claimants.stream()
                        .filter(Claimant::hasBegun)
                        .filter(each -> pace.isOverdue(each.joining.map(costs::get), nanos - each.heardNanos))
                        .toList(),
                now.up(),
                nanos);
    }

    /** Returns the numbers of the tasks that must be submitted now, so that every core that could have a unit has a task. */
    public synchronized List<Integer> newTasks() {
        int work = unclaimed.count() + stragglers.unitsToCopy();
        long occupied = claimants.stream()
                .filter(each -> cores.up().contains(each.executor))
                .count();
        int gettingOn = claimants.joining() - stragglers.hungInUnit();
        long worthwhile = (long) units.mostTasks() - gettingOn + stragglers.unitsToCopy();
        long useful = Math.min(work, worthwhile);
        long freeCores = cores.count() - occupied;
        long successors =
                fillsMoreFiles() ? Math.min((long) unclaimed.fullTasks(), work - Math.min(useful, freeCores)) : 0;
        return tasks.newTasks(
                new TaskSupply.Demand(claimants.count(), useful, freeCores, successors), nanoClock.getAsLong());
    }

    /** @param attempt the scheduler's record of the attempt. It is needed only for the first claim. */
    public synchronized Reply claim(Claim claim, Optional<TaskAttempt> attempt) {
        if (!byAttempt.containsKey(claim.attempt())) {
            if (attempt.isEmpty() || !tasks.isOpen(claim.task())) {
                return FINISH;
            }
            byAttempt.put(claim.attempt(), new Claimant(claim, attempt.get(), nanoClock.getAsLong()));
        }
        Claimant claimant = byAttempt.get(claim.attempt());
        if (claim.replies() == claimant.replies && !FINISH.equals(claimant.lastReply)) {
            claimant.replies++;
            claimant.lastReply = answer(claimant, nanoClock.getAsLong());
            claimant.heardNanos = nanoClock.getAsLong();
            if (claimant.lastReply.equals(FINISH)) {
                claimants.returnAhead(claimant);
            }
        }
        return claimant.lastReply;
    }

    /** Takes the one result that the scheduler has accepted for a task. */
    public synchronized void finished(int task, long attempt, List<Integer> joined) {
        Claimant claimant = byAttempt.get(attempt);
        if (claimant != null && claimant.account.isOpen()) {
            if (!joined.isEmpty()) {
                pace.addClosing(nanoClock.getAsLong() - claimant.heardNanos);
            }
            ledger.finish(claimant.account, joined);
            pool.noteSuccess(claimant.executor);
        }
        ended(task);
    }

    /** Says that no further result of this task will arrive. */
    public synchronized void ended(int task) {
        tasks.close(task);
        claimants.removeTask(task);
    }

    public synchronized int committedUnits() {
        return ledger.committedUnits();
    }

    public synchronized boolean isComplete() {
        return ledger.committedUnits() == units.count();
    }

    /** Whether any attempt is joining a unit. In a complete stage, it has lost a race. */
    public synchronized boolean isJoining() {
        return claimants.joining() > 0;
    }

    /** The attempts whose files count. */
    public synchronized List<Long> winners() {
        return ledger.winners();
    }

    @Override
    public synchronized boolean hasRunningTasks() {
        return claimants.stream()
                .anyMatch(each ->
                        each.isWorking() && !pool.isStuck(each.executor) && !stragglers.isPassedOver(each.executor));
    }

    @Override
    public synchronized List<Worker> awaitedWorkers() {
        Set<Worker> available = new HashSet<>(pool.available());
        return unclaimed.candidates().stream()
                .flatMap(unit -> lastResort(costs.get(unit), loads::taken).stream())
                .filter(worker -> !available.contains(worker))
                .distinct()
                .toList();
    }

    @Override
    Done recount() {
        Map<Worker, Double> finished = loads.regroup();
        double begun = 0;
        for (Claimant each : claimants.stream().toList()) {
            double running = each.joining.map(unit -> costs.get(unit).load()).orElse(0.0);
            if (each.account.isOpen()) {
                finished.merge(
                        loads.workerOf(each.executor), each.account.isBackup() ? -each.load : -running, Double::sum);
                begun += each.account.isBackup() ? 0 : running;
            }
        }
        return new Done(finished, begun);
    }

    private Reply answer(Claimant claimant, long now) {
        claimant.joining.ifPresent(unit -> {
            pace.add(costs.get(unit), now - claimant.sinceNanos);
            note(Activity.SUCCEEDED);
            claimant.sinceNanos = now;
        });
        claimants.setJoining(claimant, Optional.empty());
        if (!tasks.isOpen(claimant.task) || !claimant.account.isOpen() || claimant.hasFailed()) {
            return LEAVE;
        }
        if (!claimants.admit(claimant, now)) {
            boolean isInTheWay = cores.areWanted() || tasks.openCount() > claimants.count();
            return isInTheWay && claimant.attempt.isSpeculative() ? LEAVE : pause();
        }
        if (claimant.account.isEmpty() || cores.up().contains(claimant.executor)) {
            pool.offer(claimant.executor);
        }
        Optional<Integer> suspect = claimants.takeSuspect(claimant.task);
        if (suspect.isPresent()) {
            return give(claimant, suspect.get(), now);
        }
        if (claimant.account.isBackup()) {
            // A backup that ended before it could win would count as load in the scheduler's log.
            UnitLedger.Account original = claimant.account.original();
            return copy(claimant, ledger.nextToCopy(original), now)
                    .orElseGet(() ->
                            cores.areWanted() || claimant.hasTwin || ledger.isOvertaken(original) ? FINISH : pause());
        }
        if (!claimant.account.isEmpty() && mustEnd(claimant, now)) {
            return FINISH;
        }
        if (unclaimed.count() > 0) {
            return next(claimant, now).orElseGet(() -> refuse(claimant, now));
        }
        // Copies go into files of their own, which are dropped if the slow attempt finishes first.
        if (!claimant.account.isEmpty() || stragglers.nextToCopy().isEmpty()) {
            return FINISH;
        }
        return copy(claimant, stragglers.nextToCopy(), now).orElseGet(() -> refuse(claimant, now));
    }

    private boolean mustEnd(Claimant claimant, long now) {
        if (claimant.hasTwin
                || claimant.account.hasBackups()
                || (claimant.ahead.filter(unclaimed::isSetAside).isEmpty() && unclaimed.hasMovedOn(claimant.step))
                || claimant.size >= (fillsMoreFiles() ? 1 : 2)
                || (!cores.up().contains(claimant.executor) && claimant.runningNanos > claimant.startNanos)) {
            return true;
        }
        boolean yields = Math.max(now - claimant.startNanos, now - lastYieldNanos) >= LEAST_TURN.toNanos()
                && yielding.size() < cores.owed()
                && yielding.add(claimant);
        if (yields) {
            lastYieldNanos = now;
        }
        return yields;
    }

    /** Whether enough is left for half a file on each core. If not, the open files grow beyond their size. */
    private boolean fillsMoreFiles() {
        return 2 * unclaimed.fullTasks() >= cores.count();
    }

    private Optional<Reply> next(Claimant claimant, long now) {
        ClaimedLoads.Load load = loads.ofExecutor(claimant.executor);
        List<Integer> candidates = claimant.ahead
                .filter(unclaimed::isSetAside)
                .map(List::of)
                .orElseGet(() -> claimant.account.isEmpty()
                        ? unclaimed.candidates(claimant.executor, load)
                        : claimant.step.candidates(claimant.executor, load));
        Worker worker = loads.workerOf(claimant.executor);
        // A stage that is worth only a few tasks is not spread any further.
        boolean isTooSmall = !claimant.account.isEmpty() && claimant.load < leastTaskLoad;
        Optional<Integer> chosen = candidates.stream()
                .filter(unit -> isTooSmall
                        || fits(
                                worker,
                                loads.taken(worker),
                                costs.get(unit),
                                () -> followsProducts(unit, load) ? 1 : pool.idleShare(claimants.joining())))
                .findFirst()
                .or(() -> asLastResort(worker, candidates));
        chosen.ifPresent(unclaimed::remove);
        return chosen.map(unit -> give(claimant, unit, now));
    }

    /**
     * Where the products go first, a worker may reach its first cap with them within seconds. It then takes other units
     * up to the last cap, or it would idle for most of the stage.
     */
    private boolean followsProducts(int unit, ClaimedLoads.Load load) {
        return units.steps().get(unit) > 0
                && !costs.get(unit).isProduct()
                && load.taken().isProduct();
    }

    /** Each worker of last resort may take one unit, up to the size for which it was found. */
    private Optional<Integer> asLastResort(Worker worker, List<Integer> candidates) {
        TaskCost first = costs.get(candidates.get(0));
        if (++refusalsSinceLastResort * WORKERS_PER_CLAIM >= cores.up().size()) {
            refusalsSinceLastResort = 0;
            lastResortLoads.clear();
            lastResort(first, loads::taken).forEach(each -> lastResortLoads.put(each, first.load()));
        }
        Double allowed = lastResortLoads.remove(worker);
        return Optional.of(candidates.get(0)).filter(unit -> allowed != null && first.load() <= allowed);
    }

    private Reply give(Claimant claimant, int unit, long now) {
        ledger.give(claimant.account, unit);
        begin(claimant, unit, now);
        claimant.ahead = claimant.ahead.filter(unclaimed::isSetAside);
        // One executor has nothing to fetch, and a core that has no unit yet comes first.
        if (claimant.ahead.isEmpty()
                && cores.up().size() > 1
                && claimant.size < 1
                && unclaimed.count() - unclaimed.fetchedAhead() > cores.count() - claimants.joining()) {
            claimant.ahead = claimant.step.setAside(claimant.executor, loads.ofExecutor(claimant.executor));
        }
        return new Claim.Join(unit, claimant.ahead.stream().toList());
    }

    private Optional<Reply> copy(Claimant claimant, OptionalInt unit, long now) {
        if (unit.isEmpty() || stragglers.isSlow(claimant.executor)) {
            return Optional.empty();
        }
        Worker worker = loads.workerOf(claimant.executor);
        TaskCost cost = costs.get(unit.getAsInt());
        if (!fits(worker, loads.taken(worker), cost, () -> 1) && !keepsBound(worker, loads.taken(worker), cost)) {
            // The slow attempt may hang. Only a stall then ends the wait.
            note(Activity.DECLINED);
            return Optional.empty();
        }
        ledger.copy(claimant.account, unit.getAsInt());
        begin(claimant, unit.getAsInt(), now);
        return Optional.of(new Claim.Join(unit.getAsInt(), List.of()));
    }

    private void begin(Claimant claimant, int unit, long now) {
        note(Activity.ADMITTED);
        loads.add(claimant.executor, costs.get(unit));
        lastResortLoads.remove(loads.workerOf(claimant.executor));
        claimants.setJoining(claimant, Optional.of(unit));
        claimant.sinceNanos = now;
        claimant.step = unclaimed.stepOf(unit);
        claimant.load += costs.get(unit).load();
        claimant.size += units.sizes().get(unit);
    }

    /** A waiting attempt keeps its core unless that is wanted, since the scheduler would only start another there. */
    private Reply refuse(Claimant claimant, long now) {
        note(Activity.DECLINED);
        boolean holdsFilesBack = !claimant.account.isEmpty() && now - claimant.sinceNanos > LONGEST_OPEN_WAIT.toNanos();
        return cores.areWanted() || holdsFilesBack || claimant.hasTwin ? FINISH : pause();
    }

    private Reply pause() {
        return new Claim.Wait(LEAST_PAUSE.plus(PAUSE_GROWTH.multipliedBy(claimants.count() - claimants.joining())));
    }
}
