package io.evenjoin.core.placement;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Records which workers a job has had, and for how long each was available to it. A worker is one of the {@link Places}
 * that has been free for the job, whether or not it got a task. An executor that was only asked for is none, and
 * neither is one that other jobs have held all along. The report counts those too; see {@link #neverFree}.
 */
public final class WorkerHistory {
    /**
     * For so long after another job has taken its last core, a worker still counts as being there. A declined attempt and
     * the next census take up to a second more, so no core idles for over 3 s.
     */
    static final Duration HELD_WAIT = Duration.ofSeconds(2);

    private final Places places;
    private final Places freeOrNot;
    private final LongSupplier nanoClock;
    private final Set<Worker> throughout;
    private final Map<Worker, Long> availableNanos = new HashMap<>();
    private final Map<Worker, Long> lastFreeNanos = new HashMap<>();
    private final Set<Worker> offered = new HashSet<>();
    private Set<Worker> lastAvailable = Set.of();
    private Set<Worker> there = Set.of();
    private int heldForLong;
    private long lastCensusNanos;

    /**
     * @param onePerHost whether the cluster gives a job one executor on each machine. A second is then a replacement,
     *     even if the first is never found to be lost.
     */
    public WorkerHistory(Census atStart, boolean onePerHost, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        long hosts = atStart.up().stream().map(Worker::host).distinct().count();
        boolean hasOnePerHost = onePerHost && hosts == atStart.up().size();
        places = new Places(atStart.free(), hasOnePerHost);
        freeOrNot = new Places(atStart.up(), hasOnePerHost);
        throughout = new HashSet<>(atStart.free());
        lastCensusNanos = nanoClock.getAsLong();
        note(atStart);
    }

    /** To be called several times a second while the job runs. */
    public synchronized void note(Census census) {
        long now = nanoClock.getAsLong();
        List<Worker> free = census.up().stream()
                .filter(executor -> !census.held().contains(executor) || offered.contains(executor))
                .toList();
        places.seat(census.up(), free);
        freeOrNot.seat(census.up(), census.up());
        free.forEach(executor -> lastFreeNanos.put(executor, now));
        there = census.up().stream()
                .filter(each -> lastFreeNanos.containsKey(each) && now - lastFreeNanos.get(each) < HELD_WAIT.toNanos())
                .collect(toSet());
        heldForLong = census.up().size() - there.size();
        throughout.retainAll(there);

        Set<Worker> available = new HashSet<>(free);
        available.addAll(census.leaving());
        available.addAll(offered);
        // An executor that has come or gone since the last census is taken to have done so halfway.
        long half = (now - lastCensusNanos) / 2;
        for (Set<Worker> executors : List.of(lastAvailable, available)) {
            executors.forEach(executor -> availableNanos.merge(executor, half, Long::sum));
        }
        lastAvailable = available;
        lastCensusNanos = now;
        offered.clear();
    }

    public synchronized List<Worker> workers() {
        return places.all();
    }

    /** The application's other places, which other jobs have held all along. No task waits for them, but they lower the average. */
    public synchronized List<Worker> neverFree() {
        Set<Worker> used = places.executors().stream().map(freeOrNot::of).collect(toSet());
        return freeOrNot.all().stream()
                .filter(place -> !used.contains(place))
                .limit(Math.max(0, freeOrNot.count() - places.count()))
                .toList();
    }

    synchronized int workerCount() {
        return places.count();
    }

    /**
     * Returns the worker that an executor counts as. It may have come, or come and gone, since the last {@link #note}.
     */
    public synchronized Worker workerOf(String executor) {
        return places.of(Worker.named(executor));
    }

    /**
     * Returns the names of each worker's executors.
     *
     * @param loaded the executors that have run tasks. Those that no census has seen get their places now.
     */
    public synchronized Map<Worker, List<String>> executorsByWorker(Collection<String> loaded) {
        Map<Worker, String> names = new HashMap<>();
        for (String name : new TreeSet<>(loaded)) {
            names.put(Worker.named(name), name);
            places.seat(Worker.named(name));
        }
        Map<Worker, List<String>> byWorker = new LinkedHashMap<>();
        places.all().forEach(worker -> byWorker.put(worker, new ArrayList<>()));
        places.executors().forEach(each -> byWorker.get(places.of(each)).add(names.getOrDefault(each, each.name())));
        return byWorker;
    }

    /** Whether its first executor has been there for the job from the start until now. */
    public synchronized boolean wasUpThroughout(Worker worker) {
        return throughout.contains(worker);
    }

    /** For how long each worker has had a core free for the job, or has been running its tasks. */
    public synchronized Map<Worker, Duration> availableTimes() {
        Map<Worker, Duration> times = new HashMap<>();
        availableNanos.forEach(
                (executor, nanos) -> times.merge(places.of(executor), Duration.ofNanos(nanos), Duration::plus));
        return times;
    }

    /** An executor that is offered a task is free for the job, even if no census finds it so. */
    synchronized void noteOffer(Worker executor) {
        offered.add(executor);
    }

    /** A finished task shows that its executor was alive, which a census cannot. */
    synchronized void noteSuccess(Worker executor) {
        places.noteAlive(executor);
        freeOrNot.noteAlive(executor);
    }

    /** The workers that are up, and that other jobs have not held for long. */
    synchronized Set<Worker> there() {
        return there.stream().map(places::of).collect(toSet());
    }

    /** How many executors are up, but not {@link #there}. */
    synchronized int heldForLong() {
        return heldForLong;
    }
}
