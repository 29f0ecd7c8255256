package io.evenjoin.core.placement;

import io.evenjoin.core.task.TaskCost;
import java.time.Duration;
import java.util.Optional;

/** Learns from a stage's finished units how long one should take. */
final class UnitPace {
    /** Shorter delays are common on a healthy machine, and a backup would hardly be done sooner. */
    private static final Duration LEAST_DELAY = Duration.ofSeconds(2);

    private static final double TOLERATED_FACTOR = 2;

    private final HangWait first;
    private final Sum products = new Sum();
    private final Sum others = new Sum();
    private int units;
    private double closingNanos;
    private int closings;

    private static final class Sum {
        private double nanos;
        private double load;
    }

    /** @param first what is tolerated until a unit has finished */
    UnitPace(HangWait first) {
        this.first = first;
    }

    void add(TaskCost unit, long nanos) {
        sumOf(unit).nanos += (double) nanos;
        sumOf(unit).load += unit.load();
        units++;
    }

    void addClosing(long nanos) {
        closingNanos += (double) nanos;
        closings++;
    }

    /** @param unit empty for an attempt that is closing its files, which may take as long as an average unit */
    boolean isOverdue(Optional<TaskCost> unit, long nanos) {
        if (units == 0) {
            return first.isOver(Duration.ofNanos(nanos));
        }
        if (nanos < LEAST_DELAY.toNanos()) {
            return false;
        }
        double byLoad = unit.map(cost -> cost.load() * sumOf(cost).nanos / Math.max(1, sumOf(cost).load))
                .orElse(closingNanos / Math.max(1, closings));
        return (double) nanos > TOLERATED_FACTOR * Math.max(byLoad, (products.nanos + others.nanos) / units);
    }

    private Sum sumOf(TaskCost unit) {
        return unit.isProduct() ? products : others;
    }
}
