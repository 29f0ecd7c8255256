package io.evenjoin.core.join;

/**
 * What a task gives the join: the memory that it was granted, of which a third holds packed blocks; a file for whatever
 * does not fit; and a way to learn that it has been killed.
 */
public final class TaskResources implements AutoCloseable {
    /** Hashes, table cells, group numbers and positions. */
    private static final int KERNEL_BYTES_PER_ROW = 32;

    /** A batch's columns are Java arrays. */
    private static final long MAX_WORKING_BYTES = 1 << 30;

    private final long memoryBytes;
    private final SpillFile spillFile;
    private final Runnable stopIfKilled;
    private long heldBytes;

    /** @param stopIfKilled throws once the task is to stop */
    public TaskResources(long memoryBytes, SpillFile.Disk disk, Runnable stopIfKilled) {
        this.memoryBytes = memoryBytes;
        this.spillFile = new SpillFile(disk);
        this.stopIfKilled = stopIfKilled;
    }

    /** The memory with which rows of this size are joined without spilling. */
    public static long memoryFor(long rows, long bytes) {
        return 3 * Math.max(bytes + bytes / 8 + 1024, workingBytes(rows, bytes) / 2 + 1);
    }

    static long workingBytes(long rows, long bytes) {
        return bytes + rows * KERNEL_BYTES_PER_ROW;
    }

    /** The memory for unpacked rows and the kernel's arrays. */
    long workingBytes() {
        return Math.min(memoryBytes - memoryBytes / 3, MAX_WORKING_BYTES);
    }

    public long spilledBytes() {
        return spillFile.sizeBytes();
    }

    boolean tryHold(int bytes) {
        boolean fits = heldBytes + bytes <= memoryBytes / 3;
        heldBytes += fits ? bytes : 0;
        return fits;
    }

    void release(int bytes) {
        heldBytes -= bytes;
    }

    SpillFile spillFile() {
        return spillFile;
    }

    /** Every loop that can run long without yielding a piece calls this, for each block or each outer row. */
    void stopIfKilled() {
        stopIfKilled.run();
    }

    @Override
    public void close() {
        spillFile.close();
    }
}
