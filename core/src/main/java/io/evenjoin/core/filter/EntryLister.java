package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Lists the entries of one scan task, as chunks of {@link KeyFilter fingerprints} for each part. Every part gets at
 * least one chunk, which may be empty.
 */
public final class EntryLister implements Iterator<EntryLister.Chunk> {
    private static final int BUFFERED_BATCHES = 256;

    private final Iterator<KeyedRows> input;
    private final RecentEntries recent;
    private final Reach reach;
    private final int[][] buffers;
    private final int[] sizes;
    private final int chunkSize;
    private final Queue<Chunk> ready = new ArrayDeque<>();
    private boolean ended;

    public record Chunk(int part, int[] fingerprints) implements Serializable {}

    /** @param checksum see {@link PartnerBits} */
    public record Summary(Reach reach, long checksum) implements Serializable {}

    public EntryLister(JoinSpec spec, Side side, int parts, Iterator<KeyedRows> input) {
        this.input = input;
        recent = new RecentEntries(spec.tuning());
        reach = new Reach(spec.band(), side);
        chunkSize = bufferedEntries(spec.tuning()) / parts + 1;
        buffers = new int[parts][1];
        sizes = new int[parts];
    }

    /** The buffers, and the chunks that are made of them at the end. */
    public static long memoryBytes(Tuning tuning) {
        return 2L * Integer.BYTES * bufferedEntries(tuning);
    }

    /** Call it once the chunks are exhausted. */
    public Summary summary() {
        return new Summary(reach, recent.checksum());
    }

    @Override
    public boolean hasNext() {
        while (ready.isEmpty() && !ended) {
            ended = !input.hasNext();
            if (ended) {
                IntStream.range(0, sizes.length).forEach(this::flush);
            } else {
                add(input.next());
            }
        }
        return !ready.isEmpty();
    }

    @Override
    public Chunk next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return ready.remove();
    }

    private static int bufferedEntries(Tuning tuning) {
        return (int) Math.min((long) BUFFERED_BATCHES * tuning.batchRows(), tuning.taskMemoryBytes() / 32);
    }

    private void add(KeyedRows rows) {
        reach.add(rows);
        for (int row = 0; row < rows.count; row++) {
            if (rows.hasEntries(row)) {
                add(rows.firstEntries[row]);
                if (rows.lastEntries[row] != rows.firstEntries[row]) {
                    add(rows.lastEntries[row]);
                }
            }
        }
    }

    private void add(long entry) {
        if (recent.add(entry)) {
            int part = KeyFilter.partOf(entry, sizes.length);
            if (sizes[part] == buffers[part].length) {
                makeRoom(part);
            }
            buffers[part][sizes[part]++] = (int) entry;
        }
    }

    private void makeRoom(int part) {
        if (sizes[part] < chunkSize) {
            buffers[part] = Arrays.copyOf(buffers[part], Math.min(chunkSize, 4 * sizes[part]));
        } else {
            flush(part);
        }
    }

    private void flush(int part) {
        ready.add(new Chunk(part, Arrays.copyOf(buffers[part], sizes[part])));
        sizes[part] = 0;
    }
}
