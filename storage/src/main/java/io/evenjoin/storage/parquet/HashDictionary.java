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
 * A number is its own key, and so is a binary of up to seven bytes, or ASCII text of eight. Any other binary's key is a
 * negative hash, and only then are bytes compared.
 *
 * <p>If the first values come as ids in the job's dictionary, an array translates those ids, and the hash table has
 * only the values that the job's dictionary lacks. The chunk still lists only the values that it has. In the same way, if
 * the first numbers mostly lie in a {@link NumberRange}, the array translates their positions in it.
 */
final class HashDictionary implements ChunkDictionary {

    /**
     * Seeded at random, so that no input can force collisions. The ids, and so the files, do not depend on the seed.
     */
    private static final KeyHash HASH = KeyHash.random();

    private static final long RANDOM_ODD = Key.mix(HASH.seed()) | 1;

    private static final int INITIAL_ENTRIES = 16;

    /** Below this many entries the table grows eightfold, because every encoding trial fills a new one. */
    private static final int SMALL_ENTRIES = 1024;

    /** The table is sparse, because that has fewer mispredicted probes. */
    private static final int SLOTS_PER_ENTRY = 4;

    private static final int STRIDE = 256;

    private final long[] probeKeys = new long[STRIDE];
    private final int[] probeIds = new int[STRIDE];

    /** The indexes of the values of a stride that {@link #ownIds} has no place for. */
    private final int[] others = new int[STRIDE];

    private final Values entries;
    private final boolean numbers;

    /** By id. For numbers it is the array of the entries. */
    private long[] keys = new long[INITIAL_ENTRIES];

    /** For each slot of the hash table, an id plus one, or zero if it is free. */
    private int[] slots = new int[SLOTS_PER_ENTRY * INITIAL_ENTRIES];

    private int hashed;

    /** The range whose positions {@link #ownIds} translates, or null. */
    private NumberRange range;

    /** The dictionary whose ids {@link #ownIds} translates, or null. */
    private Dictionary jobDictionary;

    /** Its size when the first values came. Only a value with a later id can have been hashed here. */
    private int firstLateJobId;

    /**
     * Maps an id of the job's dictionary, or a position, to an id here. One is added to both, so zero means none
     * yet.
     */
    private int[] ownIds = new int[0];

    HashDictionary(PrimitiveType type) {
        entries = new Values(type);
        numbers = entries.areNumbers();
    }

    /** Whether it looks up most numbers without hashing them. */
    boolean hasRange() {
        return range != null;
    }

    @Override
    public Values entries() {
        return entries;
    }

    @Override
    public long heldBytes() {
        return entries.heldBytes()
                + (numbers ? 0 : (long) Long.BYTES * keys.length)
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
            firstLateJobId = jobDictionary.size();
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
        if (entries.count() == 0) {
            range = NumberRange.of(values, indexes, count).orElse(null);
            ownIds = new int[range == null ? 0 : range.size() + 1];
        }
        // Without nulls, the indexes count from zero.
        boolean isDense =
                range != null && count == values.count() && count > 0 && range.hasAll(values.min(), values.max());
        for (int from = 0; from < count; from += STRIDE) {
            int size = Math.min(STRIDE, count - from);
            if (range != null) {
                if (!(isDense
                        ? findInDenseRange(values.numbers(), from, from + size, ids)
                        : findInRange(values.numbers(), indexes, from, from + size, ids))) {
                    findRest(values.numbers(), indexes, from, from + size, ids);
                }
            } else if (numbers) {
                lookUpNumbers(values.numbers(), indexes, from, size, ids);
            } else {
                lookUpBinaries(values.bytes(), values.offsets(), indexes, from, size, ids);
            }
        }
    }

    private void lookUpNumbers(long[] source, int[] indexes, int from, int size, int[] ids) {
        copyKeys(source, indexes, from, size);
        probeFirstSlots(size);
        dropOtherKeys(size);
        resolveNumbers(indexes, from, listMisses(indexes, from, size, ids), ids);
    }

    private void lookUpBinaries(byte[] bytes, int[] offsets, int[] indexes, int from, int size, int[] ids) {
        boolean hasHashes = computeKeys(bytes, offsets, indexes, from, size);
        probeFirstSlots(size);
        dropOtherKeys(size);
        if (hasHashes) {
            dropOtherBytes(bytes, offsets, indexes, from, size);
        }
        resolveBinaries(bytes, offsets, indexes, from, listMisses(indexes, from, size, ids), ids);
    }

