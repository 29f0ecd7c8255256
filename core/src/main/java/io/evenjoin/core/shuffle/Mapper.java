package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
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
 * Turns one task's batches of one side into blocks. Where a block ends depends on the rows and the plan, never on the
 * memory that happens to be free, so a rerun over the same rows makes the same blocks with the same fingerprints.
 */
public final class Mapper implements Iterator<Frame> {
    private static final long BYTES_PER_SLOT = 12 << 10;
    private static final long MIN_BUFFER_BYTES = 4 << 20;

    private final Input input;
    private final int mapper;
    private final Router router;
    private final PartitionBuffer buffer;
    private final Queue<Frame> ready = new ArrayDeque<>();
    private final RowStats[] sent;
    private long rowsRead;
    private long bytesRead;
    private long rowsDropped;

    /**
     * @param batches a rerun must yield the same rows in the same order
     * @param exact whether it must also yield the same bytes; otherwise only the rows are counted, and not checksummed
     */
    public record Input(Side side, Iterator<Batch> batches, KeyLabels labels, boolean exact) {
        public Input(Side side, Iterator<Batch> batches, KeyLabels labels) {
            this(side, batches, labels, true);
        }
    }

    public Mapper(JoinSpec spec, Routes routes, int mapper, Input input) {
        this.input = input;
        this.mapper = mapper;
        router = new Router(spec, routes, input.side(), input.labels());
        buffer = new PartitionBuffer(
                spec.shapes().on(input.side()),
                routes.slots(),
                memoryBytes(spec, routes) / PartitionBuffer.COPIES,
                spec.tuning().batchRows());
        sent = new RowStats[routes.slots()];
        Arrays.fill(sent, RowStats.NONE);
    }

    /** Enough for blocks of a few hundred rows; more would only leave the cache. */
    public static long memoryBytes(JoinSpec spec, Routes routes) {
        long wanted = PartitionBuffer.COPIES * Math.max(MIN_BUFFER_BYTES, routes.buckets() * BYTES_PER_SLOT);
        return Math.min(wanted, spec.tuning().taskMemoryBytes() / 3);
    }

    /** Reports on a task's mappers, at most one for each side, once they are exhausted. */
    public static MapReport report(int mapper, List<Mapper> mappers) {
        Map<Long, HotKeyValue> sightings = new HashMap<>();
        mappers.forEach(
                each -> each.router.sightings().forEach((hash, seen) -> sightings.merge(hash, seen, HotKeyValue::and)));
        Both<Sent> sent = Both.of(side -> mappers.stream()
                .filter(each -> each.input.side() == side)
                .map(Mapper::sent)
                .findAny()
                .orElse(Sent.NOTHING));
        Map<Long, Long> dominantKeys = new HashMap<>();
        mappers.forEach(each ->
                each.router.dominantKeys().forEach((hash, bytes) -> dominantKeys.merge(hash, bytes, Long::sum)));
        return new MapReport(
                mapper, mappers.stream().mapToLong(each -> each.bytesRead).sum(), sent, sightings, dominantKeys);
    }

    @Override
    public boolean hasNext() {
        while (ready.isEmpty() && input.batches().hasNext()) {
            do {
                add(input.batches().next());
            } while (!buffer.isFull() && input.batches().hasNext());
            buffer.drain(this::send);
        }
        return !ready.isEmpty();
    }

    @Override
    public Frame next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return ready.remove();
    }

    private void add(Batch batch) {
        int[] slots = router.route(batch);
        for (int row = 0; row < batch.rows(); row++) {
            if (slots[row] == PartitionBuffer.DROP) {
                rowsDropped++;
            }
        }
        buffer.add(batch, slots);
        rowsRead += batch.rows();
        bytesRead += batch.sizeBytes(0, batch.rows());
    }

    /** The fingerprint covers every byte and its position, so that a rerun with any other value is noticed. */
    private void send(int slot, int rows, long bytes, byte[] packed) {
        long firstRow = sent[slot].rows();
        long fingerprint = input.exact() ? Key.mix(firstRow << Integer.SIZE ^ Frame.checksum(packed)) : 0;
        RowStats tally = new RowStats(rows, bytes, fingerprint);
        sent[slot] = sent[slot].plus(tally);
        ready.add(new Frame(new Frame.Header(input.side(), slot, mapper, firstRow, tally), packed));
    }

    private Sent sent() {
        int[] slots = IntStream.range(0, sent.length)
                .filter(slot -> sent[slot].rows() > 0)
                .toArray();
        long[] tallies = new long[slots.length * Sent.TALLY_WORDS];
        int at = 0;
        for (int slot : slots) {
            tallies[at++] = sent[slot].rows();
            tallies[at++] = sent[slot].bytes();
            tallies[at++] = sent[slot].fingerprint();
        }
        return new Sent(rowsRead, rowsDropped, slots, tallies, router.spreads());
    }
}
