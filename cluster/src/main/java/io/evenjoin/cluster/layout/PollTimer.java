package io.evenjoin.cluster.layout;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.time.Duration;

/** The timeout of a polling loop, and its pauses, which grow from 50 ms to 500 ms. */
public final class PollTimer {
    private static final long MIN_PAUSE_MILLIS = 50;
    private static final long MAX_PAUSE_MILLIS = 500;
    private static final int WAITED_TO_PAUSE_RATIO = 30;

    private final Duration limit;
    private final long startNanos = System.nanoTime();
    private long restartedNanos = startNanos;

    public PollTimer(Duration limit) {
        this.limit = limit;
    }

    /** A timer that never expires, for a loop that ends by other means. */
    public static PollTimer endless() {
        return new PollTimer(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Pauses and returns true, or returns false if the timeout has expired. */
    public boolean pauseUnlessExpired() {
        if (isExpired()) {
            return false;
        }
        pause();
        return true;
    }

    public boolean isExpired() {
        return System.nanoTime() - restartedNanos >= limit.toNanos();
    }

    public void pause() {
        long waitedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        try {
            Thread.sleep(Math.min(MAX_PAUSE_MILLIS, MIN_PAUSE_MILLIS + waitedMillis / WAITED_TO_PAUSE_RATIO));
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new EvenJoinException(
                    ErrorCode.INTERRUPTED, "The wait was interrupted.", "Run it again.", interruption);
        }
    }

    /** Counts the timeout from now. */
    public void restart() {
        restartedNanos = System.nanoTime();
    }
}
