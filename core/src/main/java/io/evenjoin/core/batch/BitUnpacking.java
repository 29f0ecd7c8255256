package io.evenjoin.core.batch;

import java.util.Objects;
import sun.misc.Unsafe;

/**
 * Unpacks consecutive numbers of up to {@link #MAX_BITS} bits, four from each word that it loads if they are narrow.
 * Bounds are checked once for each call, since a check for each value would double the cost.
 *
 * <p>Each loop has a method of its own. The command line's JVM never compiles a method again, and would inline nothing
 * in a loop that had not yet run when its method was compiled.
 */
public final class BitUnpacking {
    public static final int MAX_BITS = 56;

    private static final Unsafe UNSAFE = Words.unsafe();
    private static final long BYTES_BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;
    private static final long LONGS_BASE = Unsafe.ARRAY_LONG_BASE_OFFSET;

    private BitUnpacking() {}

    /** Returns the bits from this one on, of which the first {@link #MAX_BITS} are valid. */
    public static long wordAt(byte[] bytes, long bit) {
        return Words.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    }

    public static long valueAt(byte[] bytes, long bit, int widthBits) {
        return wordAt(bytes, bit) & ((1L << widthBits) - 1);
    }

    /** Fills {@code values[from .. to)}. */
    public static void unpack(byte[] bytes, long firstBit, int widthBits, long[] values, int from, int to) {
        check(bytes, firstBit, widthBits, values, from, to);
        int middle = endOfFours(widthBits, from, to);
        unpackFours(bytes, firstBit, widthBits, values, from, middle);
        unpackSingly(bytes, firstBit + (long) widthBits * (middle - from), widthBits, values, middle, to);
    }

    /** Unpacks indexes into the first {@code size} entries, and looks them up in the same pass. */
    public static void unpackEntries(
            byte[] bytes, long firstBit, int widthBits, long[] entries, int size, long[] values, int from, int to) {
        check(bytes, firstBit, widthBits, values, from, to);
        Objects.checkFromIndexSize(0, size, entries.length);
        int middle = endOfFours(widthBits, from, to);
        lookUpFours(bytes, firstBit, widthBits, entries, size, values, from, middle);
        lookUpSingly(
                bytes, firstBit + (long) widthBits * (middle - from), widthBits, entries, size, values, middle, to);
    }

    private static void unpackFours(byte[] bytes, long firstBit, int widthBits, long[] values, int from, int to) {
        long mask = (1L << widthBits) - 1;
        long end = address(to);
        for (long at = address(from), bit = firstBit; at < end; at += 4 * Long.BYTES, bit += 4L * widthBits) {
            long word = uncheckedWordAt(bytes, bit);
            UNSAFE.putLong(values, at, word & mask);
            UNSAFE.putLong(values, at + Long.BYTES, (word >>>= widthBits) & mask);
            UNSAFE.putLong(values, at + 2 * Long.BYTES, (word >>>= widthBits) & mask);
            UNSAFE.putLong(values, at + 3 * Long.BYTES, word >>> widthBits & mask);
        }
    }

    private static void unpackSingly(byte[] bytes, long firstBit, int widthBits, long[] values, int from, int to) {
        long mask = (1L << widthBits) - 1;
        long end = address(to);
        for (long at = address(from), bit = firstBit; at < end; at += Long.BYTES, bit += widthBits) {
            UNSAFE.putLong(values, at, uncheckedWordAt(bytes, bit) & mask);
        }
    }

    private static void lookUpFours(
            byte[] bytes, long firstBit, int widthBits, long[] entries, long size, long[] values, int from, int to) {
        long mask = (1L << widthBits) - 1;
        long end = address(to);
        for (long at = address(from), bit = firstBit; at < end; at += 4 * Long.BYTES, bit += 4L * widthBits) {
            long word = uncheckedWordAt(bytes, bit);
            UNSAFE.putLong(values, at, entry(entries, size, word & mask));
            UNSAFE.putLong(values, at + Long.BYTES, entry(entries, size, (word >>>= widthBits) & mask));
            UNSAFE.putLong(values, at + 2 * Long.BYTES, entry(entries, size, (word >>>= widthBits) & mask));
            UNSAFE.putLong(values, at + 3 * Long.BYTES, entry(entries, size, word >>> widthBits & mask));
        }
    }

    private static void lookUpSingly(
            byte[] bytes, long firstBit, int widthBits, long[] entries, long size, long[] values, int from, int to) {
        long mask = (1L << widthBits) - 1;
        long end = address(to);
        for (long at = address(from), bit = firstBit; at < end; at += Long.BYTES, bit += widthBits) {
            UNSAFE.putLong(values, at, entry(entries, size, uncheckedWordAt(bytes, bit) & mask));
        }
    }

    private static long entry(long[] entries, long size, long index) {
        if (index >= size) {
            throw new IndexOutOfBoundsException();
        }
        return UNSAFE.getLong(entries, address(index));
    }

    private static long uncheckedWordAt(byte[] bytes, long bit) {
        return UNSAFE.getLong(bytes, BYTES_BASE + (bit >>> 3)) >>> (bit & 7);
    }

    private static int endOfFours(int widthBits, int from, int to) {
        return widthBits <= MAX_BITS / 4 ? to - (to - from) % 4 : from;
    }

    private static long address(long index) {
        return LONGS_BASE + index * Long.BYTES;
    }

    private static void check(byte[] bytes, long firstBit, int widthBits, long[] values, int from, int to) {
        Objects.checkFromToIndex(from, to, values.length);
        long endBit = firstBit + (long) widthBits * (to - from);
        Objects.checkFromToIndex(firstBit, endBit, (bytes.length - (long) Long.BYTES) * Byte.SIZE);
    }
}
