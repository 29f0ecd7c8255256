package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.PartitionBuffer;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.TieOrder;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The rows of the keys that a bucket defers, without the rest of the bucket. The bucket's task collects them and keeps a
 * copy, which is all that the next round's mapper reads. If the copy is lost, the mapper picks the same rows out of the
 * bucket's shuffle blocks.
 *
 * <pre>
 *   bucket --> parts --> deferred keys --> copy --+--> sorted by content --> mapper
 *      +---------------> deferred keys -----------+
 * </pre>
 *
 * The two ways give the rows in different orders, and a rerun must write the same frames. So they are sorted by content.
 */
public final class DeferredRows {
    /** The memory that the rows take while their arrays grow and while they are sorted, as a multiple of their size. */
    public static final int COPIES = 4;

    /** More rows than this part of a task's memory are so much of their bucket that reading all of it costs little more. */
    private static final int PART_OF_MEMORY = 16;

    /** Sorting more would take longer than fetching the bucket again. */
    private static final long MAX_BYTES = 64 << 20;

    private final JoinSpec spec;
    private final LongPredicate hasMemory;

    /** Null once the rows have outgrown their memory. They use no dictionaries, so that a value has only one form. */
    private Both<BatchBuilder> rows;

    private long sizeBytes;
    private Both<Volume> skipped = Both.of(side -> Volume.NONE);

    /** The keys that a bucket has deferred, with the exact number and size of their rows. */
    public record Keys(List<KeyCount> keys, Both<Long> rows, long bytes) implements Serializable {}

    /** @param hasMemory tries to raise the memory for the rows to this many bytes */
    public DeferredRows(JoinSpec spec, LongPredicate hasMemory) {
        this.spec = spec;
        this.hasMemory = hasMemory;
        rows = spec.columnTypes().map(types -> new BatchBuilder(types, 0));
    }

    /** Reads a copy. Empty if it lacks rows, as that of an attempt which deferred other keys does. */
    public static Optional<DeferredRows> fromCopy(JoinSpec spec, Keys keys, Iterator<Frame> copy) {
        DeferredRows found = new DeferredRows(spec, any -> true);
        copy.forEachRemaining(found.adder(keys));
        return Optional.of(found).filter(all -> all.has(keys.rows()));
    }

    /** Picks the rows out of the frames of their whole bucket. */
    public static DeferredRows fromBucket(JoinSpec spec, Keys keys, Fetch bucket, Iterator<Frame> frames) {
        DeferredRows found = new DeferredRows(spec, any -> true);
        bucket.receive(frames, found.adder(keys));
        if (!found.has(keys.rows())) {
            throw new IllegalStateException("A bucket does not have the rows that it deferred: " + keys.rows());
        }
        found.skipped = Both.of(side ->
                bucket.expected().on(side).volume().without((double) keys.rows().on(side)));
        return found;
    }

    /** Returns the outcome with the rows' size, if they are all that the bucket has deferred. Otherwise it is unchanged. */
    public TileOutcome reportIn(TileOutcome outcome) {
        return !outcome.remainder().exists()
                        && outcome.defersRows()
                        && has(outcome.rows().map(TileOutcome.Rows::deferred))
                ? outcome.withDeferredBytes(sizeBytes)
                : outcome;
    }

    /** Serialises the rows for {@link #fromCopy}. */
    public List<Frame> copy() {
        List<Frame> frames = new ArrayList<>();
        for (Side side : Side.values()) {
            PartitionBuffer buffer =
                    new PartitionBuffer(spec, side, 1, spec.tuning().cacheBytes());
            batches(side, IntStream.range(0, rows.on(side).rows()).toArray()).forEachRemaining(batch -> {
                buffer.add(batch, new int[batch.rows()]);
                buffer.drain((partition, count, bytes, payload) -> frames.add(
                        Frame.of(side, partition, 0, 0, count, bytes, payload).alone()));
            });
        }
        return frames;
    }

    /** The rows of the bucket that were read besides. */
    public Volume skipped(Side side) {
        return skipped.on(side);
    }

    /** Returns a side's rows, sorted by all their values. Those of a band come first, which keeps its tiles few. */
    public Iterator<Batch> batches(Side side) {
        List<ColumnType> types = spec.columnTypes().on(side);
        TieOrder order = new TieOrder(IntStream.concat(
                        spec.band().bounds().stream()
                                .mapToInt(bound -> bound.columns().on(side)),
                        IntStream.range(0, types.size()))
                .mapToObj(column -> new TieOrder.Part(column, valuesOf(types.get(column)), false, true))
                .toList());
        Batch all = rows.on(side).build();
        return batches(
                side,
                IntStream.range(0, all.rows())
                        .boxed()
                        .sorted((a, b) -> order.compare(all, a, all, b))
                        .mapToInt(row -> row)
                        .toArray());
    }

    void add(Both<SpillableBuffer> part, List<KeyCount> keys) {
        KeyIndex index = indexOf(keys);
        for (Side side : Side.values()) {
            for (Iterator<Batch> batches = part.on(side).batches(); rows != null && batches.hasNext(); ) {
                add(side, batches.next(), index);
            }
        }
    }

    private Consumer<Frame> adder(Keys keys) {
        KeyIndex index = indexOf(keys.keys());
        Both<BatchDeserializer> deserializers = spec.dictionaries().map(BatchDeserializer::new);
        return frame -> add(
                frame.header().side(), deserializers.on(frame.header().side()).deserialize(frame.payload()), index);
    }

    private void add(Side side, Batch batch, KeyIndex keys) {
        long[] hashes = new long[batch.rows()];
        spec.hashKeys(side, batch, hashes);
        int[] found = IntStream.range(0, batch.rows())
                .filter(row -> keys.indexOf(hashes[row]) != KeyIndex.ABSENT)
                .toArray();
        if (rows == null || found.length == 0) {
            return;
        }
        long bytes = sizeBytes + batch.sizeBytes(found, 0, found.length);
        if (bytes > Math.min(MAX_BYTES, spec.tuning().taskMemoryBytes() / PART_OF_MEMORY)
                || !hasMemory.test(COPIES * bytes)) {
            rows = null;
        } else {
            rows.on(side).gather(batch, found, 0, found.length);
            sizeBytes = bytes;
        }
    }

    private boolean has(Both<Long> expected) {
        return rows != null && rows.map(side -> (long) side.rows()).equals(expected);
    }

    private Iterator<Batch> batches(Side side, int[] positions) {
        Batch all = rows.on(side).build();
        int batchRows = spec.tuning().batchRows();
        BatchBuilder builder = spec.newBatch(side, Math.min(batchRows, positions.length));
        // Every column gets an array of nulls. Otherwise that would depend on the batches that the rows came in.
        builder.appendNulls(1);
        return IntStream.iterate(0, from -> from < positions.length, from -> from + batchRows)
                .mapToObj(from -> {
                    builder.clear();
                    builder.gather(all, positions, from, Math.min(positions.length, from + batchRows));
                    return builder.build();
                })
                .iterator();
    }

    private static KeyIndex indexOf(List<KeyCount> keys) {
        return new KeyIndex(keys.stream().mapToLong(KeyCount::hash).toArray());
    }

    private static TieOrder.Values valuesOf(ColumnType type) {
        return switch (type) {
            case LONG -> TieOrder.Values.INTEGER;
            case BYTES -> TieOrder.Values.BYTES;
        };
    }
}
