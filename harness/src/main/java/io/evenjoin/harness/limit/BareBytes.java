package io.evenjoin.harness.limit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * One machine's part in moving a join's bytes and nothing else: plain TCP and files, with no Spark, HDFS, cipher or computing.
 * All transfers overlap. Every copy of the result is written past the page cache, and forced to disk.
 *
 * <pre>
 *   shuffle   --&gt; every other machine, four at a time, which drops it
 *   result    --&gt; its own disk
 *             --&gt; the next machines, one for each further copy --&gt; their disks
 * </pre>
 */
record BareBytes(Work work, List<InetSocketAddress> machines, int me, Path folder) {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 4096;
    private static final int SHUFFLE_STREAMS = 4;
    private static final byte DROP = 0;
    private static final byte KEEP = 1;

    /** Direct buffers are freed only by a collection, so a few are used again and again. */
    private static final Queue<ByteBuffer> BUFFERS = new ConcurrentLinkedQueue<>();

    private static final ByteBuffer NOISE = noise();

    /** @param cpuSeconds of the whole machine, since the kernel does most of the work */
    record Time(double seconds, double cpuSeconds, int cores) implements Serializable {}

    private interface Content {
        void writeTo(WritableByteChannel out) throws IOException;
    }

    /** Returns once this machine has sent and received everything. All machines must call it at the same time. */
    Time run(ServerSocketChannel listener) throws IOException, InterruptedException, ExecutionException {
        int peers = machines.size() - 1;
        int furtherCopies = Math.min(peers, work.copies() - 1);
        Queue<Integer> unserved = new ConcurrentLinkedQueue<>(
                IntStream.rangeClosed(1, peers).boxed().toList());
        ExecutorService threads = Executors.newCachedThreadPool();
        CompletionService<Object> transfers = new ExecutorCompletionService<>(threads);
        double startCpu = busySeconds();
        long startNanos = System.nanoTime();
        try {
            for (int stream = 0; stream < SHUFFLE_STREAMS; stream++) {
                transfers.submit(() -> {
                    for (Integer step = unserved.poll(); step != null; step = unserved.poll()) {
                        send(step, DROP);
                    }
                    return null;
                });
            }
            IntStream.rangeClosed(1, furtherCopies).forEach(step -> transfers.submit(() -> send(step, KEEP)));
            transfers.submit(() -> writeDurably(out -> fill(out, bytes(KEEP))));
            transfers.submit(() -> {
                for (int caller = 0; caller < peers + furtherCopies; caller++) {
                    SocketChannel connection = listener.accept();
                    transfers.submit((Callable<Object>) () -> receive(connection));
                }
                return null;
            });
            for (int left = SHUFFLE_STREAMS + 2 + peers + 2 * furtherCopies; left > 0; left--) {
                transfers.take().get();
            }
            return new Time(
                    (double) (System.nanoTime() - startNanos) / 1e9,
                    busySeconds() - startCpu,
                    Runtime.getRuntime().availableProcessors());
        } finally {
            threads.shutdownNow();
        }
    }

    /** A direct write must be of whole pages. */
    private long bytes(byte kind) {
        return kind == KEEP
                ? work.resultBytes() / PAGE_BYTES * PAGE_BYTES
                : work.shuffleBytes() / (machines.size() - 1);
    }

    /** Returns once the machine so many places further has everything. */
    private Object send(int step, byte kind) throws IOException {
        try (SocketChannel connection = SocketChannel.open(machines.get((me + step) % machines.size()))) {
            connection.write(ByteBuffer.wrap(new byte[] {kind}));
            fill(connection, bytes(kind));
            return readFully(connection, ByteBuffer.allocate(1));
        }
    }

    private Object receive(SocketChannel connection) throws IOException {
        ByteBuffer spare = BUFFERS.poll();
        ByteBuffer buffer = spare == null ? aligned() : spare;
        try (connection) {
            byte kind = readFully(connection, ByteBuffer.allocate(1)).get();
            Content received = out -> {
                for (long left = bytes(kind); left > 0; left -= CHUNK_BYTES) {
                    readFully(connection, buffer.clear().limit((int) Math.min(left, CHUNK_BYTES)));
                    while (out != null && buffer.hasRemaining()) {
                        out.write(buffer);
                    }
                }
            };
            if (kind == KEEP) {
                writeDurably(received);
            } else {
                received.writeTo(null);
            }
            return connection.write(ByteBuffer.allocate(1));
        } finally {
            BUFFERS.add(buffer);
        }
    }

    private Object writeDurably(Content content) throws IOException {
        Path path = folder.resolve("bare-bytes-" + UUID.randomUUID());
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE, DELETE_ON_CLOSE, ExtendedOpenOption.DIRECT)) {
            content.writeTo(file);
            file.force(true);
            return path;
        }
    }

    private static void fill(WritableByteChannel out, long bytes) throws IOException {
        for (long left = bytes; left > 0; ) {
            left -= out.write(NOISE.duplicate().limit((int) Math.min(left, CHUNK_BYTES)));
        }
    }

    private static ByteBuffer readFully(SocketChannel connection, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            if (connection.read(buffer) < 0) {
                throw new EOFException(connection.getRemoteAddress() + " hung up");
            }
        }
        return buffer.flip();
    }

    private static ByteBuffer aligned() {
        return ByteBuffer.allocateDirect(CHUNK_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES);
    }

    private static ByteBuffer noise() {
        byte[] bytes = new byte[CHUNK_BYTES];
        new SplittableRandom().nextBytes(bytes);
        return aligned().put(bytes).flip();
    }

    /** The columns user, nice, system, irq and softirq of /proc/stat, which counts hundredths. */
    private static double busySeconds() throws IOException {
        String[] ticks = Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1);
        return IntStream.of(1, 2, 3, 6, 7)
                        .mapToDouble(column -> Double.parseDouble(ticks[column]))
                        .sum()
                / 100;
    }
}
