package io.evenjoin.core.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private final boolean onePerHost;
    private Set<Worker> absent = Set.of();

    /**
     * @param onePerHost whether the cluster gives a job one executor on each machine. A second is then a replacement,
     *     even if the first is never found to be lost.
     */
    public WorkerHistory(List<Worker> atStart, boolean onePerHost) {
        this.onePerHost =
                onePerHost && atStart.stream().map(Worker::host).distinct().count() == atStart.size();
        throughout = new HashSet<>(atStart);
        atStart.forEach(this::register);
    }

    /** Records the executors that are up now. A replacement may appear before its predecessor is known to be lost. */
    public synchronized void note(List<Worker> executors) {
        throughout.retainAll(new HashSet<>(executors));
        for (Worker executor : executors) {
            if (!byExecutor.containsKey(executor.name())) {
                Optional<Worker> ofHost = onePerHost ? firstOn(executor.host(), workers) : Optional.empty();
                register(executor);
                newcomers.add(executor);
                ofHost.ifPresent(first -> merge(executor, first));
            }
        }
        absent = new LinkedHashSet<>(workers);
        executors.forEach(executor -> absent.remove(workerOf(executor.name())));
        absent.forEach(lost -> newcomers.stream()
                .filter(each -> each.host().equals(lost.host()) && !absent.contains(each))
                .findFirst()
                .ifPresent(successor -> merge(successor, lost)));
    }

    public synchronized List<Worker> workers() {
        return List.copyOf(workers);
    }

    /**
     * Returns the worker that an executor counts as. It may have come, or come and gone, since the last {@link #note}.
     */
    public synchronized Worker workerOf(String name) {
        return Optional.ofNullable(byExecutor.get(name))
                .or(() -> firstOn(Worker.hostOf(name), onePerHost ? workers : absent))
                .orElseGet(() -> Worker.named(name));
    }

    public synchronized boolean wasUpThroughout(Worker worker) {
        return throughout.contains(worker);
    }

    private static Optional<Worker> firstOn(String host, Set<Worker> candidates) {
        return candidates.stream().filter(each -> each.host().equals(host)).findFirst();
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
