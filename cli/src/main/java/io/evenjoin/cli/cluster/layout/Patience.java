package io.evenjoin.cli.cluster.layout;

import java.time.Duration;

/** Paces a loop that polls, ever more slowly, and ends it. */
public final class Patience {
    private static final long MIN_PAUSE_MILLIS = 50;
    private static final long MAX_PAUSE_MILLIS = 500;
    private static final int PAUSES_IN_TIME_WAITED = 30;

    private final Duration limit;
    private final long startNanos = System.nanoTime();
    private long renewedNanos = startNanos;

    public Patience(Duration limit) {
        this.limit = limit;
    }

    /** Pauses for a moment, or returns false once the time is up or the thread is interrupted. */
    public boolean waitsLonger() {
        long now = System.nanoTime();
        if (now - renewedNanos >= limit.toNanos()) {
            return false;
        }
        long waitedMillis = Duration.ofNanos(now - startNanos).toMillis();
        try {
            Thread.sleep(Math.min(MAX_PAUSE_MILLIS, MIN_PAUSE_MILLIS + waitedMillis / PAUSES_IN_TIME_WAITED));
            return true;
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Counts the limit from now. */
    public void renew() {
        renewedNanos = System.nanoTime();
    }
}
