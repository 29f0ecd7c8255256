package io.evenjoin.spark.failure;

import java.time.Duration;

/** Times how long something has been missing. Time during which this process was itself paused does not count. */
final class OutageTimer {
    /** Asking a silent machine may take this long. A longer gap between two looks was a pause. */
    private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(6).toNanos();

    private final Duration patience;
    private boolean begun;
    private long lastLookNanos;
    private long lastedNanos;

    OutageTimer(Duration patience) {
        this.patience = patience;
    }

    synchronized void end() {
        lastedNanos = 0;
        begun = false;
    }

    /** The outage begins with the first call after an {@link #end}. */
    synchronized boolean hasOutlastedPatience() {
        long now = System.nanoTime();
        lastedNanos += begun ? Math.min(now - lastLookNanos, LONGEST_STEP_NANOS) : 0;
        begun = true;
        lastLookNanos = now;
        return lastedNanos >= patience.toNanos();
    }

    @Override
    public String toString() {
        return patience.toSeconds() + " s";
    }
}
