package io.evenjoin.core.simulation;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Simulates Spark's scheduler: a free core is offered the waiting tasks that prefer its worker, then the others, and takes the first
 * that the load cap admits. If every worker declines the rest, the cap is raised, up to its last resort. No worker is
 * ever away, so a stage that would need it lifted is a failure.
 */
final class Scheduler {
    private static final int MANY_DECLINES = 10;

    private final List<Worker> workers;
    private final int coresEach;
    private final double[] speeds;
    private final WorkerLoads loads;
    private final boolean urgent;

    private record Core(int worker, double freeAt) {}

    /** Runs a task, and returns how long it takes at speed 1. */
    interface Body {
        double run(int task, String worker);
    }

    /** @param urgent whether every task counts as declined many times, which is the worst case for the load */
    Scheduler(double[] speeds, int coresEach, boolean urgent, WorkerLoads loads) {
        this.urgent = urgent;
        this.speeds = speeds.clone();
        this.coresEach = coresEach;
        this.loads = loads;
        workers = IntStream.range(0, speeds.length)
                .mapToObj(index -> new Worker("worker" + index, "host" + index))
                .toList();
    }

    void run(List<TaskCost> costs, Body body) {
        LoadCap cap = LoadCap.of(costs, loads.volumes());
        Set<Integer> waiting = IntStream.range(0, costs.size()).boxed().collect(toCollection(LinkedHashSet::new));
        Map<String, List<TaskCost>> taken = new HashMap<>();
        workers.forEach(worker -> taken.put(worker.name(), new ArrayList<>()));
        for (int stalls = 0; !waiting.isEmpty() && stalls <= MANY_DECLINES + 1; stalls++) {
            int declines = urgent ? MANY_DECLINES : stalls;
            boolean onBalance = stalls > MANY_DECLINES;
            run(
                    costs,
                    waiting,
                    (task, worker) -> cap.admits(worker, taken.get(worker), costs.get(task), workers.size(), declines)
                            || (onBalance
                                    && cap.admitsOnBalance(worker, taken.get(worker), costs.get(task), workers.size())),
                    (task, worker) -> {
                        taken.get(worker).add(costs.get(task));
                        return body.run(task, worker);
                    });
        }
        assertThat(waiting).as("tasks that no worker ran").isEmpty();
    }

    private void run(List<TaskCost> costs, Set<Integer> waiting, BiPredicate<Integer, String> admits, Body body) {
        Map<String, List<Integer>> preferring = new HashMap<>();
        waiting.forEach(task -> costs.get(task)
                .locations()
                .forEach(worker -> preferring
                        .computeIfAbsent(worker, any -> new ArrayList<>())
                        .add(task)));
        PriorityQueue<Core> cores = new PriorityQueue<>(Comparator.comparingDouble(Core::freeAt));
        // Spark offers a stage's first tasks to the workers that they prefer, before any other.
        IntStream.range(0, workers.size() * coresEach).forEach(core -> {
            int worker = core % workers.size();
            int own = preferring
                    .getOrDefault(workers.get(worker).name(), List.of())
                    .size();
            cores.add(new Core(worker, core / workers.size() < own ? 0 : (core + 1) * Double.MIN_VALUE));
        });
        while (!cores.isEmpty()) {
            Core core = cores.remove();
            String worker = workers.get(core.worker()).name();
            Stream.concat(
                            preferring.getOrDefault(worker, List.of()).stream().filter(waiting::contains),
                            waiting.stream())
                    .filter(task -> admits.test(task, worker))
                    .findFirst()
                    .ifPresent(task -> {
                        waiting.remove(task);
                        double time = (1 + body.run(task, worker)) / speeds[core.worker()];
                        cores.add(new Core(core.worker(), core.freeAt() + time));
                    });
        }
    }

    /** The busiest worker's load over the average. */
    double loadRatio() {
        return ratio(Volume::rows);
    }

    double byteLoadRatio() {
        return ratio(Volume::bytes);
    }

    private double ratio(ToDoubleFunction<Volume> measure) {
        DoubleSummaryStatistics each =
                loads.volumes().values().stream().mapToDouble(measure).summaryStatistics();
        return each.getMax() / (each.getSum() / workers.size());
    }
}
