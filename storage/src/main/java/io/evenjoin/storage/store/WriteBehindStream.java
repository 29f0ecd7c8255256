package io.evenjoin.storage.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes a local file, and forces it to disk in background threads while the task computes. Otherwise the task's core
 * would stand idle while it waits for the disk. The gain shows only on results of many gigabytes.
 *
 * <pre>
 *   task    write write write write write close | next task ...     | commit: awaitForced
 *   disk          force ------ force ------ force --------- done
 * </pre>
 *
 * <p>In the driver's process, {@link #close} does not wait for the disk, because the commit will. In other processes it
 * must: the kernel reports a failed write-back only once, so the commit would never see the error.
 */
final class WriteBehindStream extends OutputStream {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final long FORCE_EVERY_BYTES = 8 << 20;
    private static final int THREADS = 16;
    private static final int MAX_WAITING_FILES = 512;

    private static final Executor DISK = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_FILES),
            DaemonThreads.named("evenjoin-write-behind"),
            new ThreadPoolExecutor.CallerRunsPolicy());
    private static final Map<Path, CompletableFuture<Void>> CLOSED_BUT_NOT_FORCED = new ConcurrentHashMap<>();

    private final Path file;
    private final FileChannel channel;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private CompletableFuture<Void> forcing = CompletableFuture.completedFuture(null);
    private long unforcedBytes;
    private boolean closed;

    private WriteBehindStream(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    static OutputStream create(Path file) throws IOException {
        return new WriteBehindStream(file, FileChannel.open(file, CREATE_NEW, WRITE));
    }

    /** Returns once a closed file is on disk. */
    static void awaitForced(Path file) throws IOException {
        CompletableFuture<Void> forced = CLOSED_BUT_NOT_FORCED.remove(file);
        try {
            if (forced != null) {
                forced.join();
            }
        } catch (CompletionException e) {
            throw new IOException("Could not force " + file + " to disk", e.getCause());
        }
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int step = Math.min(length - done, BUFFER_BYTES);
            if (step > buffer.remaining()) {
                drainBuffer();
            }
            if (step == BUFFER_BYTES) {
                append(ByteBuffer.wrap(bytes, offset + done, step));
            } else {
                buffer.put(bytes, offset + done, step);
            }
            done += step;
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A failure stays in the map, for awaitForced.
    public void close() throws IOException {
        if (closed) {
            return;
        }
        closed = true;
        try {
            drainBuffer();
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        CompletableFuture<Void> forced = thenForce().whenComplete((done, failure) -> unchecked(channel::close));
        CLOSED_BUT_NOT_FORCED.put(file, forced);
        forced.thenRun(() -> CLOSED_BUT_NOT_FORCED.remove(file));
        if (!LocalLease.anyHeld()) {
            awaitForced(file);
        }
    }

    private void drainBuffer() throws IOException {
        append(buffer.flip());
        buffer.clear();
    }

    private void append(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            unforcedBytes += channel.write(bytes);
        }
        if (!closed && unforcedBytes >= FORCE_EVERY_BYTES && forcing.isDone()) {
            unforcedBytes = 0;
            forcing = thenForce();
        }
    }

    /** Queues a force after the previous one, so that one failure fails all later ones. */
    private CompletableFuture<Void> thenForce() {
        return forcing.thenRunAsync(() -> unchecked(() -> channel.force(false)), DISK);
    }

    private static void unchecked(ChannelCall call) {
        try {
            call.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface ChannelCall {
        void run() throws IOException;
    }
}
