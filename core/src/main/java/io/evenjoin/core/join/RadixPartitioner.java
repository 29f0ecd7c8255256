package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.JoinSpec;
import java.util.AbstractList;
import java.util.List;

/**
 * Partitions a bucket that fits in memory into parts that each fit in a core's cache, as in a radix hash join. The hash
 * table's look-ups, and above all the writer's reads of every column in key order, are random accesses to a batch: in a
 * whole bucket each would miss the cache.
 *
 * <pre>
 *   frames --> hash the keys, and count --+--> part 0 --+
 *   frames --> write each row to its part +--> part 1 --+--> one part at a time, as columns --> group, pair, write
 *                                         +--> ...    --+
 * </pre>
 *
 * The parts wait in their serialised form, which is about half as large. Each is then deserialised into the same arrays.
 */
record RadixPartitioner(JoinSpec spec, TaskResources resources, KeyOrder order) {
    /** A part's number fits in a byte. */
    private static final int MAX_PARTS = 256;

    /**
     * Returns the parts, each of which is valid until another is asked for. The given buffers are discarded, unless they
     * are small enough to be the only part.
     */
    List<Both<SpillableBuffer>> partition(Both<SpillableBuffer> buffers) {
        long bytes = buffers.left().workingBytes() + buffers.right().workingBytes();
        int parts = (int) Math.min(MAX_PARTS, bytes / spec.tuning().cacheBytes() + 1);
        if (parts == 1) {
            return List.of(buffers);
        }
        Both<BatchDeserializer> deserializers = spec.dictionaries().map(BatchDeserializer::new);
        Both<BatchSerializer> partitioned =
                Both.of(side -> partition(side, buffers.on(side), parts, deserializers.on(side)));
        return new AbstractList<>() {
            @Override
            public Both<SpillableBuffer> get(int part) {
                return Both.of(side -> buffer(
                        side,
                        deserializers.on(side).deserialize(partitioned.on(side).output(part))));
            }

            @Override
            public int size() {
                return parts;
            }
        };
    }

    /** Each row takes its hash along, as a last column, so that the hash table need not compute it again. */
    private BatchSerializer partition(Side side, SpillableBuffer buffer, int parts, BatchDeserializer deserializer) {
        BatchSerializer serializer =
                new BatchSerializer(buffer.format().addWideColumn().build(), parts);
        long[] allHashes = resources.arrays().hashes(Math.toIntExact(buffer.rows()));
        byte[] allParts = new byte[(int) buffer.rows()];
        long[] hashes = new long[spec.tuning().batchRows()];
        int[] partOfRow = new int[hashes.length];
        int first = 0;
        for (SerializedRows frame : buffer.frames()) {
            Batch keys = deserializer.deserialize(frame, spec.keys().on(side)::hasColumn);
            spec.hashKeys(side, keys, hashes);
            System.arraycopy(hashes, 0, allHashes, first, keys.rows());
            assignParts(hashes, keys.rows(), parts, partOfRow, allParts, first);
            serializer.count(keys, partOfRow);
            first += keys.rows();
        }
        serializer.allocate(bytes -> resources.arrays().parts(side, bytes));
        first = 0;
        for (SerializedRows frame : buffer.frames()) {
            Batch rows = deserializer.deserialize(frame);
            System.arraycopy(allHashes, first, hashes, 0, rows.rows());
            recallParts(allParts, first, rows.rows(), partOfRow);
            serializer.write(rows.plus(List.of(new LongColumn(hashes, null))), partOfRow);
            first += rows.rows();
        }
        buffer.discard();
        return serializer;
    }

    private void assignParts(long[] hashes, int rows, int parts, int[] partOfRow, byte[] allParts, int first) {
        for (int row = 0; row < rows; row++) {
            partOfRow[row] = order.part(hashes[row], parts);
            allParts[first + row] = (byte) partOfRow[row];
        }
    }

    private static void recallParts(byte[] allParts, int first, int rows, int[] partOfRow) {
        for (int row = 0; row < rows; row++) {
            partOfRow[row] = Byte.toUnsignedInt(allParts[first + row]);
        }
    }

    private SpillableBuffer buffer(Side side, Batch withHashes) {
        int last = withHashes.columns().size() - 1;
        Batch rows = new Batch(withHashes.rows(), withHashes.columns().subList(0, last));
        return SpillableBuffer.of(spec, side, rows, ((LongColumn) withHashes.column(last)).values(), resources);
    }
}
