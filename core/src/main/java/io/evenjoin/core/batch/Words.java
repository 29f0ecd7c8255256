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
    /**
     * Unsafe is used because a VarHandle, until it is compiled, is a chain of a dozen calls and doubles the cost of a
     * job's first seconds. Bounds are checked all the same.
     */
    private static final Unsafe UNSAFE = unsafe();

    private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;
    private static final long FLAGS_BASE = Unsafe.ARRAY_BOOLEAN_BASE_OFFSET;

    private Words() {}

    public static long get(byte[] bytes, int at) {
        if (at < 0 || at > bytes.length - Long.BYTES) {
            throw new IndexOutOfBoundsException(at);
        }
        return UNSAFE.getLong(bytes, BASE + at);
    }

    public static void put(byte[] bytes, int at, long word) {
        if (at < 0 || at > bytes.length - Long.BYTES) {
            throw new IndexOutOfBoundsException(at);
        }
        UNSAFE.putLong(bytes, BASE + at, word);
    }

    /** Reads a flag as 0 or 1. The compiler would branch on it, and mispredict. */
    public static long bit(boolean[] flags, int at) {
        return UNSAFE.getByte(flags, FLAGS_BASE + Objects.checkIndex(at, flags.length));
    }

    /** Sets a flag to the lowest bit of a word, without a branch. */
    public static void putBit(boolean[] flags, int at, long word) {
        UNSAFE.putByte(flags, FLAGS_BASE + Objects.checkIndex(at, flags.length), (byte) (word & 1));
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
        } else if (length <= 2 * Long.BYTES) {
            int last = length - Long.BYTES;
            put(target, to, get(source, from));
            put(target, to + last, get(source, from + last));
        } else if (length <= 5 * Long.BYTES) {
            int last = length - Long.BYTES;
            int third = Math.min(2 * Long.BYTES, last);
            int fourth = Math.min(3 * Long.BYTES, last);
            put(target, to, get(source, from));
            put(target, to + Long.BYTES, get(source, from + Long.BYTES));
            put(target, to + third, get(source, from + third));
            put(target, to + fourth, get(source, from + fourth));
            put(target, to + last, get(source, from + last));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    public static boolean equal(byte[] a, int fromA, byte[] b, int fromB, int length) {
        if (length < Long.BYTES) {
            return ((get(a, fromA) ^ get(b, fromB)) & mask(length)) == 0;
        }
        if (length <= 2 * Long.BYTES) {
            int last = length - Long.BYTES;
            return ((get(a, fromA) ^ get(b, fromB)) | (get(a, fromA + last) ^ get(b, fromB + last))) == 0;
        }
        return Arrays.equals(a, fromA, fromA + length, b, fromB, fromB + length);
    }

    private static Unsafe unsafe() {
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
