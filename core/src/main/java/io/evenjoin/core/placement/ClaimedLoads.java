package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Running sums of the units that each worker has claimed in a stage, so that a claim need not add them up. */
final class ClaimedLoads {
    private final WorkerPool pool;
    private final Map<Worker, Load> byExecutor = new HashMap<>();
    private final Map<Worker, Load> byWorker = new HashMap<>();
    private final Map<Worker, Worker> workerByExecutor = new HashMap<>();

    /** @param ofProducts the part of the load that is in products */
    record Load(TaskCost taken, double ofProducts, int units) {
        static final Load NONE = new Load(TaskCost.sum(List.of()), 0, 0);

        /** Without units it is exactly nothing, whatever the rounding. */
        Load plus(Load other) {
            return units + other.units == 0
                    ? NONE
                    : new Load(taken.plus(other.taken), ofProducts + other.ofProducts, units + other.units);
        }
    }

    ClaimedLoads(WorkerPool pool) {
        this.pool = pool;
    }

    Worker workerOf(Worker executor) {
        return workerByExecutor.computeIfAbsent(executor, any -> pool.workerOf(executor.name()));
    }

    Load ofExecutor(Worker executor) {
        return byWorker.getOrDefault(workerOf(executor), Load.NONE);
    }

    TaskCost taken(Worker worker) {
        return byWorker.getOrDefault(worker, Load.NONE).taken();
    }

    void add(Worker executor, TaskCost unit) {
        change(executor, new Load(unit, unit.isProduct() ? unit.load() : 0, 1));
    }

    void remove(Worker executor, TaskCost unit) {
        change(executor, new Load(unit.negated(), unit.isProduct() ? -unit.load() : 0, -1));
    }

    /** Asks the pool again for each executor's worker, and returns each worker's load in rows. */
    Map<Worker, Double> regroup() {
        workerByExecutor.clear();
        byWorker.clear();
        byExecutor.forEach((executor, load) -> byWorker.merge(workerOf(executor), load, Load::plus));
        Map<Worker, Double> rows = new HashMap<>();
        byWorker.forEach((worker, load) -> rows.put(worker, load.taken().load()));
        return rows;
    }

    private void change(Worker executor, Load by) {
        byExecutor.merge(executor, by, Load::plus);
        byWorker.merge(workerOf(executor), by, Load::plus);
    }
}
