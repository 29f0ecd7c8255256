package io.evenjoin.storage.scan;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets one task read what several need, while the others wait. That only saves work, and the read may hang. So a task that
 * has waited for long, or is interrupted, goes on without its turn.
 */
final class Turns {
    private static final long PATIENCE_SECONDS = 5;

    private final ReentrantLock lock = new ReentrantLock();

    <T> T take(Supplier<T> work) {
        boolean hasTurn = await();
        try {
            return work.get();
        } finally {
            if (hasTurn) {
                lock.unlock();
            }
        }
    }

    private boolean await() {
        try {
            return lock.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
