package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Words;

/** Packs unsigned numbers, lowest bit first, as all of Parquet's current encodings do. */
final class BitPacking {
    static final int MAX_TABLE_BITS = Long.SIZE / 4;

    /** The most bits that one store can add: a word, less the byte that the previous store may have left unfinished. */
    private static final int BITS_PER_STORE = Long.SIZE - Byte.SIZE;

    private BitPacking() {}

    /** Appends {@code values[from .. to)}, a multiple of eight, with that many bits each. */
    static void pack(long[] values, int from, int to, int width, ByteList out) {
        int at = out.extend((long) (to - from) / Byte.SIZE * width);
        if (width <= BITS_PER_STORE / 4) {
            packFourAtOnce(values, from, to, width, out.array(), at);
        } else if (width <= BITS_PER_STORE / 2) {
            packTwoAtOnce(values, from, to, width, out.array(), at);
        } else {
            packSingly(values, from, to, width, out.array(), at);
        }
    }

    /**
     * Appends the table's value for each of {@code indexes[from .. to)}, a multiple of eight. Eight values fill whole
     * bytes, so no group waits for the one before it.
     *
     * @param width at most {@link #MAX_TABLE_BITS}
     */
    static void pack(int[] table, int[] indexes, int from, int to, int width, ByteList out) {
        int start = out.extend((long) (to - from) / Byte.SIZE * width);
        byte[] target = out.array();
        for (int i = from, at = start; i < to; i += Byte.SIZE, at += width) {
            long low = four(table, indexes, i, width);
            long high = four(table, indexes, i + 4, width);
            // Two shifts, because Java takes one of 64 bits for none.
            Words.put(target, at, low | high << 1 << (4 * width - 1));
            Words.put(target, at + Long.BYTES, high >>> (Long.SIZE - 4 * width));
        }
    }

    private static long four(int[] table, int[] indexes, int at, int width) {
        long low = table[indexes[at]] | (long) table[indexes[at + 1]] << width;
        long high = table[indexes[at + 2]] | (long) table[indexes[at + 3]] << width;
        return low | high << (2 * width);
    }

    private static void packFourAtOnce(long[] values, int from, int to, int width, byte[] target, int start) {
        long pending = 0;
        for (int i = from, at = start, bits = 0; i < to; i += 4) {
            long low = values[i] | values[i + 1] << width;
            long high = values[i + 2] | values[i + 3] << width;
            pending |= (low | high << (2 * width)) << bits;
            Words.put(target, at, pending);
            bits += 4 * width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
    }

    private static void packTwoAtOnce(long[] values, int from, int to, int width, byte[] target, int start) {
        long pending = 0;
        for (int i = from, at = start, bits = 0; i < to; i += 2) {
            pending |= (values[i] | values[i + 1] << width) << bits;
            Words.put(target, at, pending);
            bits += 2 * width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
    }

    /** Packs one value at a time. The bits that overflow a word begin the next one. */
    private static void packSingly(long[] values, int from, int to, int width, byte[] target, int start) {
        long pending = 0;
        int at = start;
        for (int i = from, bits = 0; i < to; i++) {
            long word = pending | values[i] << bits;
            Words.put(target, at, word);
            long overflow = values[i] >>> 1 >>> (Long.SIZE - 1 - bits);
            bits += width;
            long isFull = -(bits >>> 6);
            pending = (overflow & isFull) | (word & ~isFull);
            at += (int) isFull & Long.BYTES;
            bits &= Long.SIZE - 1;
        }
        Words.put(target, at, pending);
    }
}
