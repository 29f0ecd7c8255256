package io.evenjoin.storage.scan;

import java.util.Arrays;

/** Numbers the entries of a column chunk's dictionary anew, in the order of their first use. The others get no id. */
final class UsedEntries {
    private static final int UNUSED = -1;

    /** It is just as long as the dictionary, so that an id beyond that is out of its bounds. */
    private final int[] newIds;

    private final int[] oldIds;
    private final DecodedDictionary dictionary;
    private int count;

    UsedEntries(DecodedDictionary dictionary) {
        this.dictionary = dictionary;
        newIds = new int[dictionary.size()];
        oldIds = new int[dictionary.size()];
        Arrays.fill(newIds, UNUSED);
    }

    int count() {
        return count;
    }

    /** Fills the start of the target with the new id of {@code ids[position - shift]}, for each of the positions. */
    void renumber(long[] ids, int[] positions, int from, int to, int shift, int[] target) {
        int[] known = newIds;
        for (int i = from; i < to; i++) {
            int old = (int) ids[positions[i] - shift];
            int id = known[old];
            target[i - from] = id == UNUSED ? add(old) : id;
        }
    }

    /** Notes that the first ids are in use. */
    void use(long[] ids, int length) {
        int[] known = newIds;
        for (int i = 0; i < length; i++) {
            if (known[(int) ids[i]] == UNUSED) {
                add((int) ids[i]);
            }
        }
    }

    /** Returns a decoder of the entries in use, by their new ids. */
    Decoder entries() {
        return new Decoder() {
            private int done;

            @Override
            public void read(long[] values, int length) {
                long[] entries = dictionary.entries();
                for (int i = 0; i < length; i++) {
                    values[i] = entries[oldIds[done + i]];
                }
                done += length;
            }

            @Override
            public byte[] bytes() {
                return dictionary.bytes();
            }
        };
    }

    private int add(int old) {
        oldIds[count] = old;
        newIds[old] = count;
        return count++;
    }
}
