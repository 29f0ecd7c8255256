package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Partitions a bucket that fits in memory into parts that each fit in a core's cache, as in a radix hash join. The hash
 * table's look-ups, and above all the writer's reads of every column in key order, are random accesses to a batch: in a
 * whole bucket each would miss the cache.
 *
 * <pre>
 *   frames --> a few thousand rows --+--> part 0 --> group, pair, write
 *                                    +--> part 1 --> group, pair, write
 *                                    +--> ...
 * </pre>
 */
record RadixPartitioner(JoinSpec spec, TaskResources resources, KeyOrder order) {
    private static final int MAX_PARTS = 256;

    /** Returns the parts. The given buffers are discarded, unless they are small enough to be the only part. */
    List<Both<SpillableBuffer>> partition(Both<SpillableBuffer> buffers) {
        long bytes = buffers.left().workingBytes() + buffers.right().workingBytes();
        int parts = (int) Math.min(MAX_PARTS, bytes / spec.tuning().cacheBytes() + 1);
        if (parts == 1) {
            return List.of(buffers);
        }
        Both<BatchBuilder[]> builders = Both.of(side -> deserialize(side, buffers.on(side), parts));
        return IntStream.range(0, parts)
                .mapToObj(part ->
                        Both.of(side -> SpillableBuffer.of(spec, side, builders.on(side)[part].build(), resources)))
                .toList();
    }

    private BatchBuilder[] deserialize(Side side, SpillableBuffer buffer, int parts) {
        BatchBuilder[] builders = new BatchBuilder[parts];
        int expectedRows = (int) (buffer.rows() / parts);
        int roomyRows = expectedRows + expectedRows / 8;
        Arrays.setAll(builders, part -> new BatchBuilder(spec.columnTypes().on(side), roomyRows));
        long[] hashes = new long[0];
        int[] positions = new int[0];
        for (Iterator<Batch> batches = buffer.batches(); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (hashes.length < batch.rows()) {
                hashes = new long[2 * batch.rows()];
                positions = new int[hashes.length];
            }
            spec.hashKeys(side, batch, hashes);
            int[] ends = sortByPart(hashes, batch.rows(), parts, positions);
            for (int part = 0; part < parts; part++) {
                builders[part].gather(batch, positions, part == 0 ? 0 : ends[part - 1], ends[part]);
            }
        }
        buffer.discard();
        return builders;
    }

    /** A counting sort of the rows' positions. Overwrites the hashes, and returns where each part ends. */
    private int[] sortByPart(long[] hashes, int rows, int parts, int[] positions) {
        int[] next = new int[parts + 1];
        for (int row = 0; row < rows; row++) {
            hashes[row] = order.part(hashes[row], parts);
            next[(int) hashes[row] + 1]++;
        }
        for (int part = 1; part < parts; part++) {
            next[part] += next[part - 1];
        }
        for (int row = 0; row < rows; row++) {
            positions[next[(int) hashes[row]]++] = row;
        }
        return next;
    }
}
