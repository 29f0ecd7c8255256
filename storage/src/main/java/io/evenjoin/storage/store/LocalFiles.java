package io.evenjoin.storage.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/**
 * Opens what another user may swap for a named pipe at any moment. Opening a pipe to read it waits for a writer, and Java
 * has no way to say that it should not.
 */
final class LocalFiles {
    private static final Executor OPENERS = Executors.newCachedThreadPool(DaemonThreads.named("evenjoin-open"));

    private LocalFiles() {}

    /** A path to the folder that the kernel refuses to open if it is anything else. */
    static Path onlyAsFolder(Path folder) {
        return folder.resolve(".");
    }

    /** Opens a file to read it, in a thread that is abandoned if it takes too long. */
    static FileChannel open(Path file, Duration patience, OpenOption... options) throws IOException {
        CompletableFuture<FileChannel> opened = new CompletableFuture<>();
        OPENERS.execute(() -> {
            try {
                FileChannel channel = FileChannel.open(file, options);
                if (!opened.complete(channel)) {
                    channel.close();
                }
            } catch (IOException | RuntimeException e) {
                opened.completeExceptionally(e);
            }
        });
        try {
            return opened.orTimeout(patience.toMillis(), MILLISECONDS).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new InterruptedIOException("Opening " + file + " took too long. It may be a named pipe.");
            }
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        }
    }

    static byte[] read(Path file, Duration patience) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Uninterrupted.run(() -> {
            try (FileChannel channel = open(file, patience, READ)) {
                // A pipe has no position, so this fails before a read could wait.
                Channels.newInputStream(channel.position(0)).transferTo(bytes);
            }
        });
        return bytes.toByteArray();
    }
}
