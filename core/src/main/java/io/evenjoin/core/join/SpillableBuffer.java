package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.HexPattern;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The frames of one side in a task, in memory as far as they fit and on disk beyond that. Rows are numbered from zero.
 */
public final class SpillableBuffer {
    /**
     * A slice of over an eighth of the working memory is read twice, first to measure its columns. Arrays that grew as
     * they were filled would take over twice the slice's size while they are copied.
     */
    private static final int MEASURED_PART = 8;

    private final JoinSpec spec;
    private final Side side;
    private final TaskResources resources;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<List<HexPattern>, Long> rowsByPatterns = new HashMap<>();
    private RowStats stats = RowStats.NONE;
    private long payloadBytes;
    private Slice loadedSlice;
    private Batch loaded;
    private long[] loadedHashes;

    private record Entry(Frame.Header header, Content content) {}

    private sealed interface Content {}

    private record Held(SerializedRows payload) implements Content {}

    private record Spilled(long position) implements Content {}

    private record Deserialized(Batch batch) implements Content {}

    /** The frames {@code [from, to)}, which are loaded into memory together. */
    record Slice(int from, int to, int firstRow, int rows) {}

    SpillableBuffer(JoinSpec spec, Side side, TaskResources resources) {
        this.spec = spec;
        this.side = side;
        this.resources = resources;
    }

    /** Returns a buffer of rows that are already deserialised. */
    static SpillableBuffer of(JoinSpec spec, Side side, Batch batch, TaskResources resources) {
        SpillableBuffer buffer = new SpillableBuffer(spec, side, resources);
        if (batch.rows() > 0) {
            buffer.stats = new RowStats(batch.rows(), batch.sizeBytes(0, batch.rows()), 0);
            buffer.entries.add(new Entry(new Frame.Header(side, 0, 0, 0, buffer.stats), new Deserialized(batch)));
            buffer.loadedSlice = new Slice(0, 1, 0, batch.rows());
            buffer.loaded = batch;
        }
        return buffer;
    }

    /** Returns a buffer of rows that are already deserialised, and whose keys have been hashed. */
    static SpillableBuffer of(JoinSpec spec, Side side, Batch batch, long[] hashes, TaskResources resources) {
        SpillableBuffer buffer = of(spec, side, batch, resources);
        buffer.loadedHashes = hashes;
        return buffer;
    }

    /** Receives a fetch, and sorts its frames into their {@link Frame.Header#STABLE_ORDER stable order}. */
    public static Both<SpillableBuffer> receive(
            JoinSpec spec, Fetch fetch, Iterator<Frame> frames, TaskResources resources) {
        Both<SpillableBuffer> buffers = Both.of(side -> new SpillableBuffer(spec, side, resources));
        fetch.receive(frames, frame -> buffers.on(frame.header().side()).add(frame));
        for (Side side : Side.values()) {
            buffers.on(side).entries.sort(Comparator.comparing(Entry::header, Frame.Header.STABLE_ORDER));
        }
        return buffers;
    }

    /**
     * Returns all the rows, a few frames at a time. Each batch is valid until the next is asked for. Where one ends
     * must not depend on the memory granted, or a rerun of a mapper that reads them would make other frames.
     */
    public Iterator<Batch> batches() {
        BatchBuilder builder =
                spec.newBatch(side, (int) Math.min(rows(), 2L * spec.tuning().batchRows()));
        BatchDeserializer deserializer =
                new BatchDeserializer(spec.dictionaries().on(side));
        Iterator<Entry> remaining = entries.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return remaining.hasNext();
            }

