package io.evenjoin.storage.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Applies a function to many files in parallel, for work that mostly waits for a disk or the network. */
public final class Concurrently {
    private static final int THREADS = 64;

    public interface FileTask<F, T> {
        T apply(F file) throws IOException;
    }

    private Concurrently() {}

    public static <F, T> List<T> map(List<F> files, FileTask<F, T> task) throws IOException {
        return map(files, THREADS, task);
    }

    public static <F, T> List<T> map(List<F> files, int parallelism, FileTask<F, T> task) throws IOException {
        ExecutorService threads = Executors.newFixedThreadPool(parallelism, DaemonThreads.named("evenjoin-files"));
        try {
            List<T> results = new ArrayList<>();
            for (Future<T> result : files.stream()
                    .map(file -> threads.submit(() -> task.apply(file)))
                    .toList()) {
                results.add(result.get());
            }
            return results;
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof RuntimeException unchecked) {
                throw unchecked;
            }
            throw new IOException(failure.getCause());
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            threads.shutdownNow();
        }
    }
}
