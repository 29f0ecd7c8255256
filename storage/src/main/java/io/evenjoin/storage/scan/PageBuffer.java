package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Holds one array of bytes at a time, which it borrows from its thread's pool. So the columns of a task, and the tasks
 * of a thread, reuse each other's arrays. The pool refers to them weakly: an array that nobody holds is charged to no
 * task, and so must not outlive a collection of its part of the heap.
 */
final class PageBuffer {
    private static final byte[] NONE = {};
    private static final int MIN_BYTES = 256;
    private static final int SIZES_PER_DOUBLING = 8;

    /** The free arrays, by length. The latest of a length is used first, since it may still be in the cache. */
    private static final ThreadLocal<NavigableMap<Integer, Deque<WeakReference<byte[]>>>> FREE =
            ThreadLocal.withInitial(TreeMap::new);

    private byte[] bytes = NONE;
    private volatile Thread writer;

    byte[] bytes() {
        return bytes;
    }

    /** Returns room for that many bytes, and discards what the buffer held. */
    ByteCursor reserve(int length) {
        reserve(length, 0, 0);
        return new ByteCursor(bytes, 0, length);
    }

    /** Makes room for that many bytes, and moves the {@code kept} bytes at {@code from} to their start. */
    void reserve(int length, int from, int kept) {
        MalformedFileException.check(length >= 0, "a page has a negative length");
        writer = Thread.currentThread();
        int needed = Math.addExact(length, SLACK_BYTES);
        boolean fits = needed <= bytes.length && bytes.length - needed <= PageReader.OVERSIZED_BYTES;
        byte[] target = fits ? bytes : borrow(needed);
        System.arraycopy(bytes, from, target, 0, kept);
        if (!fits) {
            release();
            bytes = target;
        }
        // Values are copied with the slack behind them, which must not show what another task has read.
        Arrays.fill(bytes, length, needed, (byte) 0);
    }

    /** Copies a cursor's next bytes, and moves it past them. */
    ByteCursor copy(ByteCursor source, int length) {
        int start = source.advance(length);
        ByteCursor copy = reserve(length);
        System.arraycopy(source.bytes(), start, bytes, 0, length);
        return copy;
    }

    /**
     * Gives the array up. A killed task may be closed by another thread while it still writes, so only the writer's
     * own thread reuses the array.
     */
    void release() {
        if (bytes.length > 0 && Thread.currentThread().equals(writer)) {
            Deque<WeakReference<byte[]>> free = FREE.get().computeIfAbsent(bytes.length, any -> new ArrayDeque<>());
            free.push(new WeakReference<>(bytes));
        }
        bytes = NONE;
    }

    private static byte[] borrow(int needed) {
        int step = Math.max(MIN_BYTES, Integer.highestOneBit(needed) / SIZES_PER_DOUBLING);
        // Each maximum guards against an overflow.
        int size = Math.max(needed, (needed + step - 1) & -step);
        int largest = Math.max(size, size + Math.min(size / 2, PageReader.OVERSIZED_BYTES));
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
}
