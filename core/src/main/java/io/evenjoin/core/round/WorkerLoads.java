package io.evenjoin.core.round;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.WorkUnit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The measured load of each worker. A mapper that ran again counts for the worker that ran it last. */
public final class WorkerLoads {
    private final List<ShuffleCounts> routings = new ArrayList<>();
    private final Map<String, Load> ofUnits = new HashMap<>();

    private Volume largestScan = Volume.NONE;

    record Load(long rowsIn, long rowsOut, long bytesIn, double bytesOut) {
        static final Load NONE = new Load(0, 0, 0, 0);

        Load plus(Load other) {
            return new Load(
                    rowsIn + other.rowsIn, rowsOut + other.rowsOut, bytesIn + other.bytesIn, bytesOut + other.bytesOut);
        }

        Volume volume() {
            return new Volume((double) (rowsIn + rowsOut), (double) bytesIn + bytesOut);
        }

        WorkerLoad of(Worker worker, boolean upThroughout, Duration available, List<String> replacements) {
            return new WorkerLoad(
                    worker.id(),
                    worker.host(),
                    upThroughout,
                    rowsIn,
                    rowsOut,
                    bytesIn,
                    (long) bytesOut,
                    available.toMillis(),
                    replacements);
        }
    }

    synchronized void addRouting(ShuffleCounts counts) {
        if (routings.isEmpty()) {
            counts.mapperLoads()
                    .forEach(read ->
                            largestScan = largestScan.atLeast(new Volume((double) read.rows(), (double) read.bytes())));
        }
        routings.add(counts);
    }

    void addUnit(String worker, WorkUnit unit, TileOutcome outcome) {
        if (unit instanceof WorkUnit.Scan scan) {
            addInput(worker, scan.split().size().without((double)
                    outcome.rows().on(scan.side()).received()));
        }
        add(
                worker,
                new Load(
                        outcome.rowsReceived(),
                        outcome.rowsEmitted(),
                        unit.fetch().bytes() + outcome.bytesScanned(),
                        outcome.bytesEmitted()));
    }

    /** Counts a task that has read a part of a side before the routing, to copy it. */
    public synchronized void addScan(String worker, Volume rows) {
        largestScan = largestScan.atLeast(rows);
        addInput(worker, rows);
    }

    /** The most rows, and the most bytes, that one task has read of a side. */
    public synchronized Volume largestScan() {
        return largestScan;
    }

    void addInput(String worker, Volume input) {
        add(worker, new Load((long) input.rows(), 0, (long) input.bytes(), 0));
    }

    /** Counts output that no unit reported. It is negative for rows that a filter has removed. */
    public void addOutput(String worker, Volume output) {
        add(worker, new Load(0, (long) output.rows(), 0, output.bytes()));
    }

    synchronized void add(String worker, Load load) {
        ofUnits.merge(worker, load, Load::plus);
    }

    /** Returns the loads in rows and in bytes, by worker name. */
    public Map<String, Volume> volumes() {
        Map<String, Volume> volumes = new HashMap<>();
        all().forEach((worker, load) -> volumes.put(worker, load.volume()));
        return volumes;
    }

    /** Returns the load of every worker that the application has had during the job, idle and held ones included. */
    public List<WorkerLoad> report(WorkerHistory history) {
        Map<String, Load> byExecutor = all();
        Map<Worker, List<String>> executors = history.executorsByWorker(byExecutor.keySet());
        Map<Worker, Duration> times = history.availableTimes();
        List<WorkerLoad> report = new ArrayList<>();
        executors.forEach((worker, names) -> report.add(names.stream()
                .map(name -> byExecutor.getOrDefault(name, Load.NONE))
                .reduce(Load.NONE, Load::plus)
                .of(
                        worker,
                        history.wasUpThroughout(worker),
                        times.getOrDefault(worker, Duration.ZERO),
                        names.stream()
                                .filter(name -> !name.equals(worker.name()))
                                .toList())));
        history.neverFree()
                .forEach(held -> report.add(Load.NONE.of(held, /* upThroughout= */ false, Duration.ZERO, List.of())));
        return report;
    }

    private synchronized Map<String, Load> all() {
        Map<String, Load> loads = new HashMap<>(ofUnits);
        routings.forEach(counts -> counts.mapperLoads()
                .forEach(read -> loads.merge(read.worker(), new Load(read.rows(), 0, read.bytes(), 0), Load::plus)));
        return loads;
    }
}
