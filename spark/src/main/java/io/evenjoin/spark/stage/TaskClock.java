package io.evenjoin.spark.stage;

import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.TaskTimes;
import io.evenjoin.spark.timing.MachineTimes;
import io.evenjoin.spark.timing.TimedAttempt;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.util.LongAccumulator;

/**
 * Adds up the nanoseconds of the attempts that succeed. Accumulators reach the driver with the tasks' results, unlike
 * events.
 */
public record TaskClock(
        LongAccumulator running, LongAccumulator fetching, LongAccumulator writing, MachineTimes machines)
        implements Serializable {
    static TaskClock of(SparkContext spark) {
        return new TaskClock(
                spark.longAccumulator(), spark.longAccumulator(), spark.longAccumulator(), MachineTimes.of(spark));
    }

    /** Times the rest of this task. */
    void start(TaskContext context) {
        long startNanos = System.nanoTime();
        TimedAttempt attempt = TimedAttempt.start();
        context.addTaskCompletionListener(ended -> {
            running.add(System.nanoTime() - startNanos);
            fetching.add(TimeUnit.MILLISECONDS.toNanos(
                    ended.taskMetrics().shuffleReadMetrics().fetchWaitTime()));
            writing.add(ended.taskMetrics().shuffleWriteMetrics().writeTime());
            TaskTimes times = attempt.end(ended.taskMetrics());
            // A task that only waited for a unit to claim says nothing about when its machine had finished.
            boolean worked = times.traffic().total() > 0 || 2 * running.sum() > System.nanoTime() - startNanos;
            if (worked) {
                machines.add(times);
            }
        });
    }

    /** Counts the time since then as writing. */
    public void wroteSince(long startNanos) {
        writing.add(System.nanoTime() - startNanos);
    }

    /** Counts the time since then as idle, although the task holds its core. */
    void idledSince(long startNanos) {
        running.add(startNanos - System.nanoTime());
    }

    /** Returns the times of a stage for which the cores had so long in all, and starts again from zero. */
    CoreTime take(long availableMillis) {
        CoreTime time = new CoreTime(
                Math.max(0, millis(running) - millis(fetching) - millis(writing)),
                millis(fetching),
                millis(writing),
                Math.max(0, availableMillis - millis(running)));
        List.of(running, fetching, writing).forEach(LongAccumulator::reset);
        return time;
    }

    private static long millis(LongAccumulator nanos) {
        return TimeUnit.NANOSECONDS.toMillis(nanos.sum());
    }
}
