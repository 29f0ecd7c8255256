package io.evenjoin.cli.console;

import io.evenjoin.core.report.Units;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** How fast one stage advances, and so how long the job may still take. Earlier stages say nothing about either. */
final class RemainingTime {
    /** Longer than Spark's usual 10 s between the heartbeats that bring news of running tasks. */
    private static final Duration STALL = Duration.ofSeconds(15);

    private static final Duration SHORTEST_MEASUREMENT = Duration.ofSeconds(2);
    private static final Duration LONGEST_MEASUREMENT = Duration.ofMinutes(1);

    private record Mark(long nanos, double fraction) {}

    /** The recent moments at which the fraction changed. */
    private final Deque<Mark> marks = new ArrayDeque<>();

    void record(long nanos, double fractionOfJob) {
        if (!marks.isEmpty() && fractionOfJob < marks.getLast().fraction()) {
            marks.clear(); // Finished work was lost.
        }
        if (marks.isEmpty() || fractionOfJob > marks.getLast().fraction()) {
            marks.add(new Mark(nanos, fractionOfJob));
        }
        while (marks.size() > 2 && nanos - marks.getFirst().nanos() > LONGEST_MEASUREMENT.toNanos()) {
            marks.removeFirst();
        }
    }

    /** The time left, or that nothing advances, or nothing if it is too early to tell. */
    String remark(long nanos) {
        Mark first = marks.getFirst();
        Mark last = marks.getLast();
        if (nanos - last.nanos() >= STALL.toNanos()) {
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
