package io.evenjoin.core.batch;

import java.lang.reflect.Field;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import sun.misc.Unsafe;

/**
 * Reads, writes, copies and compares byte arrays eight little-endian bytes at a time. Most values are a word or two
 * long, where a call to {@code arraycopy} costs more than the copy. All methods may touch up to
 * {@link BytesColumn#SLACK_BYTES} past the end of a value.
 */
public final class Words {
    /** 2^64 divided by the golden ratio. Multiplying a word by it spreads the word's bits, as in Fibonacci hashing. */
    public static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    /**
     * Unsafe is used because a VarHandle, until it is compiled, is a chain of a dozen calls and doubles the cost of a
     * job's first seconds. Bounds are checked all the same.
     */
    private static final Unsafe UNSAFE = unsafe();

    private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;
    private static final long FLAGS_BASE = Unsafe.ARRAY_BOOLEAN_BASE_OFFSET;

    /** The longest value that is copied or compared as words: five of them, which overlap if it is shorter. */
    private static final int MAX_WORDWISE_BYTES = 5 * Long.BYTES;

    private Words() {}

    public static long get(byte[] bytes, int at) {
        checkRange(bytes, at, Long.BYTES);
        return UNSAFE.getLong(bytes, BASE + at);
    }

    public static void put(byte[] bytes, int at, long word) {
        checkRange(bytes, at, Long.BYTES);
        UNSAFE.putLong(bytes, BASE + at, word);
    }

    /** Reads {@code count} words, each {@code stride} bytes after the previous one. */
    public static void getStrided(byte[] bytes, int first, int stride, int count, long[] words) {
        checkStrided(bytes, first, stride, count);
        long address = BASE + first;
        for (int i = 0; i < count; i++, address += stride) {
            words[i] = UNSAFE.getLong(bytes, address);
        }
    }

    /** Like {@link #getStrided}, but rotates each word to the left, and adds its masked bits to those that are there. */
    static void orStrided(byte[] bytes, int first, int stride, int count, int rotation, long mask, long[] words) {
        checkStrided(bytes, first, stride, count);
        long address = BASE + first;
        for (int i = 0; i < count; i++, address += stride) {
            words[i] |= Long.rotateLeft(UNSAFE.getLong(bytes, address), rotation) & mask;
        }
    }

    /** Reads {@code count} consecutive words. */
    public static void getLongs(byte[] bytes, int first, int count, long[] words) {
        Objects.checkFromIndexSize(first, (long) count * Long.BYTES, bytes.length);
        Objects.checkFromIndexSize(0, count, words.length);
        UNSAFE.copyMemory(bytes, BASE + first, words, Unsafe.ARRAY_LONG_BASE_OFFSET, (long) count * Long.BYTES);
    }

    /** Reads {@code count} consecutive 32-bit integers. */
    public static void getInts(byte[] bytes, int first, int count, long[] values) {
        Objects.checkFromIndexSize(first, (long) count * Integer.BYTES, bytes.length);
        for (int i = 0; i < count; i++) {
            values[i] = UNSAFE.getInt(bytes, BASE + first + (long) i * Integer.BYTES);
        }
    }

