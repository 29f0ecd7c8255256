package io.evenjoin.core.placement;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.TaskCost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Admits or declines the attempts of a stage of Spark's that reads a lazy join. Nothing could end a stall of that stage, so
 * none may arise: an executor at the last {@link LoadCap} declines a task only while another that has room for it is at work
 * on the same stage.
 */
public final class ReaderPlacement {
    private final List<TaskCost> costs;
    private final List<TaskCost> total;
    private final Map<Worker, List<TaskAttempt>> byExecutor = new HashMap<>();
    private final Map<Integer, List<TaskAttempt>> byTask = new HashMap<>();
    private long awaitedUntilNanos;

    public ReaderPlacement(List<TaskCost> costs, long nowNanos) {
        this.costs = costs;
        total = List.of(TaskCost.sum(costs));
        awaitedUntilNanos = nowNanos;
    }

    /** @param executors how many the application has */
    public boolean admits(TaskAttempt attempt, int executors, long nowNanos) {
        List<TaskAttempt> own = byExecutor.computeIfAbsent(attempt.executor(), any -> new ArrayList<>());
        if (!attempt.isSpeculative() && isForAnother(attempt, executors, nowNanos)) {
            return false;
        }
        own.add(attempt);
        byTask.computeIfAbsent(attempt.task(), any -> new ArrayList<>()).add(attempt);
        return true;
    }

    private boolean isForAnother(TaskAttempt attempt, int executors, long nowNanos) {
        // A minority cannot keep the bound, so it shares the load as if it were all.
        LoadCap cap = LoadCap.of(
                total, List.of(), 2 * byExecutor.size() > executors ? Math.max(1, executors) : byExecutor.size());
        TaskCost cost = costs.get(attempt.task());
        if (hasRoom(byExecutor.get(attempt.executor()), cost, cap)) {
            return false;
        }
        if (byExecutor.values().stream().anyMatch(other -> hasRoom(other, cost, cap) && isAtWork(other))) {
            // It may become free just while declined attempts hold all the waiting tasks.
            awaitedUntilNanos = nowNanos + WorkerHistory.HELD_WAIT.toNanos();
        }
        return awaitedUntilNanos - nowNanos > 0
                && byExecutor.values().stream().anyMatch(other -> hasRoom(other, cost, cap));
    }

    private boolean hasRoom(List<TaskAttempt> admitted, TaskCost more, LoadCap cap) {
        TaskCost taken = TaskCost.sum(admitted.stream()
                .filter(attempt -> attempt.isRunning() || attempt.hasSucceeded())
                .map(attempt -> costs.get(attempt.task()))
                .toList());
        return cap.admits(new LoadCap.Load(Volume.NONE, taken), more, /* idle= */ 1);
    }

    /** An attempt that outlives its task hangs. */
    private boolean isAtWork(List<TaskAttempt> admitted) {
        return admitted.stream()
                .anyMatch(attempt -> attempt.isRunning()
                        && byTask.get(attempt.task()).stream().noneMatch(TaskAttempt::hasSucceeded));
    }
}
