package io.evenjoin.storage.parquet;

import static io.evenjoin.storage.parquet.ByteSink.LONG;

import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;

/** Each distinct value once, in the order of arrival. Open addressing, at most half full. */
final class HashDictionary implements Dictionary {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int INITIAL_ENTRIES = 16;

    /** An entry this new was most likely just seen in another row of the same key. */
    private static final int RECENT_ENTRIES = 16;

    private final Values entries;
    private final boolean numbers;
    private long[] hashes = new long[INITIAL_ENTRIES];

    /** An id plus one, or zero when free. */
    private int[] slots = new int[2 * INITIAL_ENTRIES];

    private long distantHits;

    HashDictionary(PrimitiveType type) {
        entries = new Values(type);
        numbers = entries.areNumbers();
    }

    @Override
    public Values entries() {
        return entries;
    }

    @Override
    public long heldBytes() {
        return entries.heldBytes() + (long) Long.BYTES * hashes.length + (long) Integer.BYTES * slots.length;
    }

    /** The share of the column's distinct values that has been seen, judged by how often old ones came back. */
    double coverage() {
        return (double) distantHits / (distantHits + entries.count());
    }

    @Override
    public void lookUp(Values values, int[] ids) {
        for (int i = 0; i < values.count(); i++) {
            ids[i] = idOf(values, i);
        }
    }

    private int idOf(Values values, int index) {
        long hash = numbers ? mix(values.number(index)) : hash(values, index);
        int slot = slotOf(hash);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int id = slots[slot] - 1;
            if (hashes[id] == hash && (numbers || holds(id, values, index))) {
                distantHits += id < entries.count() - RECENT_ENTRIES ? 1 : 0;
                return id;
            }
        }
        return add(values, index, hash, slot);
    }

    private int add(Values values, int index, long hash, int slot) {
        int id = entries.count();
        int from = values.contentOffset(index);
        entries.addBytes(values.array(), from, values.offset(index + 1) - from);
        hashes[id] = hash;
        slots[slot] = id + 1;
        if (entries.count() == hashes.length) {
            grow();
        }
        return id;
    }

    private void grow() {
        hashes = Arrays.copyOf(hashes, 2 * hashes.length);
        slots = new int[2 * hashes.length];
        for (int id = 0; id < entries.count(); id++) {
            int slot = slotOf(hashes[id]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = id + 1;
        }
    }

    private int slotOf(long hash) {
        return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private boolean holds(int id, Values values, int index) {
        return Arrays.equals(
                entries.array(),
                entries.offset(id),
                entries.offset(id + 1),
                values.array(),
                values.offset(index),
                values.offset(index + 1));
    }

    private static long hash(Values values, int index) {
        byte[] bytes = values.array();
        int at = values.offset(index);
        int end = values.offset(index + 1);
        long hash = 0;
        for (; at + Long.BYTES < end; at += Long.BYTES) {
            hash = mix(hash ^ (long) LONG.get(bytes, at));
        }
        return mix(hash ^ ((long) LONG.get(bytes, at) & (-1L >>> (Byte.SIZE * (at + Long.BYTES - end)))));
    }

    /** One to one, so numbers with equal hashes are equal. */
    private static long mix(long word) {
        long product = word * GOLDEN_RATIO;
        return (product ^ (product >>> 32)) * GOLDEN_RATIO;
    }
}
