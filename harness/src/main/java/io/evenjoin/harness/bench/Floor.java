package io.evenjoin.harness.bench;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A lower bound on a durable join's time: reading the input's bytes, and writing and forcing the result's. */
final class Floor {
    private static final int THREADS = Runtime.getRuntime().availableProcessors();
    private static final int BLOCK_BYTES = 1 << 20;

    private Floor() {}

    static double seconds(List<Path> input, long resultBytes, Path folder) throws IOException, InterruptedException {
        Files.createDirectories(folder);
        List<Callable<Long>> tasks = new ArrayList<>();
        input.forEach(file -> tasks.add(() -> read(file)));
        for (int thread = 0; thread < THREADS; thread++) {
            Path file = folder.resolve("part-" + thread);
            tasks.add(() -> write(file, resultBytes / THREADS));
        }
        ExecutorService pool = Executors.newFixedThreadPool(THREADS);
        long startNanos = System.nanoTime();
        try {
            for (Future<Long> task : pool.invokeAll(tasks)) {
                task.get();
            }
            return (System.nanoTime() - startNanos) / 1e9;
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        } finally {
            pool.shutdown();
        }
    }

    private static long read(Path file) throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            return stream.transferTo(OutputStream.nullOutputStream());
        }
    }

    private static long write(Path file, long bytes) throws IOException {
        byte[] incompressible = new byte[BLOCK_BYTES];
        new SplittableRandom().nextBytes(incompressible);
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
            long written = 0;
            while (written < bytes) {
                written +=
                        channel.write(ByteBuffer.wrap(incompressible, 0, (int) Math.min(BLOCK_BYTES, bytes - written)));
            }
            channel.force(true);
            return written;
        }
    }
}
