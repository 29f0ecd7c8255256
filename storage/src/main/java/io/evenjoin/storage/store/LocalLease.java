package io.evenjoin.storage.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A job's lease on a local disk: a locked file. The kernel keeps the lock during a pause, and releases it when the
 * process dies.
 */
final class LocalLease implements Closeable {
    /** This process's own leases. It must never probe one, because closing any channel to a file releases its lock. */
    private static final Set<Path> HELD = new HashSet<>();

    private final Path file;
    private final FileChannel locked;

    private LocalLease(Path file, FileChannel locked) {
        this.file = file;
        this.locked = locked;
    }

    static synchronized LocalLease take(Path file) throws IOException {
        while (true) {
            FileChannel channel = FileChannel.open(file, CREATE, WRITE);
            try {
                channel.lock();
                // Another job may have deleted the file just before it was locked.
                if (Files.exists(file)) {
                    HELD.add(file);
                    return new LocalLease(file, channel);
                }
            } finally {
                if (!HELD.contains(file)) {
                    channel.close();
                }
            }
        }
    }

    static synchronized boolean deleteIfExpired(Path file, Supplier<Duration> patience) throws IOException {
        if (HELD.contains(file)) {
            return false;
        }
        try (FileChannel channel = openToProbe(file, patience)) {
            if (channel.tryLock(0, Long.MAX_VALUE, true) == null) {
                return false;
            }
            Files.deleteIfExists(file);
            return true;
        } catch (NoSuchFileException e) {
            return true;
        }
    }

    /** Opened for both reading and writing, a named pipe does not block. But a colleague's lease may be read-only. */
    private static FileChannel openToProbe(Path file, Supplier<Duration> patience) throws IOException {
        try {
            return FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS);
        } catch (AccessDeniedException denied) {
            if (!Files.isRegularFile(file) || !Files.isWritable(file.getParent())) {
                throw denied;
            }
            return LocalFiles.open(file, patience.get(), READ, NOFOLLOW_LINKS);
        }
    }

    /** Whether this process holds a lease. True in a driver, and false in an executor that is a separate process. */
    static synchronized boolean anyHeld() {
        return !HELD.isEmpty();
    }

    @Override
    public void close() throws IOException {
        synchronized (LocalLease.class) {
            HELD.remove(file);
            locked.close();
        }
    }
}
