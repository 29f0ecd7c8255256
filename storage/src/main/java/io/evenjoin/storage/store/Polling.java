package io.evenjoin.storage.store;

import java.io.InterruptedIOException;
import java.time.Duration;

/** Polls with exponential back-off, from 5 ms to 1 s, until a timeout. */
public final class Polling {
    private static final long MAX_PAUSE_MILLIS = 1000;

    private final long deadlineNanos;
    private long pauseMillis = 5;

    public Polling(Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Sleeps until the next poll. Returns false, without sleeping, once the timeout has passed. */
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
        pauseMillis = Math.min(2 * pauseMillis, MAX_PAUSE_MILLIS);
        return true;
    }
}
