package io.evenjoin.storage.parquet;

import java.util.Arrays;

/** A growable list of bits, each word's first as its lowest. */
public final class BitList {
    private long[] words = new long[2];
    private int size;

    /** The bits after the last are zero in its word. */
    public long[] words() {
        return words;
    }

    public int size() {
        return size;
    }

    public void clear() {
        words[0] = 0;
        size = 0;
    }

    /** @param bits its others must be zero */
    public void add(long bits, int count) {
        int word = size >>> 6;
        if (word + 1 >= words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        words[word] |= bits << size;
        words[word + 1] = bits >>> 1 >>> ~size;
        size += count;
    }

    void addAll(BitList others) {
        for (int done = 0; done < others.size; done += Long.SIZE) {
            add(others.words[done >>> 6], Math.min(Long.SIZE, others.size - done));
        }
    }

    /** Appends ones until it has that size. */
    void fillUpTo(int newSize) {
        while (size < newSize) {
            int count = Math.min(Long.SIZE, newSize - size);
            add(-1L >>> -count, count);
        }
    }
}
