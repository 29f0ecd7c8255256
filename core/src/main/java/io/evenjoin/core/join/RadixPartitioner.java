package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.HexPacker;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.RecordReader;
import io.evenjoin.core.batch.RowFormat;
import io.evenjoin.core.batch.RowPartitioner;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.JoinSpec;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Partitions a bucket in memory into parts that each fit in a core's cache, as in a radix hash join. The hash
 * table's look-ups, and above all the writer's reads of every column in key order, are random accesses to a batch: in a
 * whole bucket each would miss the cache.
 *
 * <pre>
 *   frames --> hash the keys, and count --+--> part 0 --+
 *   frames --> write each row to its part +--> part 1 --+--> one part at a time, as columns --> group, pair, write
 *                                         +--> ...    --+
 * </pre>
 *
 * The parts wait in their serialised form, with their hexadecimal ids still packed, which is often less than half as
 * large as columns. Each is then deserialised into the same arrays. So a bucket need not fit in memory as columns.
 */
final class RadixPartitioner {
    /** The most parts. While they are written, the cache must hold the line at the end of each. */
    private static final int MAX_PARTS = 1024;

    /** The memory for each row's hash and part, which the first pass keeps for the second. */
    private static final int NOTED_BYTES = Integer.BYTES + Character.BYTES;

    private final JoinSpec spec;
    private final TaskResources resources;
    private final KeyOrder order;
    private final Both<SpillableBuffer> buffers;
    private final long workingBytes;
    private final int parts;

    RadixPartitioner(JoinSpec spec, TaskResources resources, KeyOrder order, Both<SpillableBuffer> buffers) {
        this.spec = spec;
        this.resources = resources;
        this.order = order;
        this.buffers = buffers;
        workingBytes = buffers.left().workingBytes() + buffers.right().workingBytes();
        parts = (int) Math.min(MAX_PARTS, workingBytes / spec.tuning().cacheBytes() + 1);
    }

    /**
     * Returns the parts, each of which is valid until another is asked for, or nothing if they would not fit in memory.
     * Once it has made several parts, it discards the buffers.
     */
    Optional<List<Both<SpillableBuffer>>> partition() {
        resources.stopIfKilled();
        boolean fitsAsColumns = workingBytes <= resources.workingBytes();
        long rows = buffers.left().rows() + buffers.right().rows();
        long room = resources.workingBytes() - NOTED_BYTES * rows;
        if (parts == 1 && fitsAsColumns) {
            return Optional.of(List.of(buffers));
        }
        long payloadBytes = buffers.left().payloadBytes() + buffers.right().payloadBytes();
        // Parts that are no larger than this take the place of the frames, even if one of them has nearly all rows.
        boolean surelyFits = fitsAsColumns && payloadBytes <= resources.workingBytes() / 2;
        Both<Parts> sides = surelyFits || payloadBytes <= room ? Both.of(Parts::new) : null;
        if (sides == null
                || (!surelyFits && sides.left().memoryBytes() + sides.right().memoryBytes() > room)) {
            resources.arrays().keepWithin(0);
            return Optional.empty();
        }
        sides.left().write();
        sides.right().write();
        return Optional.of(new AbstractList<>() {
            @Override
            public Both<SpillableBuffer> get(int part) {
                return sides.map(side -> side.load(part));
            }

            @Override
            public int size() {
                return parts;
            }
        });
    }

    /** One side's parts. Each row takes the low bits of its hash along, as a last column, for its part's hash table. */
    private final class Parts {
        private final Side side;
        private final SpillableBuffer buffer;
        private final HexPacker hex;
        private final BatchDeserializer deserializer;
        private final RecordReader reader = new RecordReader();
        private final RowPartitioner partitioner = new RowPartitioner();
        private final BatchSerializer serializer = new BatchSerializer();
        private final long[] hashes = new long[spec.tuning().batchRows()];
        private final int[] partOfRow = new int[hashes.length];
        private final int[] allHashes;
        private final char[] allParts;
        private final RowFormat format;
        private long[] rowSizes = {};

