package io.evenjoin.storage.scan;

/**
 * Decodes numbers of four or eight bytes in BYTE_STREAM_SPLIT, which holds all values' first bytes, then all their
 * second bytes, and so on.
 */
final class ByteStreamDecoder implements Decoder {
    private final byte[] bytes;
    private final int widthBytes;
    private final int streamBytes;
    private final ByteCursor firstStream;

    ByteStreamDecoder(ByteCursor page, int widthBytes) {
        this.widthBytes = widthBytes;
        bytes = page.bytes();
        streamBytes = page.remaining() / widthBytes;
        firstStream = page.slice(streamBytes);
    }

    @Override
    public void read(long[] values, int count) {
        int start = firstStream.advance(count);
        for (int i = 0; i < count; i++) {
            values[i] = valueAt(start + i);
        }
    }

    @Override
    public void readAt(long[] values, int count, int[] positions, int kept) {
        int start = firstStream.advance(count);
        for (int i = 0; i < kept; i++) {
            values[i] = valueAt(start + positions[i]);
        }
    }

    private long valueAt(int at) {
        int low = intAt(at);
        return widthBytes == Integer.BYTES
                ? low
                : Integer.toUnsignedLong(low) | (long) intAt(at + Integer.BYTES * streamBytes) << Integer.SIZE;
    }

    private int intAt(int at) {
        return (bytes[at] & 0xff)
                | (bytes[at + streamBytes] & 0xff) << 8
                | (bytes[at + 2 * streamBytes] & 0xff) << 16
                | bytes[at + 3 * streamBytes] << 24;
    }
}