    /**
     * Reads the word at {@code offsets[i] + distance} for each {@code i} below {@code count}. Where that is beyond the
     * array, it reads the array's last word.
     */
    static void gather(byte[] bytes, int[] offsets, int distance, int count, long[] words) {
        int last = bytes.length - Long.BYTES;
        if (count > 0 && offsets[count - 1] > last - distance) {
            for (int i = 0; i < count; i++) {
                words[i] = get(bytes, Math.min(offsets[i], last - distance) + distance);
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            words[i] = get(bytes, offsets[i] + distance);
        }
    }

    /**
     * Writes four consecutive words of a record, from {@code words[word][i]} on, for each {@code i} in
     * {@code [from, to)}. The record begins at {@code places[i]}.
     */
    static void scatter(long[][] words, int word, int[] places, int from, int to, byte[] bytes) {
        int distance = word * Long.BYTES;
        long[] first = words[word];
        long[] second = words[word + 1];
        long[] third = words[word + 2];
        long[] fourth = words[word + 3];
        for (int i = from; i < to; i++) {
            int at = places[i] + distance;
            checkRange(bytes, at, 4 * Long.BYTES);
            long address = BASE + at;
            UNSAFE.putLong(bytes, address, first[i]);
            UNSAFE.putLong(bytes, address + Long.BYTES, second[i]);
            UNSAFE.putLong(bytes, address + 2 * Long.BYTES, third[i]);
            UNSAFE.putLong(bytes, address + 3 * Long.BYTES, fourth[i]);
        }
    }

    /**
     * Prefetches the bytes at {@code places[i] + distance} by reading them, since Java has no prefetch instruction.
     * That pays before scattered writes: a processor overlaps the cache misses of many reads, but of only a few writes.
     *
     * @return a sum that the caller must store, or the compiler would leave the reads out
     */
    static int prefetch(int[] places, int from, int to, int distance, byte[] bytes) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += bytes[places[i] + distance];
        }
        return sum;
    }

    /** Whether any of the first words is not zero. */
    public static boolean any(long[] words, int count) {
        long all = 0;
        for (int i = 0; i < count; i++) {
            all |= words[i];
        }
        return all != 0;
    }

    /** Reads booleans as 0 or 1. Plain Java would compile to a branch on each, which is often mispredicted. */
    public static void getBits(boolean[] flags, int from, int count, long[] bits) {
        Objects.checkFromIndexSize(from, count, flags.length);
        for (int i = 0; i < count; i++) {
            bits[i] = UNSAFE.getByte(flags, FLAGS_BASE + from + i);
        }
    }

    /** Reads one boolean as {@link #getBits} does. */
    public static long getBit(boolean[] flags, int index) {
        return UNSAFE.getByte(flags, FLAGS_BASE + Objects.checkIndex(index, flags.length));
    }

    /** Sets one flag as {@link #putBits} does. */
    public static void putBit(boolean[] flags, int index, int bit) {
        UNSAFE.putByte(flags, FLAGS_BASE + Objects.checkIndex(index, flags.length), (byte) (bit & 1));
    }

    /** Sets flags to the lowest bit of each word, without a branch. Returns whether any is set. */
    public static boolean putBits(long[] bits, int count, boolean[] flags) {
        Objects.checkFromIndexSize(0, count, flags.length);
        long any = 0;
        for (int i = 0; i < count; i++) {
            UNSAFE.putByte(flags, FLAGS_BASE + i, (byte) (bits[i] & 1));
            any |= bits[i];
        }
        return (any & 1) != 0;
    }

    /** Keeps the first {@code bytes} bytes of a word, from none to all eight. */
    public static long mask(int bytes) {
        return ~(-1L << (bytes << 2) << (bytes << 2));
    }

    /** Copies exactly {@code length} bytes, leaving those after them as they were. */
    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length < Long.BYTES) {
            long mask = mask(length);
            put(target, to, (get(source, from) & mask) | (get(target, to) & ~mask));
        } else if (length <= MAX_WORDWISE_BYTES) {
            checkRange(source, from, length);
            checkRange(target, to, length);
            int last = length - Long.BYTES;
            copyWord(source, from, target, to, 0);
            copyWord(source, from, target, to, last);
            if (last > Long.BYTES) {
                copyWord(source, from, target, to, Long.BYTES);
                copyWord(source, from, target, to, Math.min(2 * Long.BYTES, last));
                copyWord(source, from, target, to, Math.min(3 * Long.BYTES, last));
            }
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    /**
     * Copies a value to where nothing follows it yet. It may overwrite the slack, and so has no branch on a short
     * length.
     */
    public static void copyWithSlack(byte[] source, int from, byte[] target, int to, int length) {
        if (length > BytesColumn.SLACK_BYTES) {
            copy(source, from, target, to, length);
            return;
        }
        checkRange(source, from, BytesColumn.SLACK_BYTES);
        checkRange(target, to, BytesColumn.SLACK_BYTES);
        copyWord(source, from, target, to, 0);
        copyWord(source, from, target, to, Long.BYTES);
        copyWord(source, from, target, to, 2 * Long.BYTES);
        copyWord(source, from, target, to, 3 * Long.BYTES);
    }

    public static boolean equal(byte[] a, int fromA, byte[] b, int fromB, int length) {
        if (length < Long.BYTES) {
            return ((get(a, fromA) ^ get(b, fromB)) & mask(length)) == 0;
        }
        if (length > MAX_WORDWISE_BYTES) {
            return Arrays.equals(a, fromA, fromA + length, b, fromB, fromB + length);
        }
        checkRange(a, fromA, length);
        checkRange(b, fromB, length);
        int last = length - Long.BYTES;
        long difference = difference(a, fromA, b, fromB, 0) | difference(a, fromA, b, fromB, last);
        if (last > Long.BYTES) {
            difference |= difference(a, fromA, b, fromB, Long.BYTES)
                    | difference(a, fromA, b, fromB, Math.min(2 * Long.BYTES, last))
                    | difference(a, fromA, b, fromB, Math.min(3 * Long.BYTES, last));
        }
        return difference == 0;
    }

    private static void copyWord(byte[] source, int from, byte[] target, int to, int offset) {
        UNSAFE.putLong(target, BASE + to + offset, UNSAFE.getLong(source, BASE + from + offset));
    }

    private static long difference(byte[] a, int fromA, byte[] b, int fromB, int offset) {
        return UNSAFE.getLong(a, BASE + fromA + offset) ^ UNSAFE.getLong(b, BASE + fromB + offset);
    }

    private static void checkStrided(byte[] bytes, int first, int stride, int count) {
        if (count > 0 && ((first | stride) < 0 || first + (long) stride * (count - 1) + Long.BYTES > bytes.length)) {
            throw new IndexOutOfBoundsException(first);
        }
    }

    /** Checks a range of a positive length, with a single branch. */
    private static void checkRange(byte[] bytes, int at, int length) {
        if (Integer.toUnsignedLong(at) > bytes.length - length) {
            throw new IndexOutOfBoundsException(at);
        }
    }

    static Unsafe unsafe() {
        if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
            throw new UnsupportedOperationException("evenjoin needs a little-endian processor");
        }
        try {
            Field field = Unsafe.class.getDeclaredField("theUnsafe");
            field.setAccessible(true);
            return (Unsafe) field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This JVM has no sun.misc.Unsafe, which Spark needs too", e);
        }
    }
}
