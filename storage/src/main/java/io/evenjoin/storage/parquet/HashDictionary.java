package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Each distinct value once, in the order of arrival. A value is looked up by a key of 64 bits. A number is its own key,
 * and so is a binary of up to seven bytes; a longer one's key is a negative hash, and only then are bytes compared.
 */
final class HashDictionary implements ColumnDictionary {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /** Random, so that nobody can choose values that share a slot. The ids, and so the files, do not depend on it. */
    private static final KeyHash HASH = KeyHash.random();

    private static final long RANDOM_ODD = Key.mix(HASH.seed()) | 1;

    private static final int INITIAL_ENTRIES = 16;

    /** Up to here the table grows in long strides, since every trial fills one. */
    private static final int SMALL_ENTRIES = 8192;

    /** A sparse table is faster for its fewer mispredicted probes. */
    private static final int SLOTS_PER_ENTRY = 4;

    /** An entry this new was most likely just seen in another row of the same key. */
    private static final int RECENT_ENTRIES = 16;

    private static final int STRIDE = 256;

    private final long[] wanted = new long[STRIDE];
    private final PlainValues entries;
    private final boolean numbers;
    private long[] keys = new long[INITIAL_ENTRIES];

    /** An id plus one, or zero when free. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_ENTRIES];

    /** Only keeps the compiler from dropping the reads of {@link #touchEntries}. */
    @SuppressWarnings("unused")
    private int touched;

    HashDictionary(PrimitiveType type) {
        entries = new PlainValues(type);
        numbers = entries.areNumbers();
    }

    /** The share of a column's distinct values that are among these ids, judged by how often old ones came back. */
    static double coverage(int[] ids, int count) {
        int distinct = 0;
        int comebacks = 0;
        for (int i = 0; i < count; i++) {
            comebacks += (ids[i] + RECENT_ENTRIES - distinct) >>> 31;
            distinct = Math.max(distinct, ids[i] + 1);
        }
        return (double) comebacks / (comebacks + distinct);
    }

    @Override
    public PlainValues entries() {
        return entries;
    }

    @Override
    public long heldBytes() {
        return entries.heldBytes() + (long) Long.BYTES * keys.length + (long) Integer.BYTES * slots.length;
    }

    @Override
    public void lookUp(PlainValues values, int[] ids) {
        lookUp(values, ids, values.count());
    }

    /**
     * A look-up is a chain of reads that each wait for the one before, in a table that the rows passing by have pushed out
     * of the cache. Going a link at a time through many values lets their misses overlap.
     */
    void lookUp(PlainValues values, int[] ids, int count) {
        for (int from = 0; from < count; from += STRIDE) {
            int size = Math.min(STRIDE, count - from);
            for (int i = 0; i < size; i++) {
                wanted[i] = numbers ? values.number(from + i) : keyOf(values, from + i);
            }
            guess(ids, from, size);
            if (!numbers && entries.count() > STRIDE) {
                touchEntries(ids, from, size);
            }
            confirm(values, ids, from, size);
        }
    }

    /** The id in each key's first slot, or -1 if that is not the key's. */
    private void guess(int[] ids, int from, int size) {
        for (int i = 0; i < size; i++) {
            ids[from + i] = slots[slotOf(wanted[i])] - 1;
        }
        for (int i = 0; i < size; i++) {
            ids[from + i] = keys[Math.max(0, ids[from + i])] == wanted[i] ? ids[from + i] : -1;
        }
    }

    private void touchEntries(int[] ids, int from, int size) {
        byte[] bytes = entries.array();
        int sum = 0;
        for (int i = 0; i < size; i++) {
            sum += bytes[entries.contentOffset(Math.max(0, ids[from + i]))];
        }
        touched = sum;
    }

    private void confirm(PlainValues values, int[] ids, int from, int size) {
        for (int i = 0; i < size; i++) {
            int id = ids[from + i];
            if (id < 0 || !(numbers || wanted[i] >= 0 || holds(id, values, from + i))) {
                ids[from + i] = idOf(values, from + i, wanted[i]);
            }
        }
    }

    private int idOf(PlainValues values, int index, long key) {
        int slot = slotOf(key);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int id = slots[slot] - 1;
            if (keys[id] == key && (numbers || key >= 0 || holds(id, values, index))) {
                return id;
            }
        }
        return add(values, index, key, slot);
    }

    private int add(PlainValues values, int index, long key, int slot) {
        int id = entries.count();
        int from = values.contentOffset(index);
        entries.addBytes(values.array(), from, values.offset(index + 1) - from);
        keys[id] = key;
        slots[slot] = id + 1;
        if (entries.count() == keys.length) {
            grow();
        }
        return id;
    }

    private void grow() {
        keys = Arrays.copyOf(keys, keys.length * (keys.length < SMALL_ENTRIES ? 8 : 2));
        slots = new int[SLOTS_PER_ENTRY * keys.length];
        for (int id = 0; id < entries.count(); id++) {
            int slot = slotOf(keys[id]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = id + 1;
        }
    }

    private int slotOf(long key) {
        return (int) (mix(mix(key + HASH.point(), GOLDEN_RATIO), RANDOM_ODD)
                >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private boolean holds(int id, PlainValues values, int index) {
        int from = values.contentOffset(index);
        int entry = entries.contentOffset(id);
        int length = values.offset(index + 1) - from;
        return entries.offset(id + 1) - entry == length
                && Words.equal(entries.array(), entry, values.array(), from, length);
    }

    private static long keyOf(PlainValues values, int index) {
        byte[] bytes = values.array();
        int from = values.contentOffset(index);
        int length = values.offset(index + 1) - from;
        if (length < Long.BYTES) {
            return (long) length << 56 | (Words.get(bytes, from) & Words.mask(length));
        }
        return HASH.hash(bytes, from, from + length) | Long.MIN_VALUE;
    }

    private static long mix(long word, long odd) {
        return (word ^ (word >>> 32)) * odd;
    }
}