    /** Gives -1 to the numbers that are new or not in the range, and returns whether there was none. */
    private boolean findInRange(long[] source, int[] indexes, int from, int to, int[] ids) {
        NumberRange positions = range;
        int[] known = ownIds;
        int signs = 0;
        for (int i = from; i < to; i++) {
            int index = indexes[i];
            int id = known[positions.positionOf(source[index]) + 1] - 1;
            ids[index] = id;
            signs |= id;
        }
        return signs >= 0;
    }

    /** The same for consecutive numbers that are all in a range of steps of one. */
    private boolean findInDenseRange(long[] source, int from, int to, int[] ids) {
        int[] known = ownIds;
        int beforeFirst = (int) range.first() - 1;
        int signs = 0;
        for (int i = from; i < to; i++) {
            int id = known[(int) source[i] - beforeFirst] - 1;
            ids[i] = id;
            signs |= id;
        }
        return signs >= 0;
    }

    private void findRest(long[] source, int[] indexes, int from, int to, int[] ids) {
        int size = 0;
        for (int i = 0, unknown = listUnknown(indexes, from, to, ids); i < unknown; i++) {
            int index = others[i];
            int place = range.positionOf(source[index]) + 1;
            if (place == 0) {
                others[size++] = index;
            } else if (ownIds[place] == 0) {
                addNumber(source[index]);
                ownIds[place] = entries.count();
            }
            ids[index] = ownIds[place] - 1;
        }
        lookUpNumbers(source, others, 0, size, ids);
    }

    /** Lists in {@link #others} the indexes whose id is -1, and returns their number. */
    private int listUnknown(int[] indexes, int from, int to, int[] ids) {
        int[] unknown = others;
        int size = 0;
        for (int i = from; i < to; i++) {
            int index = indexes[i];
            unknown[size] = index;
            size += ids[index] >>> (Integer.SIZE - 1);
        }
        return size;
    }

    private void addNumber(long number) {
        entries.addNumber(number);
        keys = entries.numbers();
    }

    private void translate(Values values, int[] indexes, int count, int[] ids) {
        int[] jobIds = values.jobIds();
        for (int from = 0; from < count; from += STRIDE) {
            int to = Math.min(count, from + STRIDE);
            if (!translateKnown(jobIds, indexes, from, to, ids)) {
                translateRest(values, jobIds, indexes, from, to, ids);
            }
        }
    }

    /** Gives -1 to the values that have no id here yet, and returns whether there was none. */
    private boolean translateKnown(int[] jobIds, int[] indexes, int from, int to, int[] ids) {
        int[] known = ownIds;
        int signs = 0;
        for (int i = from; i < to; i++) {
            int index = indexes[i];
            int id = known[jobIds[index] + 1] - 1;
            ids[index] = id;
            signs |= id;
        }
        return signs >= 0;
    }

    private void translateRest(Values values, int[] jobIds, int[] indexes, int from, int to, int[] ids) {
        int size = 0;
        for (int i = 0, unknown = listUnknown(indexes, from, to, ids); i < unknown; i++) {
            int index = others[i];
            if (jobIds[index] == Dictionary.ABSENT) {
                others[size++] = index;
            } else {
                ids[index] = ownIdOf(jobIds[index]);
            }
        }
        lookUpBinaries(values.bytes(), values.offsets(), others, 0, size, ids);
    }

