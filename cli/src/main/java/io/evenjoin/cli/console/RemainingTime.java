package io.evenjoin.cli.console;

import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Estimates a job's remaining time from the recent progress of its current stage. Earlier stages run at other rates,
 * and are ignored.
 */
final class RemainingTime {
    /**
     * No progress for this long is reported. It exceeds Spark's default of 10 s between heartbeats, which carry the
     * progress of running tasks.
     */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration SHORTEST_MEASUREMENT = Duration.ofSeconds(2);
    private static final Duration LONGEST_MEASUREMENT = Duration.ofMinutes(1);

    private record Sample(long nanos, double fraction) {}

    /** The recent moments at which the fraction changed. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    void record(long nanos, double fractionOfJob) {
        if (!samples.isEmpty() && fractionOfJob < samples.getLast().fraction()) {
            samples.clear(); // Finished work was lost.
        }
        if (samples.isEmpty() || fractionOfJob > samples.getLast().fraction()) {
            samples.add(new Sample(nanos, fractionOfJob));
        }
        while (samples.size() > 2 && nanos - samples.getFirst().nanos() > LONGEST_MEASUREMENT.toNanos()) {
            samples.removeFirst();
        }
    }

    /**
     * The text to append to a progress line: the time left, that there is no progress, or nothing if it is too early to
     * tell.
     */
    String describe(long nanos) {
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        if (nanos - last.nanos() >= STALL_TIMEOUT.toNanos()) {
            return ", no progress for " + Units.time(Duration.ofNanos(nanos - last.nanos()));
        }
        long measuredNanos = last.nanos() - first.nanos();
        if (measuredNanos < SHORTEST_MEASUREMENT.toNanos() || last.fraction() == 1) {
            return "";
        }
        double leftNanos = (double) measuredNanos * (1 - last.fraction()) / (last.fraction() - first.fraction());
        return ", about " + Units.time(Duration.ofMillis(Math.round(leftNanos / 1e6))) + " left at this pace";
    }
}
