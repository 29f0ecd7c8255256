package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Simulates Spark's scheduler: a free core is offered the waiting tasks that prefer its worker, then the others, and takes the first
 * that the load cap admits. If every worker declines the rest, the last resort applies. No worker is
 * ever away, so a stage that would need it lifted is a failure.
 */
final class Scheduler {
    private final List<Worker> workers;
    private final int coresEach;
    private final double[] speeds;
    private final WorkerLoads loads;
    private final Cap mode;

    /** Which cap applies. */
    enum Cap {
        /** It is raised only when no worker is running a task. That shows how evenly a plan can be placed. */
        LOWEST,
        /** The real rule. */
        BY_IDLE_CORES,
        /** The worst case for the load. */
        LAST,
        /** As in a stage of Spark's own. */
        NONE
    }

    private record Core(int worker, double freeAt) {}

    /** Runs a task, and returns how long it takes at speed 1. */
    interface Body {
        double run(int task, String worker);
    }

    Scheduler(double[] speeds, int coresEach, Cap mode, WorkerLoads loads) {
        this.mode = mode;
        this.speeds = speeds.clone();
        this.coresEach = coresEach;
        this.loads = loads;
        workers = IntStream.range(0, speeds.length)
                .mapToObj(index -> new Worker("worker" + index, "host" + index))
                .toList();
    }

    void run(List<TaskCost> costs, Body body) {
        new Stage(costs, body).run();
    }

    private final class Stage {
        private final List<TaskCost> costs;
        private final Body body;
        private final Map<String, Volume> earlier = loads.volumes();
        private final LoadCap cap;
        private final Set<Integer> waiting = new LinkedHashSet<>();
        private final Map<String, List<Integer>> preferring = new HashMap<>();
        private final TaskCost[] taken = new TaskCost[workers.size()];
        private final PriorityQueue<Core> running = new PriorityQueue<>(Comparator.comparingDouble(Core::freeAt));
        private final List<Integer> idle = new ArrayList<>();

        /** For each worker, the idle share at which it last declined every task. It is asked again once that has grown. */
        private final double[] declinedAt = new double[workers.size()];

        private double now;
        private double raised;

        Stage(List<TaskCost> costs, Body body) {
            this.costs = costs;
            this.body = body;
            cap = LoadCap.of(costs, earlier.values(), workers.size());
            Arrays.fill(taken, TaskCost.sum(List.of()));
            Arrays.fill(declinedAt, -1);
            IntStream.range(0, costs.size()).forEach(waiting::add);
            waiting.forEach(task -> costs.get(task)
                    .locations()
                    .forEach(worker -> preferring
                            .computeIfAbsent(worker, any -> new ArrayList<>())
                            .add(task)));
        }

        void run() {
            // Spark offers a stage's first tasks to the workers that they prefer, before any other.
            IntStream.range(0, workers.size() * coresEach)
                    .boxed()
                    .sorted(Comparator.comparing(core -> core / workers.size()
                            >= preferred(core % workers.size()).size()))
                    .forEach(core -> idle.add(core % workers.size()));
            while (!waiting.isEmpty()) {
                idle.removeIf(worker -> offer(worker, idleShare()));
                while (running.isEmpty() && raised < 1) {
                    raised += 0.1;
                    idle.removeIf(worker -> offer(worker, idleShare()));
                }
                if (running.isEmpty()) {
                    cap.lessLoaded(idle.stream().distinct().toList(), this::loadOf).stream()
                            .limit(1)
                            .filter(worker -> take(worker, (load, task) -> true))
                            .forEach(idle::remove);
                    assertThat(running)
                            .as("workers that ran any of %s", waiting)
                            .isNotEmpty();
                }
                Core core = running.remove();
                now = core.freeAt();
                idle.add(core.worker());
            }
        }

        private double idleShare() {
            return switch (mode) {
                case LOWEST -> raised;
                case BY_IDLE_CORES -> 1 - (double) running.size() / (workers.size() * coresEach);
                case LAST, NONE -> 1;
            };
        }

        private boolean offer(int worker, double share) {
            if (share <= declinedAt[worker]) {
                return false;
            }
            boolean took = take(worker, (load, task) -> mode == Cap.NONE || cap.admits(load, task, share));
            declinedAt[worker] = took ? -1 : share;
            return took;
        }

        private boolean take(int worker, BiPredicate<LoadCap.Load, TaskCost> admits) {
            String name = workers.get(worker).name();
            LoadCap.Load load = loadOf(worker);
            Optional<Integer> first = Stream.concat(
                            preferred(worker).stream().filter(waiting::contains), waiting.stream())
                    .filter(task -> admits.test(load, costs.get(task)))
                    .findFirst();
            first.ifPresent(task -> {
                waiting.remove(task);
                taken[worker] = TaskCost.sum(List.of(taken[worker], costs.get(task)));
                running.add(new Core(worker, now + (1 + body.run(task, name)) / speeds[worker]));
            });
            return first.isPresent();
        }

        private LoadCap.Load loadOf(int worker) {
            return new LoadCap.Load(earlier.getOrDefault(workers.get(worker).name(), Volume.NONE), taken[worker]);
        }

        private List<Integer> preferred(int worker) {
            return preferring.getOrDefault(workers.get(worker).name(), List.of());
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
