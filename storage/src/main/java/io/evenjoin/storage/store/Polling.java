package io.evenjoin.storage.store;

import java.io.InterruptedIOException;
import java.time.Duration;

/** A bounded wait for something that can only be polled: quick at first, then once a second. */
public final class Polling {
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    private final long deadlineNanos;
    private long pauseMillis = 5;

    public Polling(Duration limit) {
        deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /** False, at once, when the patience has run out. */
    public boolean pause() throws InterruptedIOException {
        if (System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        try {
            Thread.sleep(pauseMillis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        return true;
    }
}
