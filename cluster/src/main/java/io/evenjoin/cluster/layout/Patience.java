package io.evenjoin.cluster.layout;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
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

    /** For a loop that ends by other means. */
    public static Patience endless() {
        return new Patience(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Pauses for a moment, or returns false once the time is up. */
    public boolean waitsLonger() {
        if (isOut()) {
            return false;
        }
        pause();
        return true;
    }

    public boolean isOut() {
        return System.nanoTime() - renewedNanos >= limit.toNanos();
    }

    public void pause() {
        long waitedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        try {
            Thread.sleep(Math.min(MAX_PAUSE_MILLIS, MIN_PAUSE_MILLIS + waitedMillis / PAUSES_IN_TIME_WAITED));
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new EvenJoinException(
                    ErrorCode.INTERRUPTED, "The wait was interrupted.", "Run it again.", interruption);
        }
    }

    /** Counts the limit from now. */
    public void renew() {
        renewedNanos = System.nanoTime();
    }
}
