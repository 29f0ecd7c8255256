package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Words;

/** A position in part of a byte array. The array has slack after that part, so it can be read in whole words. */
final class ByteCursor {
    private final byte[] bytes;
    private final int end;
    private int position;

    ByteCursor(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.position = start;
        this.end = end;
    }

    static ByteCursor allocate(int length) {
        return new ByteCursor(new byte[length + SLACK_BYTES], 0, length);
    }

    /** Returns another cursor at the same position. */
    ByteCursor fork() {
        return new ByteCursor(bytes, position, end);
    }

    byte[] bytes() {
        return bytes;
    }

    int position() {
        return position;
    }

    int remaining() {
        return end - position;
    }

    /** Moves past some bytes, and returns where they start. */
    int advance(long length) {
        MalformedFileException.check(length >= 0 && length <= remaining(), "a page ends in the middle of its values");
        int start = position;
        position += (int) length;
        return start;
    }

    /** Moves past some bytes, and returns a cursor for them in the same array. */
    ByteCursor slice(int length) {
        int start = advance(length);
        return new ByteCursor(bytes, start, position);
    }

    /** Moves past some bytes, and returns a copy of them that stays valid when the array is reused. */
    ByteCursor copy(int length) {
        int start = advance(length);
        ByteCursor copy = allocate(length);
        System.arraycopy(bytes, start, copy.bytes, 0, length);
        return copy;
    }

    /** Reads an unsigned little-endian number of up to eight bytes. */
    long readNumber(int length) {
        return Words.get(bytes, advance(length)) & Words.mask(length);
    }

    int readInt() {
        return (int) readNumber(Integer.BYTES);
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[advance(1)];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    long readZigZag() {
        long value = readVarint();
        return value >>> 1 ^ -(value & 1);
    }
}
