package io.evenjoin.core.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Records which workers a job has had, and which of them were up throughout. An executor that replaces a lost one on
 * the same host counts as the same worker, under its first name. Otherwise a machine could hide any load by restarting.
 */
public final class WorkerHistory {
    private final Set<Worker> workers = new LinkedHashSet<>();
    private final Map<String, Worker> byExecutor = new HashMap<>();
    private final Set<Worker> throughout;
    private final List<Worker> newcomers = new ArrayList<>();

    public WorkerHistory(List<Worker> atStart) {
        throughout = new HashSet<>(atStart);
        atStart.forEach(this::register);
    }

    /** Records the executors that are up now. A replacement may appear before its predecessor is known to be lost. */
    public void note(List<Worker> executors) {
        throughout.retainAll(new HashSet<>(executors));
        for (Worker executor : executors) {
            if (!byExecutor.containsKey(executor.name())) {
                register(executor);
                newcomers.add(executor);
            }
        }
        Set<Worker> absent = new LinkedHashSet<>(workers);
        executors.forEach(executor -> absent.remove(workerOf(executor.name())));
        absent.forEach(lost -> newcomers.stream()
                .filter(each -> each.host().equals(lost.host()) && !absent.contains(each))
                .findFirst()
                .ifPresent(successor -> merge(successor, lost)));
    }

    public List<Worker> workers() {
        return List.copyOf(workers);
    }

    /** Returns the worker that an executor counts as. One that came and went unnoticed is a worker of its own. */
    public Worker workerOf(String name) {
        return byExecutor.getOrDefault(name, new Worker(name, ""));
    }

    public boolean wasUpThroughout(Worker worker) {
        return throughout.contains(worker);
    }

    private void register(Worker executor) {
        workers.add(executor);
        byExecutor.put(executor.name(), executor);
    }

    private void merge(Worker successor, Worker lost) {
        newcomers.remove(successor);
        workers.remove(successor);
        byExecutor.replaceAll((name, worker) -> worker.equals(successor) ? lost : worker);
    }
}
