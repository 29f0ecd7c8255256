package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import java.util.Arrays;
import org.apache.parquet.schema.PrimitiveType;

/**
 * A dictionary that holds each distinct value once, in order of first occurrence. It is a hash table with 64-bit keys.
 * A number is its own key, and so is a binary of up to seven bytes. A longer binary's key is a negative hash, and only
 * then are bytes compared.
 *
 * <p>If the first values come as ids in the job's dictionary, an array translates those ids, and the hash table has
 * only the values that the job's dictionary lacks. The chunk still lists only the values that it has.
 */
final class HashDictionary implements ChunkDictionary {

    /**
     * Seeded at random, so that no input can force collisions. The ids, and so the files, do not depend on the seed.
     */
    private static final KeyHash HASH = KeyHash.random();

    private static final long RANDOM_ODD = Key.mix(HASH.seed()) | 1;

    private static final int INITIAL_ENTRIES = 16;

    /** Below this many entries the table grows eightfold, because every encoding trial fills a new one. */
    private static final int SMALL_ENTRIES = 8192;

    /** The table is sparse, because that has fewer mispredicted probes. */
    private static final int SLOTS_PER_ENTRY = 4;

    private static final int STRIDE = 256;

    private final long[] probeKeys = new long[STRIDE];
    private final int[] probeIds = new int[STRIDE];
    private final Values entries;
    private final boolean numbers;
    private long[] keys = new long[INITIAL_ENTRIES];

    /** For each slot of the hash table, an id plus one, or zero if it is free. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_ENTRIES];

    private int hashed;

    /** The dictionary whose ids {@link #ownIds} translates, or null. */
    private Dictionary jobDictionary;

