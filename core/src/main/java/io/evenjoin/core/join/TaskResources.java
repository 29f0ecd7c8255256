package io.evenjoin.core.join;

import io.evenjoin.core.batch.ArrayPool;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.spec.JoinSpec;

/**
 * What a task gives the join: the memory that it was granted, of which a third holds serialised frames; a spill file
 * for whatever does not fit; and a way to learn that it has been killed.
 */
public final class TaskResources implements AutoCloseable {
    /** The kernel's memory for each row: hashes, hash table cells, group ids and positions. */
    private static final int KERNEL_BYTES_PER_ROW = 32;

    /** Working memory is capped, because a batch's columns are Java arrays. */
    private static final long MAX_WORKING_BYTES = 1 << 30;

    private final long memoryBytes;
    private final SpillFile spillFile;
    private final Runnable stopIfKilled;
    private final ReusedArrays arrays;
    private long heldBytes;

    /** @param stopIfKilled throws once the task is to stop */
    public TaskResources(long memoryBytes, SpillFile.Disk disk, Runnable stopIfKilled) {
        this(memoryBytes, disk, stopIfKilled, new ReusedArrays());
    }

    /** @param arrays those of the task's previous work unit, which must have ended */
    public TaskResources(long memoryBytes, SpillFile.Disk disk, Runnable stopIfKilled, ReusedArrays arrays) {
        this.arrays = arrays;
        this.memoryBytes = memoryBytes;
        this.spillFile = new SpillFile(disk);
        this.stopIfKilled = stopIfKilled;
    }

    /** Returns the memory that it takes to join rows of this size without spilling. */
    public static long memoryFor(long rows, long bytes) {
        return 3 * Math.max(bytes + bytes / 8 + 1024, workingBytes(rows, bytes) / 2 + 1);
    }

    static long workingBytes(long rows, long bytes) {
        return bytes + rows * KERNEL_BYTES_PER_ROW;
    }

    /** Returns the memory for deserialised rows and the kernel's arrays. */
    long workingBytes() {
        return Math.min(memoryBytes - memoryBytes / 3, MAX_WORKING_BYTES);
    }

    public long spilledBytes() {
        return spillFile.sizeBytes();
    }

    boolean canHold(int bytes) {
        return heldBytes + bytes <= memoryBytes / 3;
    }

    boolean tryHold(int bytes) {
        boolean fits = canHold(bytes);
        heldBytes += fits ? bytes : 0;
        return fits;
    }

    void release(int bytes) {
        heldBytes -= bytes;
    }

    ReusedArrays arrays() {
        return arrays;
    }

    SpillFile spillFile() {
        return spillFile;
    }

    /**
     * Throws if the task has been killed. Every loop that can run long without output calls this, for each frame or
     * outer row.
     */
    void stopIfKilled() {
        stopIfKilled.run();
    }

    @Override
    public void close() {
        spillFile.close();
    }

    /**
     * The large arrays that a task's buckets use one after another. A new array would be zeroed through memory first,
     * and a few hundred of them make the garbage collector run. They are part of each bucket's working memory.
     */
    public static final class ReusedArrays {
        private static final byte[] NONE = {};
        private static final int MIN_DROPPED = 1 << 20;

        private final byte[][] parts = {NONE, NONE};
        private int[][] hashes = new int[2][0];
        private char[][] partOfRow = new char[2][0];
        private GroupByHash keyTable;

        /** Returns an array of at least this size for a side's parts. Its content is undefined. */
        byte[] parts(Side side, int bytes) {
            releaseParts(side);
            parts[side.ordinal()] = ArrayPool.borrow(bytes);
            return parts[side.ordinal()];
        }

        /** Leaves a side's array to the next bucket or task. */
        void releaseParts(Side side) {
            ArrayPool.release(parts[side.ordinal()]);
            parts[side.ordinal()] = NONE;
        }

        int[] hashes(Side side, int rows) {
            if (!suits(hashes[side.ordinal()].length, rows)) {
                hashes[side.ordinal()] = new int[roomFor(rows)];
            }
            return hashes[side.ordinal()];
        }

        char[] partOfRow(Side side, int rows) {
            if (!suits(partOfRow[side.ordinal()].length, rows)) {
                partOfRow[side.ordinal()] = new char[roomFor(rows)];
            }
            return partOfRow[side.ordinal()];
        }

        GroupByHash keyTable(JoinSpec spec) {
            keyTable = keyTable == null ? spec.newKeyTable() : keyTable;
            return keyTable;
        }

        /** Lets go of the arrays, unless they fit in this much memory. */
        void keepWithin(long bytes) {
            long tableBytes = keyTable == null ? 0 : keyTable.heldBytes();
            long rowBytes = (Integer.BYTES + Character.BYTES) * ((long) hashes[0].length + hashes[1].length);
            if ((long) parts[0].length + parts[1].length + rowBytes + tableBytes > bytes) {
                parts[0] = NONE;
                parts[1] = NONE;
                hashes = new int[2][0];
                partOfRow = new char[2][0];
                keyTable = null;
            }
        }

        /**
         * Whether an array can be used again. One that is much too large would hold memory that the other side may
         * need.
         */
        private static boolean suits(int length, int needed) {
            return length >= needed && length - needed <= needed / 8 + MIN_DROPPED;
        }

        /** The size of a new array. Buckets are about equally large, so a small margin lets the next one use it too. */
        private static int roomFor(int size) {
            return (int) Math.min(Integer.MAX_VALUE - Long.BYTES, size + size / 16L);
        }
    }
}
