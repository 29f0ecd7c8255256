package io.evenjoin.core.report;

import java.io.Serializable;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The sums of some attempts' clocks, in nanoseconds. Their duration, their CPU time and the collector's pauses are exact.
 * Samples of the tasks' threads divide the rest.
 */
public final class TaskTimes implements Serializable {
    private static final long serialVersionUID = 1;

    /** By {@link Activity}. A thread that ran or could have run is under {@code COMPUTING}. */
    private final long[] sampled = new long[Activity.values().length];

    private long elapsed;
    private long cpu;
    private long paused;
    private ProcessorTime processors = ProcessorTime.NONE;
    private Traffic traffic = Traffic.NONE;

    public TaskTimes addSample(Activity activity, long nanos) {
        sampled[activity.ordinal()] += nanos;
        return this;
    }

    public TaskTimes addClocks(long elapsedNanos, long cpuNanos, long pausedNanos) {
        elapsed += elapsedNanos;
        cpu += cpuNanos;
        paused += pausedNanos;
        return this;
    }

    /** Takes what the machine's processors did while an attempt ran. */
    public TaskTimes addProcessors(ProcessorTime more) {
        processors = processors.plus(more);
        return this;
    }

    public TaskTimes addTraffic(Traffic more) {
        traffic = traffic.plus(more);
        return this;
    }

    public TaskTimes add(TaskTimes other) {
        IntStream.range(0, sampled.length).forEach(i -> sampled[i] += other.sampled[i]);
        return addClocks(other.elapsed, other.cpu, other.paused)
                .addProcessors(other.processors)
                .addTraffic(other.traffic);
    }

    public Traffic traffic() {
        return traffic;
    }

    ProcessorTime processors() {
        return processors;
    }

    /** Divides the attempts' duration among all activities, in milliseconds. */
    Map<Activity, Double> millis() {
        double computing = (double) Math.min(cpu, elapsed);
        double collecting = Math.min((double) paused, (double) elapsed - computing);
        double[] weights = Arrays.stream(sampled).asDoubleStream().toArray();
        weights[Activity.PROCESSOR.ordinal()] =
                Math.max(0, weights[Activity.COMPUTING.ordinal()] - computing - collecting);
        weights[Activity.COMPUTING.ordinal()] = 0;
        if (Arrays.stream(weights).sum() == 0) {
            // No sample saw a wait. Either none was taken, or all saw a thread that could run.
            weights[(sampled[Activity.COMPUTING.ordinal()] > 0 ? Activity.PROCESSOR : Activity.OTHER).ordinal()] = 1;
        }
        double scale = ((double) elapsed - computing - collecting)
                / Arrays.stream(weights).sum();
        Map<Activity, Double> millis = new EnumMap<>(Activity.class);
        for (Activity activity : Activity.values()) {
            millis.put(activity, weights[activity.ordinal()] * scale / 1e6);
        }
        millis.put(Activity.COMPUTING, computing / 1e6);
        millis.put(Activity.COLLECTOR, collecting / 1e6);
        return millis;
    }
}
