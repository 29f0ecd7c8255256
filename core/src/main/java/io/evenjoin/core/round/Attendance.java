package io.evenjoin.core.round;

import io.evenjoin.core.plan.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which workers a job has had, and which of them all along. An executor that replaces a lost one on the same host is the
 * same worker, under its first name: else a machine could hide any load by restarting.
 */
public final class Attendance {
    private final Set<Worker> workers = new LinkedHashSet<>();
    private final Map<String, Worker> byExecutor = new HashMap<>();
    private final Set<Worker> throughout;

    public Attendance(List<Worker> atStart) {
        throughout = new HashSet<>(atStart);
        note(atStart);
    }

    /** Takes the executors that are up now. */
    public void note(List<Worker> executors) {
        throughout.retainAll(new HashSet<>(executors));
        Set<Worker> present = executors.stream()
                .map(each -> byExecutor.get(each.name()))
                .collect(Collectors.toCollection(HashSet::new));
        for (Worker executor : executors) {
            if (!byExecutor.containsKey(executor.name())) {
                Worker worker = workers.stream()
                        .filter(each -> each.host().equals(executor.host()) && !present.contains(each))
                        .findFirst()
                        .orElse(executor);
                workers.add(worker);
                present.add(worker);
                byExecutor.put(executor.name(), worker);
            }
        }
    }

    List<Worker> workers() {
        return List.copyOf(workers);
    }

    /** An executor that came and went unnoticed is a worker of its own. */
    Worker workerOf(String name) {
        return byExecutor.getOrDefault(name, new Worker(name, ""));
    }

    boolean wasUpThroughout(Worker worker) {
        return throughout.contains(worker);
    }
}
