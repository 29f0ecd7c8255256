package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.PackedIds;
import java.util.Arrays;

/** Numbers the entries of a column chunk's dictionary anew, in the order of their first use. The others get no id. */
final class UsedEntries {
    private static final int UNUSED = -1;

    /** It is just as long as the dictionary, so that an id beyond that is out of its bounds. */
    private final int[] newIds;

    private final DecodedDictionary dictionary;
    private int count;

    UsedEntries(DecodedDictionary dictionary) {
        this.dictionary = dictionary;
        newIds = new int[dictionary.size()];
        Arrays.fill(newIds, UNUSED);
    }

    int count() {
        return count;
    }

    /** Returns an entry's new id. */
    int renumber(int old) {
        if (newIds[old] == UNUSED) {
            newIds[old] = count++;
        }
        return newIds[old];
    }

    /** See {@link PackedIds#pickRenumbered}. */
    void renumber(byte[] bytes, long zeroBit, int width, int[] positions, int from, int to, int[] target, int at) {
        count = PackedIds.pickRenumbered(bytes, zeroBit, width, positions, from, to, newIds, count, target, at);
    }

    /** Notes that the first ids are in use. */
    void use(long[] ids, int length) {
        int[] known = newIds;
        int next = count;
        for (int i = 0; i < length; i++) {
            if (known[(int) ids[i]] == UNUSED) {
                known[(int) ids[i]] = next++;
            }
        }
        count = next;
    }

    /** Returns a decoder of the entries in use, by their new ids. */
    Decoder entries() {
        // The unused ones all go to the first place.
        long[] inOrder = new long[1 + count];
        long[] entries = dictionary.entries();
        for (int old = 0; old < newIds.length; old++) {
            inOrder[1 + newIds[old]] = entries[old];
        }
        return new Decoder() {
            private int done;

            @Override
            public void read(long[] values, int length) {
                System.arraycopy(inOrder, 1 + done, values, 0, length);
                done += length;
            }

            @Override
            public byte[] bytes() {
                return dictionary.bytes();
            }
        };
    }
}
