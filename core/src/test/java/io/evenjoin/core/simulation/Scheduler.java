package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.plan.Placement;
import io.evenjoin.core.plan.Worker;
import io.evenjoin.core.round.Loads;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Spark's scheduler under our placement: a free core takes the first waiting task that names its worker. */
final class Scheduler {
    private final List<Worker> workers;
    private final int coresEach;
    private final double[] speeds;
    private final Loads loads;

    private record Core(int worker, double freeAt) {}

    /** Runs a task, and returns how long it takes at speed 1. */
    interface Body {
        double run(int task, String worker);
    }

    Scheduler(double[] speeds, int coresEach, Loads loads) {
        this.speeds = speeds.clone();
        this.coresEach = coresEach;
        this.loads = loads;
        workers = IntStream.range(0, speeds.length)
                .mapToObj(index -> new Worker("worker" + index, "host" + index))
                .toList();
    }

    void run(List<Demand> demands, Body body) {
        Map<Worker, Deque<Integer>> waiting = waitingByWorker(demands);
        PriorityQueue<Core> cores = new PriorityQueue<>(Comparator.comparingDouble(Core::freeAt));
        IntStream.range(0, workers.size() * coresEach).forEach(core -> cores.add(new Core(core % workers.size(), 0)));
        BitSet started = new BitSet();
        while (!cores.isEmpty()) {
            Core core = cores.remove();
            Worker worker = workers.get(core.worker());
            Deque<Integer> tasks = waiting.get(worker);
            tasks.removeIf(started::get);
            if (!tasks.isEmpty()) {
                started.set(tasks.getFirst());
                double time = (1 + body.run(tasks.getFirst(), worker.name())) / speeds[core.worker()];
                cores.add(new Core(core.worker(), core.freeAt() + time));
            }
        }
        assertThat(started.cardinality()).as("tasks that some worker may run").isEqualTo(demands.size());
    }

    /** The busiest worker's load over the average. */
    double loadRatio() {
        Map<String, Long> byWorker = loads.soFar();
        double total =
                (double) byWorker.values().stream().mapToLong(Long::longValue).sum();
        return Collections.max(byWorker.values()) / (total / workers.size());
    }

    private Map<Worker, Deque<Integer>> waitingByWorker(List<Demand> demands) {
        Map<Worker, Deque<Integer>> waiting = new HashMap<>();
        workers.forEach(worker -> waiting.put(worker, new ArrayDeque<>()));
        List<List<Worker>> allowed = Placement.of(demands, workers, loads.soFar());
        for (int task = 0; task < demands.size(); task++) {
            for (Worker worker : allowed.get(task)) {
                waiting.get(worker).add(task);
            }
        }
        return waiting;
    }
}
