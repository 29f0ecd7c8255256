package io.evenjoin.spark.failure;

import java.time.Duration;

/** Times how long something has been missing. Time during which this process was itself paused does not count. */
final class OutageTimer {
    /** A call to a machine that does not answer may take this long. A longer gap between two checks was a pause. */
    private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(6).toNanos();

    private final Duration timeout;
    private boolean begun;
    private long lastCheckNanos;
    private long lastedNanos;

    OutageTimer(Duration timeout) {
        this.timeout = timeout;
    }

    synchronized void end() {
        lastedNanos = 0;
        begun = false;
    }

    /** The outage begins with the first call after an {@link #end}. */
    synchronized boolean hasTimedOut() {
        long now = System.nanoTime();
        lastedNanos += begun ? Math.min(now - lastCheckNanos, LONGEST_STEP_NANOS) : 0;
        begun = true;
        lastCheckNanos = now;
        return lastedNanos >= timeout.toNanos();
    }

    @Override
    public String toString() {
        return timeout.toSeconds() + " s";
    }
}
