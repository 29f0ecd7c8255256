package io.evenjoin.spark.shuffle.early;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.spark.shim.MapOutputFile;
import io.evenjoin.spark.shim.TaskCounters;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames of a whole bucket: first those of its {@link BucketCopy}, and then the rest from the mappers. A copied block counts
 * only if all of it is intact. So no frame of a block that must be fetched again has been passed on.
 */
final class CopiedFrames implements Iterator<Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(CopiedFrames.class);

    private final HomeCopies home;
    private final BucketCopy copy;
    private final Fetch fetch;
    private final Span bucket;
    private final Frame.Codec codec;
    private final Function<Fetch, Iterator<Frame>> fromMappers;
    private final TaskContext task;
    private final BitSet copied = new BitSet();
    private final long[] rowsBySide = new long[Side.values().length];
    private Iterator<Frame> frames = Collections.emptyIterator();
    private byte[] stored = {};
    private int blocks;
    private long bytes;
    private long waitedNanos;
    private boolean hasLeftCopy;

    CopiedFrames(
            HomeCopies home,
            BucketCopy copy,
            Fetch fetch,
            Frame.Codec codec,
            Function<Fetch, Iterator<Frame>> fromMappers,
            TaskContext task) {
        this.home = home;
        this.copy = copy;
        this.fetch = fetch;
        this.codec = codec;
        this.fromMappers = fromMappers;
        this.task = task;
        bucket = fetch.spans().get(0);
        task.addTaskCompletionListener(dropping(copy));
    }

    /** It is static so that the task does not hold on to the buffers of every bucket that it has read. */
    private static TaskCompletionListener dropping(BucketCopy copy) {
        return ended -> copy.drop();
    }

    @Override
    public boolean hasNext() {
        while (!frames.hasNext() && !hasLeftCopy) {
            frames = awaitBlock().map(this::framesOf).orElseGet(this::rest);
        }
        return frames.hasNext();
    }

    @Override
    public Frame next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return frames.next();
    }

    private Optional<BucketCopy.Block> awaitBlock() {
        if (rows() >= fetch.rows()) {
            return Optional.empty();
        }
        long startNanos = System.nanoTime();
        try {
            return home.await(copy, blocks++);
        } catch (InterruptedException killed) {
            return ExceptionUtils.rethrow(killed);
        } finally {
            waitedNanos += System.nanoTime() - startNanos;
        }
    }

    private Iterator<Frame> framesOf(BucketCopy.Block block) {
        try {
            List<Frame> whole = block.length() == 0 ? List.of() : read(block);
            whole.forEach(frame -> rowsBySide[frame.header().side().ordinal()] +=
                    frame.header().rows());
            copied.set(block.mapper());
            bytes += block.length();
            return whole.iterator();
        } catch (IOException | RuntimeException unreadable) {
            // Spark's encryption also leaves a header for a partition without rows.
            LOG.debug("The copy of a block of mapper {} is not used", block.mapper(), unreadable);
            return Collections.emptyIterator();
        }
    }

    private List<Frame> read(BucketCopy.Block block) throws IOException {
        if (stored.length < block.length()) {
            stored = new byte[block.length()];
        }
        try (RandomAccessFile file = new RandomAccessFile(copy.file(), "r")) {
            file.seek(block.offset());
            file.readFully(stored, 0, block.length());
        }
        List<Frame> whole = new ArrayList<>();
        try (var input = new DataInputStream(MapOutputFile.open(new ByteArrayInputStream(stored, 0, block.length())))) {
            while (true) {
                Frame frame = Frame.readFrom(input, codec);
                Frame.Header header = frame.header();
                if (header.mapper() != block.mapper()
                        || header.partition() != bucket.partition()
                        || (frame.endsBlock() && header.firstRow() != whole.size())) {
                    throw new Frame.DamagedException("A block has the unexpected frame " + header, null);
                }
                if (frame.endsBlock()) {
                    return whole;
                }
                whole.add(frame);
            }
        }
    }

    private Iterator<Frame> rest() {
        hasLeftCopy = true;
        copy.drop();
        TaskCounters.addLocalFetch(task, copied.cardinality(), rows(), bytes);
        TaskCounters.addFetchWait(task, TimeUnit.NANOSECONDS.toMillis(waitedNanos));
        if (rows() >= fetch.rows()) {
            return Collections.emptyIterator();
        }
        List<Span> missing = new ArrayList<>();
        for (int from = copied.nextClearBit(0); from < bucket.toMapper(); ) {
            int to = copied.nextSetBit(from) < 0 ? bucket.toMapper() : copied.nextSetBit(from);
            missing.add(new Span(bucket.partition(), from, to));
            from = copied.nextClearBit(to);
        }
        // The caller compares the bytes and the checksum of all the frames together.
        Both<RowStats> rows =
                Both.of(side -> new RowStats(fetch.expected().on(side).rows() - rowsBySide[side.ordinal()], 0, 0));
        return fromMappers.apply(new Fetch(fetch.round(), missing, bucket.toMapper() - copied.cardinality(), rows));
    }

    private long rows() {
        return rowsBySide[0] + rowsBySide[1];
    }
}
