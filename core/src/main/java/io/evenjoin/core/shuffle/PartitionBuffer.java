package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.ColumnType;
import java.util.Arrays;
import java.util.List;

/**
 * Collects rows bound for many slots, then sorts them by slot and packs them. The sort moves one column at a time, read
 * in order and written at one point for each slot, which stays in the cache where appending whole rows would not.
 */
public final class PartitionBuffer {
    /** The slot of a row that goes nowhere. */
    public static final int DROP = -1;

    /** The rows, their sorted copy and their packed blocks. */
    public static final int COPIES = 3;

    private final BatchBuilder rows;
    private final BatchBuilder sorted;
    private final BatchSerializer packer = new BatchSerializer();
    private final int slotCount;
    private final long capacityBytes;
    private final int blockRows;
    private int[] slots = new int[0];

    /** Takes {@code packed} rows for a slot. */
    @FunctionalInterface
    public interface Output {
        void accept(int slot, int rows, long bytes, byte[] packed);
    }

    public PartitionBuffer(List<ColumnType> shapes, int slotCount, long capacityBytes, int blockRows) {
        rows = new BatchBuilder(shapes, 0);
        sorted = new BatchBuilder(shapes, 0);
        this.slotCount = slotCount;
        this.capacityBytes = capacityBytes;
        this.blockRows = blockRows;
    }

    public void add(Batch batch, int[] slotOfRow) {
        int start = rows.rows();
        if (slots.length < start + batch.rows()) {
            slots = Arrays.copyOf(slots, 2 * (start + batch.rows()));
        }
        System.arraycopy(slotOfRow, 0, slots, start, batch.rows());
        rows.append(batch);
    }

    public boolean isFull() {
        return rows.sizeBytes() >= capacityBytes;
    }

    /** Empties the buffer. Each slot's rows keep their order. */
    public void drain(Output output) {
        if (rows.rows() == 0) {
            return;
        }
        int[] ends = turnSlotsIntoPositions();
        sorted.scatter(rows.build(), slots);
        rows.clear();
        Batch batch = sorted.build();
        for (int slot = 0; slot < slotCount; slot++) {
            for (int from = ends[slot]; from < ends[slot + 1]; ) {
                int to = endOfBlock(batch, from, ends[slot + 1]);
                output.accept(slot, to - from, batch.sizeBytes(from, to), packer.pack(batch, from, to));
                from = to;
            }
        }
    }

    /** A counting sort, with the dropped rows first. Slot {@code s} ends at {@code result[s + 1]}. */
    private int[] turnSlotsIntoPositions() {
        int count = rows.rows();
        int[] next = new int[slotCount + 2];
        for (int row = 0; row < count; row++) {
            next[slots[row] + 2]++;
        }
        for (int i = 1; i < next.length; i++) {
            next[i] += next[i - 1];
        }
        for (int row = 0; row < count; row++) {
            slots[row] = next[slots[row] + 1]++;
        }
        return next;
    }

    /** A receiver loads whole blocks, so fat rows go few to a block. */
    private int endOfBlock(Batch batch, int from, int limit) {
        int count = Math.min(limit - from, blockRows);
        while (count > 1 && batch.sizeBytes(from, from + count) > capacityBytes / 4) {
            count /= 2;
        }
        return from + count;
    }
}
