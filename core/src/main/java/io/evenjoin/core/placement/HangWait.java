package io.evenjoin.core.placement;

import java.time.Duration;

/**
 * How long an attempt may run before it is taken to hang, if nothing else says that it is late. It may only be slow, so
 * it keeps running while another machine runs its work too, and the first result counts.
 *
 * <pre>
 *   machine A   [ attempt ...
 *   machine B   |- wait -|[ copy ...
 *   machine C             |--- 2 x wait ---|[ copy ]
 * </pre>
 */
public record HangWait(Duration least) {
    private static final int DOUBT_FACTOR = 15;
    private static final int HUNG_MACHINE_DIVISOR = 10;
    private static final int DEADLINE_FACTOR = 180;
    private static final int MOST_DOUBLINGS = 20;

    /** Whether so many late executors are the exception, so that the fault is probably theirs and not the work's. */
    public static boolean areFew(int late, int all) {
        return 2 * late < Math.max(3, all);
    }

    public boolean isOver(Duration waited) {
        return waited.compareTo(least) > 0;
    }

    public HangWait atLeast(Duration time) {
        return isOver(time) ? new HangWait(time) : this;
    }

    /** The wait doubles with each copy, so that slow work gets few of them, and one of them gets enough time. */
    public HangWait afterCopies(int copies) {
        return new HangWait(least.multipliedBy(1L << Math.min(copies, MOST_DOUBLINGS)));
    }

    /** The wait where a long attempt is more likely to be slow, or a needless copy does more harm. */
    public HangWait inDoubt() {
        return new HangWait(least.multipliedBy(DOUBT_FACTOR));
    }

    /** The wait for a machine on which an earlier attempt still hangs. */
    public HangWait onHungMachine() {
        return new HangWait(least.dividedBy(HUNG_MACHINE_DIVISOR));
    }

    /** How long most executors may run a stage without reading or writing a row, before the join fails. */
    public Duration deadline() {
        return least.multipliedBy(DEADLINE_FACTOR);
    }
}
