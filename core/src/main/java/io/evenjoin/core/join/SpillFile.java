package io.evenjoin.core.join;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;

/**
 * A temporary file of records that are read back in any order; it is made when the first is appended. Each record is
 * encrypted by itself, and follows its length.
 */
public final class SpillFile implements AutoCloseable {
    private final Disk disk;
    private File file;
    private RandomAccessFile records;
    private long sizeBytes;

    /** Where temporary files go, and how their content is protected. */
    @FunctionalInterface
    public interface Disk {
        File newFile();

        default byte[] encrypt(byte[] plain) throws IOException {
            return plain;
        }

        default byte[] decrypt(byte[] stored) throws IOException {
            return stored;
        }

        /** Called with the size of each record, in memory and in the file. */
        default void spilled(long plainBytes, long storedBytes) {}
    }

    public SpillFile(Disk disk) {
        this.disk = disk;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Returns the record's position. */
    public long append(byte[] record) {
        try {
            if (records == null) {
                file = disk.newFile();
                records = new RandomAccessFile(file, "rw");
            }
            byte[] stored = disk.encrypt(record);
            long position = sizeBytes;
            records.seek(position);
            records.write(
                    ByteBuffer.allocate(Integer.BYTES).putInt(stored.length).array());
            records.write(stored);
            sizeBytes += Integer.BYTES + stored.length;
            disk.spilled(record.length, sizeBytes - position);
            return position;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot spill to " + file, e);
        }
    }

    public byte[] read(long position) {
        try {
            records.seek(position);
            return disk.decrypt(
                    readBytes(ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read back " + file, e);
        }
    }

    @Override
    public void close() {
        try {
            if (records != null) {
                records.close();
                Files.deleteIfExists(file.toPath());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot remove " + file, e);
        }
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[length];
        records.readFully(bytes);
        return bytes;
    }
}
