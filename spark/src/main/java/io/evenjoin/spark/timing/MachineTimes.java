package io.evenjoin.spark.timing;

import io.evenjoin.core.report.MachineWork;
import io.evenjoin.core.report.TaskTimes;
import io.evenjoin.spark.shim.BlockFiles;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.util.AccumulatorV2;

/**
 * Sums the times of the attempts that succeed, for each host. The driver notes by its own clock when a host's last result
 * came, so the machines' clocks need not agree. It has no name, so Spark's events and pages never hold it.
 */
public final class MachineTimes extends AccumulatorV2<TaskTimes, Integer> {
    private static final long serialVersionUID = 1;

    // An executor serialises its accumulators for a heartbeat while their tasks run.
    private final Map<String, TaskTimes> byHost = new ConcurrentHashMap<>();
    private final Map<String, Long> doneNanos = new ConcurrentHashMap<>();

    public static MachineTimes of(SparkContext spark) {
        MachineTimes times = new MachineTimes();
        spark.register(times);
        return times;
    }

    /** Returns the work of a stage that began at this value of the driver's clock, and starts again from nothing. */
    public synchronized List<MachineWork> take(long startNanos) {
        List<MachineWork> work = doneNanos.entrySet().stream()
                .filter(done -> done.getValue() - startNanos >= 0)
                .map(done -> new MachineWork(
                        done.getKey(),
                        TimeUnit.NANOSECONDS.toMillis(done.getValue() - startNanos),
                        byHost.get(done.getKey())))
                .toList();
        reset();
        return work;
    }

    /** Adds an attempt of this executor. */
    @Override
    public void add(TaskTimes times) {
        byHost.merge(BlockFiles.host(), times, TaskTimes::add);
    }

    @Override
    public synchronized void merge(AccumulatorV2<TaskTimes, Integer> other) {
        ((MachineTimes) other).byHost.forEach((host, times) -> {
            byHost.computeIfAbsent(host, any -> new TaskTimes()).add(times);
            doneNanos.put(host, System.nanoTime());
        });
    }

    /** The number of hosts. */
    @Override
    public Integer value() {
        return byHost.size();
    }

    @Override
    public boolean isZero() {
        return byHost.isEmpty();
    }

    @Override
    public MachineTimes copy() {
        MachineTimes copy = new MachineTimes();
        copy.merge(this);
        return copy;
    }

    @Override
    public MachineTimes copyAndReset() {
        return new MachineTimes();
    }

    @Override
    public synchronized void reset() {
        byHost.clear();
        doneNanos.clear();
    }
}
