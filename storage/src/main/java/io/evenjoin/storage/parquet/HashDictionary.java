package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A dictionary that holds each distinct value once, in order of first occurrence. It is a hash table with 64-bit keys.
 * A number is its own key, and so is a binary of up to seven bytes. A longer binary's key is a negative hash, and only
 * then are bytes compared.
 */
final class HashDictionary implements ColumnDictionary {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /**
     * Seeded at random, so that no input can force collisions. The ids, and so the files, do not depend on the seed.
     */
    private static final KeyHash HASH = KeyHash.random();

    private static final long RANDOM_ODD = Key.mix(HASH.seed()) | 1;

    private static final int INITIAL_ENTRIES = 16;

    /** Below this size the table grows eightfold, because every encoding trial fills a new one. */
    private static final int SMALL_ENTRIES = 8192;

    /** The table is sparse, because that has fewer mispredicted probes. */
    private static final int SLOTS_PER_ENTRY = 4;

    /** A repeat of one of the newest entries most likely comes from another row of the same join key. */
    private static final int RECENT_ENTRIES = 16;

    private static final int STRIDE = 256;

    private final long[] probeKeys = new long[STRIDE];
    private final PlainValues entries;
    private final boolean numbers;
    private long[] keys = new long[INITIAL_ENTRIES];

    /** For each slot of the hash table, an id plus one, or zero if it is free. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_ENTRIES];

    /** Only keeps the compiler from dropping the reads of {@link #prefetchEntries}. */
    @SuppressWarnings("unused")
    private int prefetched;

    HashDictionary(PrimitiveType type) {
        entries = new PlainValues(type);
        numbers = entries.areNumbers();
    }

    /** Estimates the share of a column's distinct values that are among these ids, from how often older ids recur. */
    static double coverage(int[] ids, int count) {
        int distinct = 0;
        int recurrences = 0;
        for (int i = 0; i < count; i++) {
            recurrences += (ids[i] + RECENT_ENTRIES - distinct) >>> 31;
            distinct = Math.max(distinct, ids[i] + 1);
        }
        return (double) recurrences / (recurrences + distinct);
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
     * Looks up the first {@code count} values. A look-up is a chain of dependent reads that mostly miss the CPU cache,
     * so each step is done for many values at once, which lets their misses overlap.
     */
    void lookUp(PlainValues values, int[] ids, int count) {
        for (int from = 0; from < count; from += STRIDE) {
            int size = Math.min(STRIDE, count - from);
            for (int i = 0; i < size; i++) {
                probeKeys[i] = numbers ? values.number(from + i) : keyOf(values, from + i);
            }
            probeFirstSlots(ids, from, size);
            if (!numbers && entries.count() > STRIDE) {
                prefetchEntries(ids, from, size);
            }
            resolveMisses(values, ids, from, size);
        }
    }

    /** Stores the id in each key's first slot, or -1 if that belongs to another key. */
    private void probeFirstSlots(int[] ids, int from, int size) {
        for (int i = 0; i < size; i++) {
            ids[from + i] = slots[slotOf(probeKeys[i])] - 1;
        }
        for (int i = 0; i < size; i++) {
            ids[from + i] = keys[Math.max(0, ids[from + i])] == probeKeys[i] ? ids[from + i] : -1;
        }
    }

    private void prefetchEntries(int[] ids, int from, int size) {
        byte[] bytes = entries.array();
        int sum = 0;
        for (int i = 0; i < size; i++) {
            sum += bytes[entries.contentOffset(Math.max(0, ids[from + i]))];
        }
        prefetched = sum;
    }

    private void resolveMisses(PlainValues values, int[] ids, int from, int size) {
        for (int i = 0; i < size; i++) {
            int id = ids[from + i];
            if (id < 0 || !(numbers || probeKeys[i] >= 0 || entryEquals(id, values, from + i))) {
                ids[from + i] = idOf(values, from + i, probeKeys[i]);
            }
        }
    }

    private int idOf(PlainValues values, int index, long key) {
        int slot = slotOf(key);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int id = slots[slot] - 1;
            if (keys[id] == key && (numbers || key >= 0 || entryEquals(id, values, index))) {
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

    private boolean entryEquals(int id, PlainValues values, int index) {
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
