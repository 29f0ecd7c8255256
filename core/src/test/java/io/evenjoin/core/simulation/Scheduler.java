package io.evenjoin.core.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.task.TaskCost;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Simulates Spark's scheduler: a free core takes a waiting task that prefers its worker, or else one that the load cap
 * allows it.
 */
final class Scheduler {
    /** Unless the tasks are urgent, a worker that has declined this many asks for no more. */
    private static final int OFFERS = 8;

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

    /** @param urgent whether every task counts as urgent, which is the worst case for the load */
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
        LoadCap loadCap = new LoadCap(costs, workers, coresEach, loads.volumes());
        Set<Worker> available = Set.copyOf(workers);
        Set<Integer> waiting = IntStream.range(0, costs.size()).boxed().collect(toCollection(LinkedHashSet::new));
        Map<Worker, List<Integer>> preferring = waiting.stream().collect(groupingBy(loadCap::preferred));
        PriorityQueue<Core> cores = new PriorityQueue<>(Comparator.comparingDouble(Core::freeAt));
        // Spark offers a stage's first tasks to the workers that they prefer, before any other.
        IntStream.range(0, workers.size() * coresEach).forEach(core -> {
            int worker = core % workers.size();
            int own = preferring.getOrDefault(workers.get(worker), List.of()).size();
            cores.add(new Core(worker, core / workers.size() < own ? 0 : Double.MIN_VALUE));
        });
        while (!cores.isEmpty()) {
            Core core = cores.remove();
            Worker worker = workers.get(core.worker());
            preferring.getOrDefault(worker, List.of()).stream()
                    .filter(waiting::contains)
                    .findFirst()
                    .or(() -> waiting.stream()
                            .limit(urgent ? waiting.size() : OFFERS)
                            .filter(task -> (urgent
                                            ? loadCap.admitsUrgently(task, workers.size(), available)
                                            : loadCap.admits(task, workers.size()))
                                    .test(worker))
                            .findFirst())
                    .ifPresent(task -> {
                        waiting.remove(task);
                        loadCap.assign(task, worker);
                        double time = (1 + body.run(task, worker.name())) / speeds[core.worker()];
                        cores.add(new Core(core.worker(), core.freeAt() + time));
                    });
        }
        assertThat(waiting).as("tasks that no worker ran").isEmpty();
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
