package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** One side's blocks in a task, in memory as far as they fit and on disk beyond. Rows are numbered from zero. */
public final class SpillableBuffer {
    private final List<ColumnType> shapes;
    private final Tuning tuning;
    private final TaskResources workspace;
    private final List<Entry> entries = new ArrayList<>();
    private RowStats tally = RowStats.NONE;
    private Slice loadedSlice;
    private Batch loaded;

    private record Entry(Frame.Header header, Content content) {}

    private sealed interface Content {}

    private record Held(byte[] packed) implements Content {}

    private record Spilled(long position) implements Content {}

    private record Unpacked(Batch batch) implements Content {}

    /** The blocks {@code [from, to)}. */
    record Slice(int from, int to, int firstRow, int rows) {}

    SpillableBuffer(JoinSpec spec, Side side, TaskResources workspace) {
        shapes = spec.shapes().on(side);
        tuning = spec.tuning();
        this.workspace = workspace;
    }

    /** Rows that are unpacked already. */
    static SpillableBuffer of(JoinSpec spec, Side side, Batch batch, TaskResources workspace) {
        SpillableBuffer spool = new SpillableBuffer(spec, side, workspace);
        if (batch.rows() > 0) {
            spool.tally = new RowStats(batch.rows(), batch.sizeBytes(0, batch.rows()), 0);
            spool.entries.add(new Entry(new Frame.Header(side, 0, 0, 0, spool.tally), new Unpacked(batch)));
            spool.loadedSlice = new Slice(0, 1, 0, batch.rows());
            spool.loaded = batch;
        }
        return spool;
    }

    /** Takes in a fetch, and puts it in its stable order. */
    public static Both<SpillableBuffer> receive(
            JoinSpec spec, Fetch fetch, Iterator<Frame> blocks, TaskResources workspace) {
        Both<SpillableBuffer> spools = Both.of(side -> new SpillableBuffer(spec, side, workspace));
        fetch.receive(blocks, block -> spools.on(block.header().side()).add(block));
        for (Side side : Side.values()) {
            spools.on(side).entries.sort(Comparator.comparing(Entry::header, Frame.Header.STABLE_ORDER));
        }
        return spools;
    }

    /**
     * All the rows, a few blocks at a time. Each batch is valid until the next is asked for. Where one ends must not depend
     * on the memory granted, or a mapper that reads them would not repeat its blocks.
     */
    public Iterator<Batch> batches() {
        BatchBuilder builder = new BatchBuilder(shapes, (int) Math.min(rows(), 2L * tuning.batchRows()));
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
                    unpack(remaining.next(), builder);
                } while (remaining.hasNext() && builder.sizeBytes() < tuning.cacheBytes() / 2);
                return builder.build();
            }
        };
    }

    void add(Frame block) {
        workspace.stopIfKilled();
        byte[] packed = block.packed();
        Content content = workspace.tryHold(packed.length)
                ? new Held(packed)
                : new Spilled(workspace.spillFile().append(packed));
        entries.add(new Entry(block.header(), content));
        tally = tally.plus(block.header().tally());
    }

    long rows() {
        return tally.rows();
    }

    double meanRowBytes() {
        return (double) tally.bytes() / (double) tally.rows();
    }

    long workingBytes() {
        return TaskResources.workingBytes(tally.rows(), tally.bytes());
    }

    List<Frame.Header> headers() {
        return entries.stream().map(Entry::header).toList();
    }

    /** Cuts the rows into slices that need at most this much memory each, or are a single block. */
    List<Slice> slices(long maxWorkingBytes) {
        List<Slice> slices = new ArrayList<>();
        int firstRow = 0;
        for (int from = 0; from < entries.size(); ) {
            int to = from;
            int rows = 0;
            for (long used = 0; to < entries.size(); to++) {
                RowStats block = entries.get(to).header().tally();
                used += TaskResources.workingBytes(block.rows(), block.bytes());
                if (used > maxWorkingBytes && to > from) {
                    break;
                }
                rows += (int) block.rows();
            }
            slices.add(new Slice(from, to, firstRow, rows));
            firstRow = Math.addExact(firstRow, rows);
            from = to;
        }
        return slices;
    }

    /** Loading the same slice again returns the same batch. */
    Batch load(Slice slice) {
        if (!slice.equals(loadedSlice)) {
            loaded = null;
            BatchBuilder builder = new BatchBuilder(shapes, slice.rows());
            for (Entry entry : entries.subList(slice.from(), slice.to())) {
                unpack(entry, builder);
            }
            loaded = builder.build();
            loadedSlice = slice;
        }
        return loaded;
    }

    /** Gives the memory back. */
    void discard() {
        for (Entry entry : entries) {
            if (entry.content() instanceof Held held) {
                workspace.release(held.packed().length);
            }
        }
        entries.clear();
        loaded = null;
        loadedSlice = null;
    }

    private void unpack(Entry entry, BatchBuilder builder) {
        workspace.stopIfKilled();
        if (entry.content() instanceof Held held) {
            builder.unpack(held.packed(), entry.header().rows());
        } else if (entry.content() instanceof Spilled spilled) {
            builder.unpack(
                    workspace.spillFile().read(spilled.position()),
                    entry.header().rows());
        } else {
            builder.append(((Unpacked) entry.content()).batch());
        }
    }
}
