package io.evenjoin.spark.shuffle.early;

import io.evenjoin.spark.shim.LocalDisks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The copies of the buckets whose home this executor is, and what they still lack. A {@link Puller} fills them. */
final class HomeCopies {
    /** A transfer is held in memory. A block that is larger is not copied, and needs no help to be a large transfer. */
    private static final int MAX_TRANSFER_BYTES = 4 << 20;

    /** If nothing has arrived for this long, readers turn to Spark, which can go around a server or replace its files. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final int mappers;
    private final Map<Integer, BucketCopy> byPlace = new ConcurrentHashMap<>();
    private final Transfers transfers = new Transfers();
    private final BitSet announced = new BitSet();
    private long announcedBytes;
    private long arrivedBytes;
    private long lastNewsNanos;
    private boolean isRead;
    private boolean isDropped;

    HomeCopies(int mappers) {
        this.mappers = mappers;
    }

    /** Plans the transfers of those of a mapper's blocks that no other of its attempts has supplied. */
    synchronized void announce(MapOutput blocks) {
        if (isDropped) {
            return;
        }
        if (!announced.get(blocks.mapper())) {
            announced.set(blocks.mapper());
            announcedBytes += blocks.bytes();
        }
        for (int from = blocks.firstPlace(); from < blocks.endPlace(); ) {
            int to = endOfTransfer(blocks, from);
            if (to > from) {
                transfers.add(blocks.between(from, to));
            }
            from = Math.max(to, from + 1);
        }
        tellReaders();
    }

    /** Waits for a transfer, and makes it. If it fails, its blocks stay missing. */
    void transferNext() throws IOException, InterruptedException {
        MapOutput blocks = transfers.take();
        boolean hasSucceeded = false;
        try {
            if (blocks.bytes() == 0) {
                store(blocks, ByteBuffer.allocate(0));
            } else {
                blocks.file().fetch(blocks.firstPlace(), blocks.endPlace(), bytes -> store(blocks, bytes));
            }
            hasSucceeded = true;
        } finally {
            transfers.ended(blocks, hasSucceeded);
            synchronized (this) {
                arrivedBytes += blocks.bytes();
                tellReaders();
            }
        }
    }

    /**
     * Whether the disks can spare the copies. This executor's own mappers will write about as much as is still to arrive, and
     * spills, the result and other jobs need a margin.
     */
    boolean haveRoom() {
        double total;
        double missing;
        synchronized (this) {
            total = (double) announcedBytes * mappers / Math.max(1, announced.cardinality());
            missing = Math.max(0, total - arrivedBytes);
        }
        return LocalDisks.freeBytes() >= 2 * missing + total / 2;
    }

    synchronized boolean knowAllMappers() {
        return announced.cardinality() == mappers;
    }

    /** Returns a bucket's copy to its first reader. */
    Optional<BucketCopy> take(int place) {
        return Optional.ofNullable(byPlace.get(place)).filter(BucketCopy::take);
    }

    /** Returns a copy's next block, and waits for it as long as transfers are getting on. */
    Optional<BucketCopy.Block> await(BucketCopy copy, int index) throws InterruptedException {
        Optional<BucketCopy.Block> block = copy.block(index);
        return block.isPresent() ? block : awaitArrival(copy, index);
    }

    synchronized void drop() {
        isDropped = true;
        byPlace.values().forEach(BucketCopy::drop);
        notifyAll();
    }

    private synchronized Optional<BucketCopy.Block> awaitArrival(BucketCopy copy, int index)
            throws InterruptedException {
        if (!isRead) {
            // The last mappers have only just ended, and may not have been announced.
            isRead = true;
            lastNewsNanos = System.nanoTime();
        }
        while (true) {
            boolean isOver = copy.isDropped() || (knowAllMappers() && transfers.isEmpty());
            Optional<BucketCopy.Block> block = copy.block(index);
            long leftNanos = lastNewsNanos + PATIENCE.toNanos() - System.nanoTime();
            if (block.isPresent() || isOver || leftNanos <= 0) {
                return block;
            }
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        }
    }

    private int endOfTransfer(MapOutput blocks, int from) {
        long bytes = 0;
        int to = from;
        for (; to < blocks.endPlace(); to++) {
            bytes += blocks.length(to);
            BucketCopy copy = byPlace.computeIfAbsent(to, any -> new BucketCopy(LocalDisks.newFile()));
            if (bytes > MAX_TRANSFER_BYTES || !copy.lacks(blocks.mapper())) {
                break;
            }
        }
        return to;
    }

    private void store(MapOutput blocks, ByteBuffer bytes) throws IOException {
        if (bytes.remaining() != blocks.bytes()) {
            throw new IOException(bytes.remaining() + " bytes have arrived in place of " + blocks.bytes());
        }
        for (int place = blocks.firstPlace(), at = bytes.position(); place < blocks.endPlace(); place++) {
            byPlace.get(place).add(blocks.mapper(), bytes.slice(at, blocks.length(place)));
            at += blocks.length(place);
        }
    }

    private void tellReaders() {
        lastNewsNanos = System.nanoTime();
        notifyAll();
    }
}
