package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyLabels;
import io.evenjoin.core.shuffle.MapReport.Sent;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * The map side of the shuffle: turns one task's batches of one side into frames. Where a frame ends depends on the rows
 * and the plan, never on the memory that happens to be free, so a rerun over the same rows makes the same frames with
 * the same checksums. A frame is valid until the next is asked for; {@link Frame#alone} keeps it.
 */
public final class Mapper implements Iterator<Frame> {
    private static final long BYTES_PER_PARTITION = 24 << 10;
    private static final long MIN_BUFFER_BYTES = 4 << 20;

    private final Input input;
    private final int mapper;
    private final Router router;
    private final PartitionBuffer buffer;
    private final Queue<Drained> ready = new ArrayDeque<>();
    private final RowStats[] sent;
    private long rowsRead;
    private long bytesRead;
    private long rowsDropped;
    private long maxRowBytes;

    /**
     * @param batches a rerun must yield the same rows in the same order
     * @param dropped the rows that the task has read besides, which count as its load
     */
    public record Input(Side side, Iterator<Batch> batches, KeyLabels labels, Volume dropped) {
        public Input(Side side, Iterator<Batch> batches, KeyLabels labels) {
            this(side, batches, labels, Volume.NONE);
        }
    }

    private record Drained(int partition, int count, long bytes, SerializedRows payload) {}

    public Mapper(JoinSpec spec, Routes routes, int mapper, Input input) {
        this.input = input;
        this.mapper = mapper;
        router = new Router(spec, routes, input.side(), input.labels());
        buffer = new PartitionBuffer(
                spec, input.side(), routes.partitions(), memoryBytes(spec, routes) / PartitionBuffer.COPIES);
        sent = new RowStats[routes.partitions()];
        Arrays.fill(sent, RowStats.NONE);
        rowsDropped = (long) input.dropped().rows();
        rowsRead = rowsDropped;
        bytesRead = (long) input.dropped().bytes();
    }

    /**
     * Returns a mapper's memory: enough for frames of a few hundred rows. A larger buffer would only miss the cache.
     */
    public static long memoryBytes(JoinSpec spec, Routes routes) {
        long wanted = PartitionBuffer.COPIES * Math.max(MIN_BUFFER_BYTES, routes.buckets() * BYTES_PER_PARTITION);
        return Math.min(wanted, spec.tuning().taskMemoryBytes() / 3);
    }

    /** Reports on a task's mappers, at most one for each side, once they are exhausted. */
    public static MapReport report(int mapper, List<Mapper> mappers) {
        Map<Long, HotKeyValue> hotKeyValues = new HashMap<>();
        mappers.forEach(each ->
                each.router.hotKeyValues().forEach((hash, seen) -> hotKeyValues.merge(hash, seen, HotKeyValue::and)));
        Both<Sent> sent = Both.of(side -> mappers.stream()
                .filter(each -> each.input.side() == side)
                .map(Mapper::sent)
                .findAny()
                .orElse(Sent.NOTHING));
        Map<Long, Long> dominantKeys = new HashMap<>();
        mappers.forEach(each ->
                each.router.dominantKeys().forEach((hash, bytes) -> dominantKeys.merge(hash, bytes, Long::sum)));
        return new MapReport(
                mapper, mappers.stream().mapToLong(each -> each.bytesRead).sum(), sent, hotKeyValues, dominantKeys);
    }

    @Override
    public boolean hasNext() {
        while (ready.isEmpty() && input.batches().hasNext()) {
            do {
                Batch batch = input.batches().next();
                buffer.add(batch, router.route(batch));
                rowsRead += batch.rows();
                maxRowBytes = Math.max(maxRowBytes, batch.maxRowBytes());
            } while (!buffer.isFull() && input.batches().hasNext());
            buffer.drain(this::send);
        }
        if (ready.isEmpty()) {
            buffer.release();
        }
        return !ready.isEmpty();
    }

    @Override
    public Frame next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        // The checksum is taken only now, since it brings the payload into the cache for whoever writes the frame.
        Drained rows = ready.remove();
        int partition = rows.partition();
        Frame frame = Frame.of(
                input.side(), partition, mapper, sent[partition].rows(), rows.count(), rows.bytes(), rows.payload());
        sent[partition] = sent[partition].plus(frame.header().stats());
        return frame;
    }

    private void send(int partition, int rows, long bytes, SerializedRows payload) {
        bytesRead += bytes;
        if (partition == PartitionBuffer.DROP) {
            rowsDropped += rows;
            return;
        }
        ready.add(new Drained(partition, rows, bytes, payload));
    }

    private Sent sent() {
        int[] partitions = IntStream.range(0, sent.length)
                .filter(partition -> sent[partition].rows() > 0)
                .toArray();
        long[] stats = new long[partitions.length * Sent.STATS_WORDS];
        int at = 0;
        for (int partition : partitions) {
            stats[at++] = sent[partition].rows();
            stats[at++] = sent[partition].bytes();
            stats[at++] = sent[partition].checksum();
        }
        return new Sent(
                rowsRead, rowsDropped, maxRowBytes, partitions, stats, router.bandStats(), router.rowsOfOtherKeys());
    }
}
