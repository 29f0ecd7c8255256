package io.evenjoin.storage.parquet;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The encoded pages of one row group, one after another in blocks that are used again once it has been written. Pages
 * live for seconds, so if each were an array, the garbage collector would copy nearly all of them.
 */
final class PageMemory {
    /**
     * A block is a little under a power of two, so that blocks and their object headers fill a region of the heap
     * without a gap.
     */
    private static final int BLOCK_BYTES = (128 << 10) - 64;

    /**
     * The free blocks of all writers in the process. The references are weak, so the garbage collector can take an idle
     * block.
     */
    private static final Deque<WeakReference<byte[]>> FREE = new ConcurrentLinkedDeque<>();

    private final List<byte[]> blocks = new ArrayList<>();
    private long size;

    /** The offset that the next bytes will have. */
    long size() {
        return size;
    }

    void add(byte[] bytes, int from, int length) {
        for (int done = 0, step; done < length; done += step, size += step) {
            int at = (int) (size % BLOCK_BYTES);
            if (at == 0) {
                blocks.add(freeBlock());
            }
            step = Math.min(length - done, BLOCK_BYTES - at);
            System.arraycopy(bytes, from + done, blocks.get(blocks.size() - 1), at, step);
        }
    }

    void writeTo(OutputStream out, long offset, int length) throws IOException {
        for (int done = 0, step; done < length; done += step) {
            int at = (int) ((offset + done) % BLOCK_BYTES);
            step = Math.min(length - done, BLOCK_BYTES - at);
            out.write(blocks.get((int) ((offset + done) / BLOCK_BYTES)), at, step);
        }
    }

    /** Gives up the blocks. Their pages cannot be written afterwards. */
    void release() {
        blocks.forEach(block -> FREE.push(new WeakReference<>(block)));
        blocks.clear();
    }

    private static byte[] freeBlock() {
        for (WeakReference<byte[]> free = FREE.poll(); free != null; free = FREE.poll()) {
            byte[] block = free.get();
            if (block != null) {
                return block;
            }
        }
        return new byte[BLOCK_BYTES];
    }
}