            @Override
            public Batch next() {
                builder.clear();
                do {
                    builder.append(deserialize(remaining.next(), deserializer));
                } while (remaining.hasNext()
                        && builder.sizeBytes() < spec.tuning().cacheBytes() / 2);
                return builder.build();
            }
        };
    }

    void add(Frame frame) {
        resources.stopIfKilled();
        SerializedRows payload = frame.payload().alone();
        rowsByPatterns.merge(payload.patterns(), frame.header().stats().rows(), Long::sum);
        Content content = resources.tryHold(payload.length())
                ? new Held(payload)
                : new Spilled(resources.spillFile().append(payload.bytes()));
        entries.add(new Entry(frame.header(), content));
        payloadBytes += payload.length();
        stats = stats.plus(frame.header().stats());
    }

    /** Returns the frames that were added, and reads back those that were spilled as it comes to them. */
    Iterable<SerializedRows> frames() {
        return () -> entries.stream().map(this::payload).iterator();
    }

    /**
     * Returns the patterns by which most of the rows are packed, or else none. The answer must not
     * depend on the frames' order of arrival, since it can decide how a bucket is partitioned.
     */
    List<HexPattern> usualPatterns() {
        return rowsByPatterns.entrySet().stream()
                .filter(packed -> 2 * packed.getValue() > rows())
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(List.of());
    }

    long rows() {
        return stats.rows();
    }

    /** The size of the frames that were added. */
    long payloadBytes() {
        return payloadBytes;
    }

    double meanRowBytes() {
        return (double) stats.bytes() / (double) stats.rows();
    }

    long workingBytes() {
        return TaskResources.workingBytes(stats.rows(), stats.bytes());
    }

    List<Frame.Header> headers() {
        return entries.stream().map(Entry::header).toList();
    }

    /** Divides the rows into slices that need at most this much memory each, or are a single frame. */
    List<Slice> slices(long maxWorkingBytes) {
        List<Slice> slices = new ArrayList<>();
        int firstRow = 0;
        for (int from = 0; from < entries.size(); ) {
            int to = from;
            int rows = 0;
            for (long used = 0; to < entries.size(); to++) {
                RowStats frame = entries.get(to).header().stats();
                used += TaskResources.workingBytes(frame.rows(), frame.bytes());
                if (used > maxWorkingBytes && to > from) {
                    break;
                }
                rows += (int) frame.rows();
            }
            slices.add(new Slice(from, to, firstRow, rows));
            firstRow = Math.addExact(firstRow, rows);
            from = to;
        }
        return slices;
    }

    /** Loads a slice into memory. Loading the same slice again returns the same batch. */
    Batch load(Slice slice) {
        if (!slice.equals(loadedSlice)) {
            loaded = null;
            loadedHashes = null;
            BatchBuilder builder = spec.newBatch(side, slice.rows());
            BatchDeserializer deserializer =
                    new BatchDeserializer(spec.dictionaries().on(side));
            List<Entry> frames = entries.subList(slice.from(), slice.to());
            if (frames.stream()
                            .mapToLong(frame -> frame.header().stats().bytes())
                            .sum()
                    > resources.workingBytes() / MEASURED_PART) {
                builder.reserveFor(frames.stream()
                        .map(frame -> deserialize(frame, deserializer))
                        .iterator());
            }
            for (Entry entry : frames) {
                builder.append(deserialize(entry, deserializer));
            }
            loaded = builder.build();
            loadedSlice = slice;
        }
        return loaded;
    }

    /**
     * Returns hashes of a slice's keys, for a hash table. They are those given to {@link #of} or else full hashes, and
     * both sides of a join must have the same kind.
     */
    long[] hashes(Slice slice) {
        Batch batch = load(slice);
        if (loadedHashes == null) {
            loadedHashes = spec.hash().hash(spec.keys().on(side), batch);
        }
        return loadedHashes;
    }

    /** Drops the rows and releases their memory. */
    void discard() {
        for (Entry entry : entries) {
            if (entry.content() instanceof Held held) {
                resources.release(held.payload().length());
            }
        }
        entries.clear();
        loaded = null;
        loadedHashes = null;
        loadedSlice = null;
    }

    private Batch deserialize(Entry entry, BatchDeserializer deserializer) {
        return entry.content() instanceof Deserialized rows ? rows.batch() : deserializer.deserialize(payload(entry));
    }

    private SerializedRows payload(Entry entry) {
        resources.stopIfKilled();
        return entry.content() instanceof Held held
                ? held.payload()
                : SerializedRows.of(resources.spillFile().read(((Spilled) entry.content()).position()));
    }
}
