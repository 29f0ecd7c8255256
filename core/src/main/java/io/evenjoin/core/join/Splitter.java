package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.shuffle.Block;
import io.evenjoin.core.shuffle.SlotBuffer;
import io.evenjoin.core.shuffle.Tally;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/** Divides a bucket's rows by their routing hash, inside one task. The spools that it is given are discarded. */
record Splitter(JoinSpec spec, Workspace workspace) {
    private static final int MAX_PARTS = 128;
    private static final long MAX_BUFFER_BYTES = 4 << 20;

    /** Parts that should each fit in memory with room to spare. Each depth divides differently. */
    List<Both<Spool>> split(Both<Spool> spools, int depth) {
        long bytes = spools.left().workingBytes() + spools.right().workingBytes();
        int parts = (int) Math.min(MAX_PARTS, 2 * bytes / workspace.workingBytes() + 1);
        return divide(spools, parts, hash -> Key.reduce(Key.mix(hash + depth), parts));
    }

    Both<Spool> without(Both<Spool> spools, List<Long> hashes) {
        KeyIndex unwanted =
                new KeyIndex(hashes.stream().mapToLong(Long::longValue).toArray());
        return divide(spools, 1, hash -> unwanted.indexOf(hash) == KeyIndex.ABSENT ? 0 : SlotBuffer.DROP)
                .get(0);
    }

    private List<Both<Spool>> divide(Both<Spool> spools, int count, LongToIntFunction partOfHash) {
        List<Both<Spool>> parts = Stream.generate(() -> Both.of(side -> new Spool(spec, side, workspace)))
                .limit(count)
                .toList();
        for (Side side : Side.values()) {
            divide(side, spools.on(side).batches(), parts, partOfHash);
            spools.on(side).discard();
        }
        return parts;
    }

    private void divide(Side side, Iterator<Batch> batches, List<Both<Spool>> parts, LongToIntFunction partOfHash) {
        long bufferBytes = Math.min(MAX_BUFFER_BYTES, workspace.workingBytes() / SlotBuffer.COPIES);

        SlotBuffer buffer = new SlotBuffer(
                spec.shapes().on(side), parts.size(), bufferBytes, spec.tuning().batchRows());

        while (batches.hasNext()) {
            Batch batch = batches.next();
            long[] hashes = new long[batch.rows()];
            int[] slots = new int[batch.rows()];
            spec.keys().on(side).hash(batch, Key.ROUTING_SEED, hashes);
            for (int row = 0; row < batch.rows(); row++) {
                slots[row] = partOfHash.applyAsInt(hashes[row]);
            }
            buffer.add(batch, slots);
            if (buffer.isFull() || !batches.hasNext()) {
                buffer.drain((part, rows, bytes, packed) -> {
                    Spool spool = parts.get(part).on(side);
                    spool.add(new Block(
                            new Block.Header(side, part, 0, spool.rows(), new Tally(rows, bytes, 0)), packed));
                });
            }
        }
    }
}
