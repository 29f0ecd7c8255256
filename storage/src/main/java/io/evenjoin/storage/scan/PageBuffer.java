package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.ArrayPool;
import java.util.Arrays;

/**
 * Holds one array of bytes at a time, which it borrows from the {@link ArrayPool}. So the columns of a task, and the
 * tasks of a thread, reuse each other's arrays.
 */
final class PageBuffer {
    private static final byte[] NONE = {};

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
        byte[] target = fits ? bytes : ArrayPool.borrow(needed);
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
        if (Thread.currentThread().equals(writer)) {
            ArrayPool.release(bytes);
        }
        bytes = NONE;
    }
}
