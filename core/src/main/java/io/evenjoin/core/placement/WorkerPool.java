package io.evenjoin.core.placement;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The workers that share the load of a join, in all its stages: those that it has had, idle ones included. Each is in one
 * of three states.
 *
 * <pre>
 *   available   it is there, and gets tasks or is assumed to
 *   awaited     it is busy with other jobs, lost, or yet to come, and the join has the {@link Patience} for that; a task
 *               that only it has room for waits
 *   given up    no task waits for it. By default that holds at once of any worker that is not there.
 * </pre>
 *
 * A worker is available again as soon as the scheduler offers it a task, unless it is {@link #noteStuck stuck}.
 */
public final class WorkerPool {
    /** Stands for the workers that are yet to come, which have no load. */
    private static final Worker EXPECTED = new Worker("", "");

    private final WorkerHistory history;
    private final boolean awaitsMissing;
    private final Set<Worker> offered = new HashSet<>();
    private final Set<Worker> passedOver = new HashSet<>();
    private final Set<Worker> busy = new HashSet<>();
    private final Set<Worker> givenUp = new HashSet<>();
    private Set<Worker> live = Set.of();
    private Set<Worker> stuck = Set.of();
    private int expected;
    private int cores;
    private boolean lacksQuorum;
    private boolean hasLackedQuorum;

    /** @param awaitsMissing see {@link Patience#awaitsMissing} */
    public WorkerPool(WorkerHistory history, boolean awaitsMissing) {
        this.history = history;
        this.awaitsMissing = awaitsMissing;
    }

    /** Takes note of the history's last census. */
    public synchronized void update(int allCores) {
        cores = allCores;
        live = history.there();
        offered.retainAll(live);
        expected = Math.max(expected, live.size() + history.heldForLong());
    }

    /** While a job has fewer workers than its user demands, it awaits the missing ones, so that a few do not take it all. */
    public synchronized void noteQuorum(boolean isMet) {
        lacksQuorum = !isMet;
        hasLackedQuorum |= !isMet;
    }

    /**
     * Says which executors are silent or hang. No task waits for them, although they may have free cores. If they are not
     * few, they are more likely slow, and the others could not keep the bound without them.
     */
    public synchronized void noteStuck(Set<Worker> executors) {
        Set<Worker> workers =
                executors.stream().map(each -> workerOf(each.name())).collect(Collectors.toSet());
        stuck = areFew(workers) ? workers : Set.of();
    }

    public synchronized boolean isStuck(Worker executor) {
        return !stuck.isEmpty() && stuck.contains(workerOf(executor.name()));
    }

    /** Takes those of these workers for busy that have been offered no task since the last call. */
    public synchronized void noteBusyWorkers(Collection<Worker> runningTasks) {
        passedOver.addAll(live);
        passedOver.removeAll(offered);
        offered.clear();
        busy.clear();
        runningTasks.stream().filter(passedOver::contains).forEach(busy::add);
    }

    /** Assumes again that all live workers get tasks, and that so many executors should be up. */
    public synchronized void beginStage(int expectedExecutors) {
        expected = expectedExecutors;
        busy.clear();
        offered.clear();
    }

    /** Stops waiting for the workers that are lost or have not come. */
    public synchronized void expectNoMore() {
        expected = live.size();
    }

    /** Stops waiting for the live workers that get no task, other than these. They may be frozen, or barred from the stage. */
    public synchronized void giveUpAllBut(Collection<Worker> heldByOtherJobs) {
        givenUp.addAll(passedOver);
        givenUp.removeAll(heldByOtherJobs);
    }

    /** @param runningOwnTasks no other job holds these workers, so they are given up only if they are few */
    synchronized void giveUpBusyWorkers(Collection<Worker> runningOwnTasks) {
        Set<Worker> own = runningOwnTasks.stream().filter(busy::contains).collect(Collectors.toSet());
        Set<Worker> spared = areFew(own) ? Set.of() : own;
        busy.stream().filter(worker -> !spared.contains(worker)).forEach(givenUp::add);
    }

    private boolean areFew(Set<Worker> workers) {
        return HangWait.areFew(workers.size(), live.size()) && !workers.containsAll(live);
    }

    /** Returns the worker that an executor counts as. One that has replaced another takes on its load. */
    public Worker workerOf(String executor) {
        return history.workerOf(executor);
    }

    /** Whether fewer executors are up than should be, and the rest are awaited. */
    public synchronized boolean isShort() {
        return (awaitsMissing || lacksQuorum) && live.size() < expected;
    }

    public synchronized boolean hasLiveMajority() {
        return 2 * live.size() > size();
    }

    /** Whether more than half of the workers are available, and less than three quarters. */
    public synchronized boolean hasBareMajority() {
        int available = available().size();
        return 2 * available > size() && 4 * available < 3 * size();
    }

    /** Takes note that an executor is offered a task, and returns the worker that it counts as. */
    synchronized Worker offer(Worker executor) {
        history.noteOffer(executor);
        Worker worker = workerOf(executor.name());
        offered.add(worker);
        passedOver.remove(worker);
        busy.remove(worker);
        givenUp.remove(worker);
        return worker;
    }

    void noteSuccess(Worker executor) {
        history.noteSuccess(executor);
    }

    /**
     * How many workers the cap's average is taken over. It leaves room for a minority of executors that are down or held,
     * since they lower the average if they turn up before the end. If most workers have been awaited in vain, no
     * placement can keep the bound, and the rest share the load as if they were all.
     */
    synchronized int size() {
        int known = history.workerCount();
        int all = Math.max(expected, known);
        int withoutMajority = awaitsMissing ? live.size() : known;
        return Math.max(1, isShort() || 2 * live.size() > all ? all : withoutMajority);
    }

    /** A join that waits for missing workers does so to keep the plain bound, so it takes them all for steady. */
    synchronized Shares.Attendance attendance() {
        long throughout =
                history.workers().stream().filter(history::wasUpThroughout).count();
        return new Shares.Attendance(
                size(), live, history.availableTimes(), awaitsMissing || hasLackedQuorum || 2 * throughout > size());
    }

    synchronized List<Worker> available() {
        return Stream.concat(
                        live.stream().filter(worker -> !busy.contains(worker) && !givenUp.contains(worker)),
                        offered.stream())
                .map(worker -> workerOf(worker.name()))
                .filter(worker -> !stuck.contains(worker))
                .distinct()
                .toList();
    }

    synchronized List<Worker> awaited() {
        List<Worker> all = history.workers();
        Stream<Worker> missing = Stream.concat(
                        all.stream().filter(worker -> !live.contains(worker)),
                        Stream.of(EXPECTED).filter(any -> expected > all.size()))
                .filter(any -> isShort());
        return Stream.concat(
                        missing, busy.stream().filter(worker -> live.contains(worker) && !givenUp.contains(worker)))
                .toList();
    }

    /** The share of the cores that run none of these attempts, and more for the workers whose part is left to the others. */
    synchronized double idleShare(int runningAttempts) {
        double away = (double) size() / Math.max(1, live.size()) - 1;
        return Math.max(0, 1 - (double) runningAttempts / Math.max(1, cores)) + Math.max(0, away);
    }
}