    private int ownIdOf(int jobId) {
        if (ownIds[jobId + 1] == 0) {
            BytesColumn all = jobDictionary.entries();
            ownIds[jobId + 1] =
                    1 + (jobId < firstLateJobId || hashed == 0 ? append(all, jobId) : findOrAppend(all, jobId));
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

    private void copyKeys(long[] source, int[] indexes, int from, int size) {
        long[] target = probeKeys;
        for (int i = 0; i < size; i++) {
            target[i] = source[indexes[from + i]];
        }
    }

    /** Returns whether any key is a hash. */
    private boolean computeKeys(byte[] bytes, int[] offsets, int[] indexes, int from, int size) {
        long[] target = probeKeys;
        long signs = 0;
        for (int i = 0; i < size; i++) {
            target[i] = keyOf(bytes, offsets, indexes[from + i]);
            signs |= target[i];
        }
        return signs < 0;
    }

    /** Stores the id in each key's first slot, or -1 if that is free. */
    private void probeFirstSlots(int size) {
        int[] table = slots;
        long[] wanted = probeKeys;
        int[] found = probeIds;
        int shift = Long.numberOfLeadingZeros(table.length - 1);
        for (int i = 0; i < size; i++) {
            found[i] = table[(int) (spread(wanted[i]) >>> shift)] - 1;
        }
    }

    /** Replaces by -1 each id that belongs to another key. It has no branch, so that no read waits for another. */
    private void dropOtherKeys(int size) {
        long[] known = keys;
        long[] wanted = probeKeys;
        int[] found = probeIds;
        for (int i = 0; i < size; i++) {
            int id = found[i];
            long difference = known[Math.max(id, 0)] ^ wanted[i];
            found[i] = id | (int) ((difference | -difference) >> (Long.SIZE - 1));
        }
    }

    private void dropOtherBytes(byte[] bytes, int[] offsets, int[] indexes, int from, int size) {
        int[] found = probeIds;
        for (int i = 0; i < size; i++) {
            if (found[i] >= 0 && !hasBytes(found[i], bytes, offsets, indexes[from + i])) {
                found[i] = -1;
            }
        }
    }

    /** Stores the ids that were found, lists the other probes in {@link #probeIds}, and returns their number. */
    private int listMisses(int[] indexes, int from, int size, int[] ids) {
        int[] found = probeIds;
        int misses = 0;
        for (int i = 0; i < size; i++) {
            int id = found[i];
            ids[indexes[from + i]] = id;
            found[misses] = i;
            misses += id >>> (Integer.SIZE - 1);
        }
        return misses;
    }

    private void resolveNumbers(int[] indexes, int from, int misses, int[] ids) {
        for (int miss = 0; miss < misses; miss++) {
            int probe = probeIds[miss];
            ids[indexes[from + probe]] = idOf(probeKeys[probe], null, null, 0);
        }
    }

    private void resolveBinaries(byte[] bytes, int[] offsets, int[] indexes, int from, int misses, int[] ids) {
        for (int miss = 0; miss < misses; miss++) {
            int probe = probeIds[miss];
            int index = indexes[from + probe];
            int jobId = jobDictionary == null
                    ? Dictionary.ABSENT
                    : jobDictionary.idOf(bytes, offsets[index], offsets[index + 1] - offsets[index]);
            ids[index] = jobId == Dictionary.ABSENT ? idOf(probeKeys[probe], bytes, offsets, index) : ownIdOf(jobId);
        }
    }

    /** Finds or adds the value with that key. Only for a binary do the other arguments matter. */
    private int idOf(long key, byte[] bytes, int[] offsets, int index) {
        int slot = slotOf(key);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int id = slots[slot] - 1;
            if (keys[id] == key && (numbers || key >= 0 || hasBytes(id, bytes, offsets, index))) {
                return id;
            }
        }
        int id = entries.count();
        if (numbers) {
            addNumber(key);
        } else {
            entries.addBytes(bytes, offsets[index], offsets[index + 1] - offsets[index]);
            keys = id < keys.length ? keys : Arrays.copyOf(keys, 2 * id);
            keys[id] = key;
        }
        slots[slot] = id + 1;
        if (++hashed * SLOTS_PER_ENTRY == slots.length) {
            rebuild(slots.length * (hashed < SMALL_ENTRIES ? 8 : 2));
        }
        return id;
    }

    private void rebuild(int size) {
        int[] old = slots;
        slots = new int[size];
        if (hashed == entries.count()) {
            // All entries are in the table, so there is no need to search the old one for them.
            for (int id = 0; id < hashed; id++) {
                place(id);
            }
            return;
        }
        for (int entry : old) {
            if (entry != 0) {
                place(entry - 1);
            }
        }
    }

    private void place(int id) {
        int slot = slotOf(keys[id]);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = id + 1;
    }

    private int slotOf(long key) {
        return (int) (spread(key) >>> Long.numberOfLeadingZeros(slots.length - 1));
    }

    private static long spread(long key) {
        return mix(mix(key + HASH.point(), Words.GOLDEN_RATIO), RANDOM_ODD);
    }

    private boolean hasBytes(int id, byte[] bytes, int[] offsets, int index) {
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
        if (length == Long.BYTES && bytes[from + Long.BYTES - 1] >= Long.BYTES) {
            // Its last byte is neither the length of a shorter value nor the sign of a hash.
            return Words.get(bytes, from);
        }
        return HASH.hash(bytes, from, from + length) | Long.MIN_VALUE;
    }

    private static long mix(long word, long odd) {
        return (word ^ (word >>> 32)) * odd;
    }
}
