package io.evenjoin.core.batch;

import java.util.Objects;
import sun.misc.Unsafe;

/**
 * Picks some of a bit-packed run's dictionary ids without unpacking the others, and packs ids again. The arrays' bounds
 * are checked once for each call, as in {@link BitUnpacking}. That relies on the positions to ascend.
 */
public final class PackedIds {
    private static final Unsafe UNSAFE = Words.unsafe();
    private static final long BYTES = Unsafe.ARRAY_BYTE_BASE_OFFSET;
    private static final long INTS = Unsafe.ARRAY_INT_BASE_OFFSET;
    private static final long LONGS = Unsafe.ARRAY_LONG_BASE_OFFSET;

    private PackedIds() {}

    /**
     * Sets {@code values[i]} to the entry whose id is at {@code positions[i]}, for each {@code i} in {@code [from, to)}.
     *
     * @param zeroBit where the id at position zero would begin
     * @param size how many entries there are
     */
    public static void pickEntries(
            byte[] bytes,
            long zeroBit,
            int width,
            int[] positions,
            int from,
            int to,
            long[] entries,
            int size,
            long[] values) {
        check(bytes, zeroBit, width, positions, from, to);
        Objects.checkFromToIndex(from, to, values.length);
        Objects.checkFromIndexSize(0, size, entries.length);
        long mask = (1L << width) - 1;
        for (int i = from; i < to; i++) {
            long id = wordAt(bytes, zeroBit + (long) intAt(positions, i) * width) & mask;
            if (id >= size) {
                throw new IndexOutOfBoundsException();
            }
            UNSAFE.putLong(values, LONGS + (long) i * Long.BYTES, UNSAFE.getLong(entries, LONGS + id * Long.BYTES));
        }
    }

    /**
     * Likewise, but it puts new ids in the target from {@code at} on. An id whose new one is negative gets the next.
     *
     * @param used how many new ids there are
     * @return the same afterwards
     */
    public static int pickRenumbered(
            byte[] bytes,
            long zeroBit,
            int width,
            int[] positions,
            int from,
            int to,
            int[] newIds,
            int used,
            int[] target,
            int at) {
        check(bytes, zeroBit, width, positions, from, to);
        Objects.checkFromIndexSize(at, to - from, target.length);
        long mask = (1L << width) - 1;
        long size = newIds.length;
        long start = INTS + (long) (at - from) * Integer.BYTES;
        int next = used;
        for (int i = from; i < to; i++) {
            long old = wordAt(bytes, zeroBit + (long) intAt(positions, i) * width) & mask;
            if (old >= size) {
                throw new IndexOutOfBoundsException();
            }
            int id = intAt(newIds, old);
            if (id < 0) {
                id = next++;
                UNSAFE.putInt(newIds, INTS + old * Integer.BYTES, id);
            }
            UNSAFE.putInt(target, start + (long) i * Integer.BYTES, id);
        }
        return next;
    }

    /** Packs {@code ids[from .. to)}, a multiple of eight, and may overwrite the next 16 bytes too. */
    public static void pack(int[] ids, int from, int to, int width, byte[] target, int at) {
        Objects.checkFromToIndex(from, to, ids.length);
        Objects.checkFromIndexSize(at, (to - from + 7L) / Byte.SIZE * width + 2 * Long.BYTES, target.length);
        if (width <= Byte.SIZE) {
            packNarrow(ids, from, (to - from) / Byte.SIZE, width, target, at);
        } else if (width <= Short.SIZE) {
            packMiddling(ids, from, (to - from) / Byte.SIZE, width, target, at);
        } else {
            packWide(ids, from, to, width, target, at);
        }
    }

    /** Each load has two ids, so that the even ones gather in the low half of a word, and the odd ones in the high half. */
    private static void packNarrow(int[] ids, int from, int groups, int width, byte[] target, int at) {
        for (int group = 0; group < groups; group++) {
            long first = from + (long) group * Byte.SIZE;
            long word = four(ids, first, width) | four(ids, first + 4, width) << (4 * width);
            UNSAFE.putLong(target, BYTES + at + (long) group * width, word);
        }
    }

    private static void packMiddling(int[] ids, int from, int groups, int width, byte[] target, int at) {
        for (int group = 0; group < groups; group++) {
            long first = from + (long) group * Byte.SIZE;
            long low = two(ids, first, width) | two(ids, first + 2, width) << (2 * width);
            long high = two(ids, first + 4, width) | two(ids, first + 6, width) << (2 * width);
            long address = BYTES + at + (long) group * width;
            // Two shifts, because Java takes one of 64 bits for none.
            UNSAFE.putLong(target, address, low | high << 1 << (4 * width - 1));
            UNSAFE.putLong(target, address + Long.BYTES, high >>> (Long.SIZE - 4 * width));
        }
    }

    private static void packWide(int[] ids, int from, int to, int width, byte[] target, int at) {
        long pending = 0;
        long address = BYTES + at;
        for (int i = from, bits = 0; i < to; i++) {
            pending |= (long) intAt(ids, i) << bits;
            UNSAFE.putLong(target, address, pending);
            bits += width;
            address += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
    }

    /** For ids of up to eight bits. */
    private static long four(int[] ids, long first, int width) {
        long halves = pairAt(ids, first) | pairAt(ids, first + 2) << (2 * width);
        return (halves & 0xffffffffL) | halves >>> (Integer.SIZE - width);
    }

    /** For ids of up to 16 bits. */
    private static long two(int[] ids, long first, int width) {
        long halves = pairAt(ids, first);
        return (halves | halves >>> (Integer.SIZE - width)) & 0xffffffffL;
    }

    private static long pairAt(int[] ints, long index) {
        return UNSAFE.getLong(ints, INTS + index * Integer.BYTES);
    }

    private static int intAt(int[] ints, long index) {
        return UNSAFE.getInt(ints, INTS + index * Integer.BYTES);
    }

    private static long wordAt(byte[] bytes, long bit) {
        return UNSAFE.getLong(bytes, BYTES + (bit >>> 3)) >>> (bit & 7);
    }

    private static void check(byte[] bytes, long zeroBit, int width, int[] positions, int from, int to) {
        if (from < to) {
            Objects.checkFromToIndex(
                    zeroBit + (long) positions[from] * width,
                    zeroBit + (long) positions[to - 1] * width,
                    (bytes.length - (long) Long.BYTES) * Byte.SIZE);
        }
    }
}
