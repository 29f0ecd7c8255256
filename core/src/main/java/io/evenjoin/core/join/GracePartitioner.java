package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.shuffle.PartitionBuffer;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Partitions a bucket's rows by hash inside one task, as in a Grace hash join. Once a bucket's frames have filled
 * the memory, it is partitioned as it arrives: no row goes to disk twice, and the disk gets large frames however
 * small the shuffle's are.
 *
 * <pre>
 *   frames --> a few MB of rows, sorted by part --+--> part 0: held while there is room, then spilled
 *                                                 +--> part 1
 *                                                 +--> ...
 * </pre>
 */
record GracePartitioner(JoinSpec spec, TaskResources resources) {
    private static final int MAX_PARTS = 128;
    private static final long MAX_BUFFER_BYTES = 4 << 20;

    /**
     * The size of a part, as a multiple of the cache's. A part this small is joined before the garbage collector has to
     * move it.
     */
    private static final int CACHES_PER_PART = 64;

    /**
     * Receives a fetch as one part if its frames fit in memory, and otherwise as parts that should each fit with room
     * to spare.
     */
    List<Both<SpillableBuffer>> receive(Fetch fetch, Iterator<Frame> frames) {
        Both<SpillableBuffer> held = Both.of(side -> new SpillableBuffer(spec, side, resources));
        Both<BatchDeserializer> deserializers = spec.dictionaries().map(BatchDeserializer::new);
        Partitioning partitioning =
                byHash(TaskResources.workingBytes(fetch.rows(), fetch.bytes()), KeyOrder.of(fetch.round()));
        fetch.receive(frames, frame -> {
            Side side = frame.header().side();
            if (partitioning.isEmpty && resources.canHold(frame.payload().length())) {
                held.on(side).add(frame);
                return;
            }
            if (partitioning.isEmpty) {
                partitioning.addAll(held);
            }
            partitioning.add(side, deserializers.on(side).deserialize(frame.payload()));
        });
        return partitioning.isEmpty ? List.of(held) : partitioning.finish();
    }

    /** Partitions a part again, within its range of the order, and discards it. */
    List<Both<SpillableBuffer>> split(Both<SpillableBuffer> buffers, KeyOrder order) {
        return byHash(buffers.left().workingBytes() + buffers.right().workingBytes(), order)
                .of(buffers);
    }

    /** Returns the rows without those of the unwanted keys, and discards the given buffers. */
    Both<SpillableBuffer> without(Both<SpillableBuffer> buffers, LongPredicate unwantedHash) {
        return new Partitioning(this, 1, hash -> unwantedHash.test(hash) ? PartitionBuffer.DROP : 0)
                .of(buffers)
                .get(0);
    }

    /** Returns the lowest rank of any key, or {@link KeyOrder#END} if there are no rows. */
    long firstRank(Both<SpillableBuffer> buffers, KeyOrder order) {
        LongSummaryStatistics ranks = LongStream.of(KeyOrder.END).summaryStatistics();
        for (Side side : Side.values()) {
            buffers.on(side).batches().forEachRemaining(batch -> {
                long[] hashes = new long[batch.rows()];
                spec.hashKeys(side, batch, hashes);
                Arrays.stream(hashes).map(order::rank).forEach(ranks);
            });
        }
        return ranks.getMin();
    }

    private Partitioning byHash(long workingBytes, KeyOrder order) {
        long partBytes = Math.min(
                resources.workingBytes() / 2 + 1,
                CACHES_PER_PART * spec.tuning().cacheBytes());
        int parts = (int) Math.min(MAX_PARTS, workingBytes / partBytes + 1);
        return new Partitioning(this, parts, hash -> order.part(hash, parts));
    }

    private static final class Partitioning {
        private final JoinSpec spec;
        private final LongToIntFunction partOfHash;
        private final List<Both<SpillableBuffer>> parts;
        private final Both<PartitionBuffer> partitionBuffers;
        private boolean isEmpty = true;

        Partitioning(GracePartitioner partitioner, int count, LongToIntFunction partOfHash) {
            spec = partitioner.spec();
            this.partOfHash = partOfHash;
            TaskResources resources = partitioner.resources();
            parts = Stream.generate(() -> Both.of(side -> new SpillableBuffer(spec, side, resources)))
                    .limit(count)
                    .toList();
            long bufferBytes = Math.min(MAX_BUFFER_BYTES, resources.workingBytes() / 2 / PartitionBuffer.COPIES);
            partitionBuffers = Both.of(side -> new PartitionBuffer(spec, side, count, bufferBytes));
        }

        List<Both<SpillableBuffer>> of(Both<SpillableBuffer> buffers) {
            addAll(buffers);
            return finish();
        }

        void addAll(Both<SpillableBuffer> buffers) {
            for (Side side : Side.values()) {
                buffers.on(side).batches().forEachRemaining(batch -> add(side, batch));
                buffers.on(side).discard();
            }
        }

        void add(Side side, Batch batch) {
            isEmpty = false;
            long[] hashes = new long[batch.rows()];
            int[] partitions = new int[batch.rows()];
            spec.hashKeys(side, batch, hashes);
            for (int row = 0; row < batch.rows(); row++) {
                partitions[row] = partOfHash.applyAsInt(hashes[row]);
            }
            partitionBuffers.on(side).add(batch, partitions);
            if (partitionBuffers.on(side).isFull()) {
                drain(side);
            }
        }

        List<Both<SpillableBuffer>> finish() {
            for (Side side : Side.values()) {
                drain(side);
                partitionBuffers.on(side).release();
            }
            return parts;
        }

        private void drain(Side side) {
            partitionBuffers.on(side).drain((part, rows, bytes, payload) -> {
                if (part != PartitionBuffer.DROP) {
                    SpillableBuffer buffer = parts.get(part).on(side);
                    Frame.Header header = new Frame.Header(side, part, 0, buffer.rows(), new RowStats(rows, bytes, 0));
                    buffer.add(new Frame(header, payload));
                }
            });
        }
    }
}
