package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The hosts that a stage's tasks prefer: those that have their input, as long as that leaves each host its even part of the tasks.
 * Spark offers a task to its own hosts first, so one that they must decline would come back to them again and again.
 */
public final class Locality {
    private Locality() {}

    /** Names hosts, and not executors. Those of one host read each other's disks, and Spark would wait twice for a busy one. */
    public static List<List<String>> preferredHosts(List<TaskCost> tasks, List<Worker> workers) {
        Map<String, Double> room = new HashMap<>();
        workers.forEach(worker -> room.merge(worker.host(), (double) tasks.size() / workers.size(), Double::sum));
        List<List<String>> preferred = new ArrayList<>();
        List<Integer> surplus = new ArrayList<>();
        for (TaskCost task : tasks) {
            List<String> hosts = task.locations().stream()
                    .map(Worker::hostOf)
                    .filter(host -> !host.isEmpty())
                    .toList();
            Optional<String> best = hosts.stream().filter(room::containsKey).max(Comparator.comparing(room::get));
            if (best.isPresent() && room.get(best.get()) <= 0) {
                surplus.add(preferred.size());
            } else {
                best.ifPresent(host -> room.merge(host, -1.0, Double::sum));
            }
            preferred.add(hosts);
        }
        for (int task : surplus) {
            String host =
                    room.keySet().stream().max(Comparator.comparing(room::get)).orElseThrow();
            room.merge(host, -1.0, Double::sum);
            preferred.set(task, List.of(host));
        }
        return preferred;
    }
}
