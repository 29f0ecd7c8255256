package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Words;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.BitSet;

/**
 * A Bloom filter of entries, in which a lookup reads one word. An entry's high half chooses a part, so that each part
 * can be built by another task. Its low half, the <i>fingerprint</i>, chooses a word of that part and four bits of it.
 * The words do not depend on the order in which entries were added.
 */
public record KeyFilter(long[][] parts) implements Serializable {
    /** Returns an empty filter of one part. */
    public static KeyFilter ofWords(int words) {
        return new KeyFilter(new long[1][words]);
    }

    static int partOf(long entry, int parts) {
        return Key.reduce(entry, parts);
    }

    /** Adds a chunk of an {@link EntryLister} to a filter of one part. */
    public void addAll(int[] fingerprints) {
        long[] words = parts[0];
        for (int fingerprint : fingerprints) {
            words[wordOf(fingerprint, words)] |= bitsOf(fingerprint);
        }
    }

    /** Returns which of a chunk's entries a filter of one part may have. */
    public BitSet lookUp(int[] fingerprints) {
        long[] found = new long[fingerprints.length / Long.SIZE + 1];
        for (int index = 0; index < fingerprints.length; index++) {
            // Only zero has 64 leading zeros. A branch could not be predicted.
            found[index >>> 6] |=
                    (long) (Long.numberOfLeadingZeros(missingBits(fingerprints[index], parts[0])) >>> 6) << index;
        }
        return BitSet.valueOf(found);
    }

    /** Lists the positions of those of {@code entries[0 .. count)} that it may have, and returns their number. */
    public int listPassing(long[] entries, int count, int[] positions) {
        // Listing in the same loop would make each store wait for the cache miss before it.
        for (int index = 0; index < count; index++) {
            long[] words = parts[partOf(entries[index], parts.length)];
            positions[index] = Long.numberOfLeadingZeros(missingBits(entries[index], words)) >>> 6;
        }
        int listed = 0;
        for (int index = 0; index < count; index++) {
            int passes = positions[index];
            positions[listed] = index;
            listed += passes;
        }
        return listed;
    }

    void add(long entry) {
        long[] words = parts[partOf(entry, parts.length)];
        words[wordOf(entry, words)] |= bitsOf(entry);
    }

    /** Adds the entries of a filter of the same size. */
    void addAll(KeyFilter other) {
        for (int part = 0; part < parts.length; part++) {
            for (int word = 0; word < parts[part].length; word++) {
                parts[part][word] |= other.parts[part][word];
            }
        }
    }

    boolean mayHave(long entry) {
        return missingBits(entry, parts[partOf(entry, parts.length)]) == 0;
    }

    private static long missingBits(long entry, long[] words) {
        return bitsOf(entry) & ~words[wordOf(entry, words)];
    }

    private static int wordOf(long entry, long[] words) {
        return Key.reduce(entry << Integer.SIZE, words.length);
    }

    private static long bitsOf(long entry) {
        long mixed = (int) entry * Words.GOLDEN_RATIO;
        return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46) | 1L << (mixed >>> 40);
    }
}
