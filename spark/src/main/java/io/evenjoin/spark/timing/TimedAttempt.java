package io.evenjoin.spark.timing;

import io.evenjoin.core.report.Activity;
import io.evenjoin.core.report.ProcessorTime;
import io.evenjoin.core.report.TaskTimes;
import io.evenjoin.core.report.Traffic;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.spark.executor.TaskMetrics;

/** The clocks of one running attempt. Its own thread must start and end it. */
public final class TimedAttempt {
    private final Thread thread = Thread.currentThread();
    private final Optional<Path> status = Kernel.statusOfThisThread();
    private final ProcessorTime startProcessors = Kernel.processors();
    private final long startNanos = System.nanoTime();
    private final long startCpuNanos = cpuNanos();
    private final long startPausedNanos = pausedNanos();
    private final TaskTimes sampled = new TaskTimes();

    private TimedAttempt() {}

    public static TimedAttempt start() {
        TimedAttempt attempt = new TimedAttempt();
        TaskSampler.OF_PROCESS.follow(attempt);
        return attempt;
    }

    public synchronized TaskTimes end(TaskMetrics metrics) {
        TaskSampler.OF_PROCESS.forget(this);
        return new TaskTimes()
                .add(sampled)
                .addClocks(System.nanoTime() - startNanos, cpuNanos() - startCpuNanos, pausedNanos() - startPausedNanos)
                .addProcessors(Kernel.processors().minus(startProcessors))
                .addTraffic(new Traffic(
                        metrics.inputMetrics().bytesRead(),
                        metrics.shuffleWriteMetrics().bytesWritten(),
                        metrics.shuffleReadMetrics().totalBytesRead(),
                        metrics.outputMetrics().bytesWritten()));
    }

    Thread thread() {
        return thread;
    }

    /** What the thread is doing now, if that shows without a look at its stack. */
    Optional<Activity> glance() {
        // Only the kernel knows that a thread sleeps in a socket's or a file's call.
        char state = status.map(Kernel::state).orElse(thread.getState() == Thread.State.RUNNABLE ? 'R' : 'S');
        return state == 'S' ? Optional.empty() : Optional.of(state == 'D' ? Activity.LOCAL_DISK : Activity.COMPUTING);
    }

    synchronized void note(Activity activity, long nanos) {
        sampled.addSample(activity, nanos);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** ZGC and Shenandoah also count their cycles, during which the tasks run. */
    private static long pausedNanos() {
        long millis = 0;
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            millis += collector.getName().endsWith("Cycles") ? 0 : collector.getCollectionTime();
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