        Parts(Side side) {
            this.side = side;
            buffer = buffers.on(side);
            hex = new HexPacker(buffer.usualPatterns());
            deserializer = new BatchDeserializer(spec.dictionaries().on(side));
            allHashes = resources.arrays().hashes(side, Math.toIntExact(buffer.rows()));
            allParts = resources.arrays().partOfRow(side, (int) buffer.rows());
            partitioner.growTo(parts);
            format = count();
        }

        /** Returns a bound on the memory of all the parts, with the largest of them as columns. */
        long memoryBytes() {
            long rowBytes = (long) Long.BYTES * (format.columns() + 1)
                    + hex.maxTextBytes()
                    + spec.dictionaries().on(side).values().stream()
                            .mapToLong(Dictionary::maxLength)
                            .sum();
            return partitioner.sizeBytes(format)
                    + IntStream.range(0, parts)
                            .mapToLong(part -> TaskResources.workingBytes(
                                    partitioner.rows(part),
                                    partitioner.rows(part) * rowBytes + partitioner.textBytes(part)))
                            .max()
                            .orElseThrow();
        }

        void write() {
            partitioner.allocate(format, bytes -> resources.arrays().parts(side, bytes));
            int first = 0;
            for (SerializedRows frame : buffer.frames()) {
                int rows = open(frame).rows();
                recall(allHashes, allParts, first, rows, hashes, partOfRow);
                partitioner.write(reader, partOfRow, 0, hashes);
                first += rows;
            }
            buffer.discard();
        }

        SpillableBuffer load(int part) {
            if (partitioner.rows(part) == 0) {
                return new SpillableBuffer(spec, side, resources);
            }
            Batch packed = deserializer.deserializePacked(reader.open(partitioner.output(part)), column -> true);
            List<Column> columns = packed.columns();
            int last = columns.size() - 1;
            Batch rows = hex.unpack(new Batch(packed.rows(), columns.subList(0, last)), column -> true);
            if (rowSizes.length < rows.rows()) {
                rowSizes = new long[rows.rows() + rows.rows() / 8];
            }
            return SpillableBuffer.of(
                    spec, side, rows.measured(rowSizes), ((LongColumn) columns.get(last)).values(), resources);
        }

        /** Hashes and counts the rows, and returns a format for all of them. */
        private RowFormat count() {
            RowFormat.Builder ranges = new RowFormat.Builder();
            IntPredicate isKey = spec.keys().on(side)::hasColumn;
            IntPredicate holdsKey =
                    hex.packedColumns(isKey, spec.columnTypes().on(side).size())::get;
            int first = 0;
            for (SerializedRows frame : buffer.frames()) {
                int rows = open(frame).rows();
                ranges.add(reader.format());
                spec.hashKeys(side, hex.unpack(deserializer.deserializePacked(reader, holdsKey), isKey), hashes);
                assignParts(order, parts, hashes, rows, partOfRow);
                note(hashes, partOfRow, rows, first, allHashes, allParts);
                partitioner.count(reader, partOfRow, 0);
                first += rows;
            }
            return ranges.addLowBits(Integer.SIZE).build();
        }

        /**
         * Opens a frame's rows, packed by the patterns of {@link #hex}. Only if its mapper used other patterns, which
         * is rare, are they unpacked and packed again.
         */
        private RecordReader open(SerializedRows frame) {
            if (reader.open(frame).format().patterns().equals(hex.patterns())) {
                return reader;
            }
            Batch packed = hex.pack(deserializer.deserialize(frame));
            return reader.open(
                    serializer.write(packed, hex.newFormat().add(packed).build(), byte[]::new, 0));
        }
    }

    private static void assignParts(KeyOrder order, int parts, long[] hashes, int rows, int[] partOfRow) {
        for (int row = 0; row < rows; row++) {
            partOfRow[row] = order.part(hashes[row], parts);
        }
    }

    private static void note(long[] hashes, int[] partOfRow, int rows, int first, int[] allHashes, char[] allParts) {
        for (int row = 0; row < rows; row++) {
            allHashes[first + row] = (int) hashes[row];
            allParts[first + row] = (char) partOfRow[row];
        }
    }

    private static void recall(int[] allHashes, char[] allParts, int first, int rows, long[] hashes, int[] partOfRow) {
        for (int row = 0; row < rows; row++) {
            hashes[row] = allHashes[first + row];
            partOfRow[row] = allParts[first + row];
        }
    }
}
