package io.evenjoin.core.batch;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Each thread's free arrays of bytes, which its tasks use one after another. A new array that outlives a young
 * collection is copied to pages that the heap has never touched, and that costs more than filling it does.
 *
 * <p>The pool refers to them weakly: an array that nobody holds is charged to no task, and so must not outlive a
 * collection of its part of the heap.
 */
public final class ArrayPool {
    private static final int MIN_BYTES = 256;
    private static final int SIZES_PER_DOUBLING = 16;

    /** A large array is at most this much, or an eighth, larger than was asked for. */
    private static final int SPARE_BYTES = 4 << 20;

    /** The free arrays, by length. The latest of a length is used first, since it may still be in the cache. */
    private static final ThreadLocal<NavigableMap<Integer, Deque<WeakReference<byte[]>>>> FREE =
            ThreadLocal.withInitial(TreeMap::new);

    private ArrayPool() {}

    /** Returns an array of at least this size. Its content is undefined. */
    public static byte[] borrow(int bytes) {
        int step = Math.max(MIN_BYTES, Integer.highestOneBit(bytes) / SIZES_PER_DOUBLING);
        // Each outer maximum guards against an overflow.
        int size = Math.max(bytes, (bytes + step - 1) & -step);
        int largest = Math.max(size, size + Math.max(size / 8, Math.min(size / 2, SPARE_BYTES)));
        for (Deque<WeakReference<byte[]>> free :
                FREE.get().subMap(size, true, largest, true).values()) {
            while (!free.isEmpty()) {
                byte[] array = free.pop().get();
                if (array != null) {
                    return array;
                }
            }
        }
        return new byte[size];
    }

    /** Gives back an array that was borrowed. Nothing may read or write it afterwards. */
    public static void release(byte[] array) {
        if (array.length >= MIN_BYTES) {
            FREE.get().computeIfAbsent(array.length, any -> new ArrayDeque<>()).push(new WeakReference<>(array));
        }
    }
}
