package io.evenjoin.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/**
 * Gives a store's root to one process at a time. Each takes a lease there, and then looks for the others' leases. So of
 * two that come at once, at least one sees the other, and gives its own up.
 *
 * <p>On HDFS, a holder that is paused or cut off for a minute may lose the lock without noticing. So it must ask
 * {@link #isHeld} before each change.
 */
public final class FolderLock implements Closeable {
    private static final String SUFFIX = ".lock";

    private final Store store;
    private final String name = "." + UUID.randomUUID() + SUFFIX;
    private final Closeable lease;

    private FolderLock(Store store) throws IOException {
        this.store = store;
        lease = store.lease(name);
    }

    /** Empty if another process holds the lock, or is taking it. */
    public static Optional<FolderLock> tryTake(Store store) throws IOException {
        store.makeRoot();
        FolderLock lock = new FolderLock(store);
        boolean isAlone = false;
        try {
            isAlone = lock.isAlone();
            return isAlone ? Optional.of(lock) : Optional.empty();
        } finally {
            if (!isAlone) {
                lock.close();
            }
        }
    }

    public boolean isHeld() throws IOException {
        return store.exists(name);
    }

    @Override
    public void close() throws IOException {
        lease.close();
        store.delete(name);
    }

    private boolean isAlone() throws IOException {
        for (String other : store.names()) {
            if (other.startsWith(".")
                    && other.endsWith(SUFFIX)
                    && !other.equals(name)
                    && !store.deleteIfExpired(other)) {
                return false;
            }
        }
        return true;
    }
}
