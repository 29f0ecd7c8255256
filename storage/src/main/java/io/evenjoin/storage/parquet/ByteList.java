package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Words;
import java.io.OutputStream;
import java.util.Arrays;

/** A growable byte array with little-endian writes. Hot loops write to its backing array directly. */
final class ByteList extends OutputStream {
    /** Spare bytes after the end, so that loops can read and write whole words. */
    private static final int SLACK_BYTES = BytesColumn.SLACK_BYTES;

    private static final int MAX_BYTES = Integer.MAX_VALUE - 8;

    private byte[] array = new byte[SLACK_BYTES];
    private int size;

    /** The backing array, which is valid until the list next grows. */
    byte[] array() {
        return array;
    }

    int size() {
        return size;
    }

    /** Appends that many bytes of undefined content, and returns their offset. */
    int extend(long bytes) {
        int start = size;
        long needed = size + bytes + SLACK_BYTES;
        if (needed > array.length) {
            long capacity = Math.min(MAX_BYTES, Math.max(size + size / 2L, needed + needed / 8));
            array = Arrays.copyOf(array, Math.toIntExact(Math.max(needed, capacity)));
        }
        size += (int) bytes;
        return start;
    }

    void truncate(int newSize) {
        size = newSize;
    }

    /** Empties the list, and shrinks its array if that was mostly unused. */
    void recycle() {
        if (array.length / 4 > size + SLACK_BYTES) {
            array = new byte[size + SLACK_BYTES];
        }
        size = 0;
    }

    @Override
    public void write(int value) {
        int at = extend(1);
        array[at] = (byte) value;
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
        int at = extend(length);
        System.arraycopy(bytes, from, array, at, length);
    }

    /** Writes the low bytes of a number. */
    void writeNumber(long value, int bytes) {
        int at = extend(bytes);
        Words.put(array, at, value);
    }

    void writeVarint(long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            write((int) rest | 0x80);
        }
        write((int) rest);
    }

    /** Fills the four bytes at {@code at} with the number of bytes after them. */
    void writeLengthAt(int at) {
        setNumber(at, size - at - Integer.BYTES, Integer.BYTES);
    }

    /** Overwrites {@code bytes} bytes at {@code at} with a little-endian number, which must fit in them. */
    void setNumber(int at, long value, int bytes) {
        Words.put(array, at, (Words.get(array, at) & ~Words.mask(bytes)) | value);
    }

    /** Repeats the bytes from {@code start} to the end, so that they occur that many times in all. */
    void repeatFrom(int start, int times) {
        extend((long) (size - start) * (times - 1));
        int total = size - start;
        for (int done = total / times; done < total; done += Math.min(done, total - done)) {
            System.arraycopy(array, start, array, start + done, Math.min(done, total - done));
        }
    }

    byte[] toArray() {
        return Arrays.copyOf(array, size);
    }
}
