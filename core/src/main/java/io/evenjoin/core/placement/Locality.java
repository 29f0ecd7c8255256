package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * The host that each task of a stage prefers: one that has its input, as long as that leaves the host its even part of
 * the rows. Spark offers a task to its own hosts first, so one that a host must decline would come back to it again and
 * again.
 *
 * <p>It names hosts, and not executors. Those of one host read each other's disks, and Spark would wait twice for a
 * busy one.
 */
public final class Locality {
    private final List<TaskCost> tasks;
    private final Map<String, Double> room = new HashMap<>();
    private final List<List<String>> preferred;

    private Locality(List<TaskCost> tasks, List<Worker> workers) {
        this.tasks = tasks;
        double evenPart = (double) TaskCost.sum(tasks).rows() / workers.size();
        workers.forEach(worker -> room.merge(worker.host(), evenPart, Double::sum));
        preferred = new ArrayList<>(hostsWithInput(tasks));
    }

    public static List<List<String>> hostsWithInput(List<TaskCost> tasks) {
        return tasks.stream()
                .map(task -> task.locations().stream()
                        .map(Worker::hostOf)
                        .filter(host -> !host.isEmpty())
                        .toList())
                .toList();
    }

    /** Returns each task's preferred hosts. A task whose input is on no worker's host keeps its locations. */
    public static List<List<String>> evenHosts(List<TaskCost> tasks, List<Worker> workers) {
        return new Locality(tasks, workers).assignAll();
    }

    /**
     * Gives each task a host, largest task first. One whose own hosts are full waits until the tasks of about its size
     * have chosen, and then takes the host with the most room.
     */
    private List<List<String>> assignAll() {
        Queue<Integer> surplus = new ArrayDeque<>();
        for (int task : IntStream.range(0, tasks.size())
                .boxed()
                .sorted(Comparator.comparingLong(each -> -rows(each)))
                .toList()) {
            while (!surplus.isEmpty() && rows(surplus.element()) > 2 * rows(task)) {
                assign(surplus.remove(), room.keySet());
            }
            List<String> local =
                    preferred.get(task).stream().filter(room::containsKey).toList();
            if (local.stream().anyMatch(host -> 2 * room.get(host) >= (double) rows(task))) {
                assign(task, local);
            } else if (!local.isEmpty()) {
                surplus.add(task);
            }
        }
        surplus.forEach(task -> assign(task, room.keySet()));
        return preferred;
    }

    private void assign(int task, Collection<String> candidates) {
        String host = Collections.max(candidates, Comparator.comparing(room::get));
        room.merge(host, (double) -rows(task), Double::sum);
        preferred.set(task, List.of(host));
    }

    private long rows(int task) {
        return tasks.get(task).rows();
    }
}
