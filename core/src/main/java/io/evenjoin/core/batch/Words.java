package io.evenjoin.core.batch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Eight bytes at a time in byte arrays. Most values are a word or two long, where a call to {@code arraycopy} costs more
 * than the copy. All of these may touch up to {@link BytesColumn#SLACK_BYTES} past the end of a value.
 */
public final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long get(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    public static void put(byte[] bytes, int at, long word) {
        LONGS.set(bytes, at, word);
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
}
