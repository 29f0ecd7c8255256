package io.evenjoin.core.join;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.function.Supplier;

/** The memory that a task was granted, and the file that takes whatever does not fit. A third holds packed blocks. */
public final class Workspace implements AutoCloseable {
    /** Hashes, table cells, group numbers and positions. */
    private static final int KERNEL_BYTES_PER_ROW = 32;

    /** A batch's columns are Java arrays. */
    private static final long MAX_WORKING_BYTES = 1 << 30;

    private final long memoryBytes;
    private final Supplier<File> newFile;
    private long heldBytes;
    private long spilledBytes;
    private File file;
    private RandomAccessFile spill;

    public Workspace(long memoryBytes, Supplier<File> newFile) {
        this.memoryBytes = memoryBytes;
        this.newFile = newFile;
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
        return spilledBytes;
    }

    boolean tryHold(int bytes) {
        boolean fits = heldBytes + bytes <= memoryBytes / 3;
        heldBytes += fits ? bytes : 0;
        return fits;
    }

    void release(int bytes) {
        heldBytes -= bytes;
    }

    /** Returns where the bytes went. */
    public long spill(byte[] bytes) {
        try {
            if (spill == null) {
                file = newFile.get();
                spill = new RandomAccessFile(file, "rw");
            }
            spill.seek(spilledBytes);
            spill.write(bytes);
            spilledBytes += bytes.length;
            return spilledBytes - bytes.length;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot spill to " + file, e);
        }
    }

    public byte[] read(long offset, int length) {
        try {
            byte[] bytes = new byte[length];
            spill.seek(offset);
            spill.readFully(bytes);
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read back " + file, e);
        }
    }

    @Override
    public void close() {
        try {
            if (spill != null) {
                spill.close();
                Files.deleteIfExists(file.toPath());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot remove " + file, e);
        }
    }
}
