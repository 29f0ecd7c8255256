package io.evenjoin.core.plan;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides when the last tasks of a stage also run on idle workers. Among hundreds of machines some one is always slow, or
 * waits out a time-out, and {@link Placement} has no room to give all its tasks a stand-in.
 *
 * <pre>
 *   worker A   [1][4][7][9']    |       |
 *   worker B   [2][5][8]        |       |[6']
 *   worker C   [3......][6...............................]      9 had not begun, so the first spare worker took it
 *                               ^       ^ a grace later, half an average task's time, running tasks are late too
 *                               half the tasks have finished, and half the workers are spare
 * </pre>
 */
public final class Backups {
    /** Of the job's average load so far, and counting every task that a worker may run. The promise is 2. */
    private static final double CAP = 1.6;

    private static final Duration LEAST_GRACE = Duration.ofSeconds(1);
    private static final int MOST_PER_TASK = 2;
    /** A second backup waits this many graces for the first. */
    private static final int GRACES_BETWEEN = 4;

    private final List<Demand> demands;
    private final Map<Integer, List<Worker>> placement;
    private final List<Worker> workers;
    private final int cores;
    private final Map<Worker, Burden> burdens = new HashMap<>();
    private final Burden cap;
    private final Map<Integer, List<Backup>> backups = new HashMap<>();
    private Duration tailSince;
    private Duration grace;

    private record Backup(Worker worker, Duration since) {}

    /** Rows are certain, while a condition may leave nothing of the pairs. So the cap must hold with and without them. */
    private record Burden(double rows, double load) {
        Burden plus(Demand task) {
            return new Burden(rows + (double) task.rows(), load + task.load());
        }
    }

    /**
     * @param placement of the tasks that are about to run, by their index in {@code demands}
     * @param earlierLoads by worker name
     */
    public Backups(
            List<Demand> demands,
            Map<Integer, List<Worker>> placement,
            List<Worker> workers,
            int cores,
            Map<String, Long> earlierLoads) {
        this.demands = demands;
        this.placement = placement;
        this.workers = workers;
        this.cores = cores;
        double earlier = 0;
        for (Worker worker : workers) {
            double load = (double) earlierLoads.getOrDefault(worker.name(), 0L);
            burdens.put(worker, new Burden(load, load));
            earlier += load;
        }
        Burden total = new Burden(earlier, earlier);
        for (int task : placement.keySet()) {
            total = total.plus(demands.get(task));
            placement.get(task).forEach(worker -> charge(worker, task));
        }
        cap = new Burden(CAP * total.rows / workers.size(), CAP * total.load / workers.size());
    }

    /**
     * The backups to start now, by task.
     *
     * @param elapsed since the tasks were placed
     * @param idle the workers that run no task of any job
     * @param sound those that are not cut off. The others' tasks need not be late to be backed up.
     */
    public Map<Integer, Worker> due(Duration elapsed, List<Integer> unfinished, Set<Worker> idle, Set<Worker> sound) {
        List<Integer> left = unfinished.stream()
                .filter(task -> !placement.getOrDefault(task, List.of()).isEmpty())
                .toList();
        List<Worker> spare = spare(left, idle, sound);
        boolean late = areLate(elapsed, left.size(), spare.size());
        Map<Integer, Worker> due = new LinkedHashMap<>();
        Map<Integer, Integer> places = placesInQueues(left);
        for (int task : left.stream()
                .sorted(Comparator.comparing(places::get).reversed())
                .toList()) {
            boolean orphaned = runners(task).noneMatch(sound::contains);
            boolean waiting = (long) places.get(task) * workers.size() >= cores && !backups.containsKey(task);
            if (orphaned || waiting || (late && needsBackup(task, elapsed))) {
                Optional<Worker> choice =
                        spare.stream().filter(worker -> fits(worker, task)).findFirst();
                if (choice.isEmpty() && orphaned) {
                    // It must run somewhere, so it waits for the worker that placing it anew would choose.
                    choice = workers.stream()
                            .filter(sound::contains)
                            .min(lightestFirst())
                            .filter(spare::contains);
                }
                choice.ifPresent(worker -> {
                    spare.remove(worker);
                    charge(worker, task);
                    backups.computeIfAbsent(task, first -> new ArrayList<>()).add(new Backup(worker, elapsed));
                    due.put(task, worker);
                });
            }
        }
        return due;
    }

    private boolean areLate(Duration elapsed, int unfinished, int spare) {
        int finished = placement.size() - unfinished;
        if (tailSince == null && finished > 0 && finished >= unfinished && 2 * spare >= workers.size()) {
            tailSince = elapsed;
            Duration half = elapsed.multipliedBy(Math.min(cores, finished)).dividedBy(2L * finished);
            grace = half.compareTo(LEAST_GRACE) > 0 ? half : LEAST_GRACE;
        }
        return tailSince != null && elapsed.compareTo(tailSince.plus(grace)) >= 0;
    }

    /** How many unfinished tasks are before each at its home. */
    private Map<Integer, Integer> placesInQueues(List<Integer> left) {
        Map<Worker, Integer> lengths = new HashMap<>();
        Map<Integer, Integer> places = new HashMap<>();
        left.forEach(task -> places.put(task, lengths.merge(placement.get(task).get(0), 1, Integer::sum) - 1));
        return places;
    }

    /** The idle workers that no unfinished task waits for. */
    private List<Worker> spare(List<Integer> left, Set<Worker> idle, Set<Worker> sound) {
        Set<Worker> awaited = left.stream().flatMap(this::runners).collect(toSet());
        return workers.stream()
                .filter(worker -> idle.contains(worker) && sound.contains(worker) && !awaited.contains(worker))
                .sorted(lightestFirst())
                .collect(toCollection(ArrayList::new));
    }

    /** Its home, and those of its backups. */
    private Stream<Worker> runners(int task) {
        return Stream.concat(
                placement.get(task).stream().limit(1),
                backups.getOrDefault(task, List.of()).stream().map(Backup::worker));
    }

    private Comparator<Worker> lightestFirst() {
        return Comparator.comparingDouble(worker -> burdens.get(worker).load);
    }

    private boolean needsBackup(int task, Duration elapsed) {
        List<Backup> soFar = backups.getOrDefault(task, List.of());
        Duration before = elapsed.minus(grace.multipliedBy(GRACES_BETWEEN));
        return soFar.size() < MOST_PER_TASK && soFar.stream().allMatch(backup -> backup.since.compareTo(before) <= 0);
    }

    /** Where tasks are fewer than workers, one alone exceeds the cap; but it weighs no more here than at its home. */
    private boolean fits(Worker worker, int task) {
        Burden after = burdens.get(worker).plus(demands.get(task));
        return burdens.get(worker).load == 0 || (after.rows <= cap.rows && after.load <= cap.load);
    }

    private void charge(Worker worker, int task) {
        burdens.put(worker, burdens.get(worker).plus(demands.get(task)));
    }
}