    /**
     * Maps an id of the job's dictionary to this one's. Index and value are both the id plus one, so zero means none
     * yet.
     */
    private int[] ownIds = new int[0];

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
        return entries.heldBytes()
                + (long) Long.BYTES * keys.length
                + (long) Integer.BYTES * (slots.length + ownIds.length);
    }

    /**
     * A look-up is a chain of dependent reads that may miss the CPU cache, so each step is done for many values at
     * once, which lets their misses overlap.
     */
    @Override
    @SuppressWarnings("ReferenceEquality") // A dictionary is one object throughout a task.
    public void lookUp(Values values, int[] indexes, int count, int[] ids) {
        if (entries.count() == 0 && values.jobDictionary() != null) {
            jobDictionary = values.jobDictionary();
        }
        if (values.jobDictionary() != jobDictionary) {
            values.forgetIds();
        }
        if (jobDictionary != null) {
            if (ownIds.length <= jobDictionary.size()) {
                ownIds = Arrays.copyOf(ownIds, Math.max(jobDictionary.size() + 1, ownIds.length * 3 / 2));
            }
            translate(values, indexes, count, ids);
            return;
        }
        if (count > 1 && values.areAllEqual()) {
            lookUp(values, indexes, 1, ids);
            Arrays.fill(ids, 0, values.count(), ids[indexes[0]]);
            return;
        }
        for (int from = 0; from < count; from += STRIDE) {
            int size = Math.min(STRIDE, count - from);
            computeKeys(values, indexes, from, size);
            probeFirstSlots(size);
            resolveMisses(values, indexes, from, size, ids);
        }
    }

    private void translate(Values values, int[] indexes, int count, int[] ids) {
        int[] jobIds = values.jobIds();
        int[] known = ownIds;
        for (int i = 0; i < count; i++) {
            int index = indexes[i];
            int id = known[jobIds[index] + 1] - 1;
            ids[index] = id >= 0 ? id : translateNew(values, index, jobIds[index]);
        }
    }

    private int translateNew(Values values, int index, int givenId) {
        byte[] bytes = values.bytes();
        int[] offsets = values.offsets();
        int jobId = givenId != Dictionary.ABSENT
                ? givenId
                : jobDictionary.idOf(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        if (jobId == Dictionary.ABSENT) {
            return idOf(keyOf(bytes, offsets, index), bytes, offsets, index);
        }
        if (ownIds[jobId + 1] == 0) {
            BytesColumn all = jobDictionary.entries();
            ownIds[jobId + 1] = 1 + (hashed == 0 ? append(all, jobId) : findOrAppend(all, jobId));
        }
        return ownIds[jobId + 1] - 1;
    }

    private int append(BytesColumn all, int jobId) {
        entries.addBytes(all.bytes(), all.offsets()[jobId], all.length(jobId));
        return entries.count() - 1;
    }

    /**
     * Like {@link #append}, but looks the value up first: it may have come here without an id before a growing
     * dictionary added it.
     */
    private int findOrAppend(BytesColumn all, int jobId) {
        return idOf(keyOf(all.bytes(), all.offsets(), jobId), all.bytes(), all.offsets(), jobId);
    }

    private void computeKeys(Values values, int[] indexes, int from, int size) {
        if (numbers) {
            long[] source = values.numbers();
            for (int i = 0; i < size; i++) {
                probeKeys[i] = source[indexes[from + i]];
            }
        } else {
            for (int i = 0; i < size; i++) {
                probeKeys[i] = keyOf(values.bytes(), values.offsets(), indexes[from + i]);
            }
        }
    }

    /** Stores the id in each key's first slot, or -1 if that is free. */
    private void probeFirstSlots(int size) {
        for (int i = 0; i < size; i++) {
            probeIds[i] = slots[slotOf(probeKeys[i])] - 1;
        }
    }

    private void resolveMisses(Values values, int[] indexes, int from, int size, int[] ids) {
        byte[] bytes = values.bytes();
        int[] offsets = values.offsets();
        for (int i = 0; i < size; i++) {
            int index = indexes[from + i];
            int id = probeIds[i];
            ids[index] = id >= 0 && matches(id, probeKeys[i], bytes, offsets, index)
                    ? id
                    : idOf(probeKeys[i], bytes, offsets, index);
        }
    }

    /** Finds or adds the value with that key. Only for a binary do the other arguments matter. */
    private int idOf(long key, byte[] bytes, int[] offsets, int index) {
        int slot = slotOf(key);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            if (matches(slots[slot] - 1, key, bytes, offsets, index)) {
                return slots[slot] - 1;
            }
        }
        int id = entries.count();
        if (numbers) {
            entries.addNumber(key);
        } else {
            entries.addBytes(bytes, offsets[index], offsets[index + 1] - offsets[index]);
        }
        if (id >= keys.length) {
            keys = Arrays.copyOf(keys, 2 * id);
        }
        keys[id] = key;
        slots[slot] = id + 1;
        if (++hashed * SLOTS_PER_ENTRY == slots.length) {
            grow();
        }
        return id;
    }

    private void grow() {
        int[] old = slots;
        slots = new int[old.length * (hashed < SMALL_ENTRIES ? 8 : 2)];
        for (int entry : old) {
            if (entry != 0) {
                int slot = slotOf(keys[entry - 1]);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = entry;
            }
        }
    }

    private int slotOf(long key) {
        return (int) (mix(mix(key + HASH.point(), Words.GOLDEN_RATIO), RANDOM_ODD)
                >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private boolean matches(int id, long key, byte[] bytes, int[] offsets, int index) {
        if (keys[id] != key || numbers || key >= 0) {
            return keys[id] == key;
        }
        int entry = entries.offsets()[id];
        int length = offsets[index + 1] - offsets[index];
        return entries.offsets()[id + 1] - entry == length
                && Words.equal(entries.bytes(), entry, bytes, offsets[index], length);
    }

    private static long keyOf(byte[] bytes, int[] offsets, int index) {
        int from = offsets[index];
        int length = offsets[index + 1] - from;
        if (length < Long.BYTES) {
            return (long) length << 56 | (Words.get(bytes, from) & Words.mask(length));
        }
        return HASH.hash(bytes, from, from + length) | Long.MIN_VALUE;
    }

    private static long mix(long word, long odd) {
        return (word ^ (word >>> 32)) * odd;
    }
}
