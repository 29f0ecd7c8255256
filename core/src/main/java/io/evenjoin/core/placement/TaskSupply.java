package io.evenjoin.core.placement;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Numbers the tasks of a stage of claims, and says when the scheduler must be given more. */
final class TaskSupply {
    /** A task that has not claimed after this time may have been started on a frozen executor. */
    private static final Duration START_WAIT = Duration.ofSeconds(2);

    /** The tasks that have no result yet. */
    private final Set<Integer> open = new HashSet<>();

    private int numbered;
    private long lastNanos;

    /**
     * @param started how many of the open tasks have an attempt that has claimed
     * @param useful how many more would get a unit now
     * @param freeCores the cores that have no such attempt
     * @param successors how many more will be needed when files are full
     */
    record Demand(int started, long useful, long freeCores, long successors) {}

    List<Integer> newTasks(Demand demand, long nowNanos) {
        int unstarted = open.size() - demand.started();
        int doubtful = nowNanos - lastNanos > START_WAIT.toNanos() ? unstarted : 0;
        long needed = Math.min(demand.useful() + doubtful, demand.freeCores());
        if (unstarted >= needed) {
            return List.of();
        }
        int first = numbered;
        numbered += (int) (needed + demand.successors()) - unstarted;
        lastNanos = nowNanos;
        List<Integer> numbers = IntStream.range(first, numbered).boxed().toList();
        open.addAll(numbers);
        return numbers;
    }

    boolean isOpen(int task) {
        return open.contains(task);
    }

    int openCount() {
        return open.size();
    }

    void close(int task) {
        open.remove(task);
    }
}
