package io.evenjoin.core.join;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.zip.CRC32C;

/**
 * A temporary file of records that are read back in any order; it is made when the first is appended. Each record is
 * encrypted by itself, and follows its length and its checksum. A damaged one fails the task, which then runs again.
 */
public final class SpillFile implements AutoCloseable {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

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
            records.write(ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(stored.length)
                    .putInt(checksum(position, stored))
                    .array());
            records.write(stored);
            sizeBytes += HEADER_BYTES + stored.length;
            disk.spilled(record.length, sizeBytes - position);
            return position;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot spill to " + file, e);
        }
    }

    public byte[] read(long position) {
        try {
            records.seek(position);
            ByteBuffer header = ByteBuffer.wrap(readBytes(HEADER_BYTES));
            int length = header.getInt();
            if (length >= 0 && length <= sizeBytes - position - HEADER_BYTES) {
                byte[] stored = readBytes(length);
                if (header.getInt() == checksum(position, stored)) {
                    return disk.decrypt(stored);
                }
            }
            throw new IOException("The record at " + position + " of " + file + " is damaged");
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

    /** With the position in it, neither zeros nor another record pass for this one. */
    private static int checksum(long position, byte[] stored) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
        crc.update(stored);
        return (int) crc.getValue();
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[length];
        records.readFully(bytes);
        return bytes;
    }
}
