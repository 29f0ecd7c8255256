package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * Some serialised rows that one mapper wrote for one partition. A shuffle block is a sequence of frames, then an end
 * marker.
 *
 * <pre>
 *   frame  = header crc:4 payload crc:4
 *   header = side:1 partition:4 mapper:4 firstRow:8 rows:4 bytes:8 checksum:8 payloadLength:4
 * </pre>
 */
public record Frame(Header header, byte[] payload) {
    private static final int HEADER_BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES;

    /** @param firstRow the position of the frame's first row in its shuffle block */
    public record Header(Side side, int partition, int mapper, long firstRow, RowStats stats) {
        /**
         * An order of frames that does not depend on their arrival, so that a rerun gives each row the same position.
         */
        public static final Comparator<Header> STABLE_ORDER = Comparator.comparingInt(Header::partition)
                .thenComparingInt(Header::mapper)
                .thenComparingLong(Header::firstRow);

        public int rows() {
            return (int) stats.rows();
        }
    }

    /** Returns the end marker of a shuffle block: a frame without rows. If it arrives, so has the whole block. */
    public static Frame endOfBlock(int partition, int mapper) {
        return new Frame(new Header(Side.LEFT, partition, mapper, 0, RowStats.NONE), new byte[0]);
    }

    public boolean endsBlock() {
        return header.rows() == 0;
    }

    /** Writes the frame. The header has a checksum of its own, so that a damaged length is never used. */
    public void writeTo(DataOutput output) throws IOException {
        writeChecked(
                output,
                ByteBuffer.allocate(HEADER_BYTES)
                        .put((byte) header.side.ordinal())
                        .putInt(header.partition)
                        .putInt(header.mapper)
                        .putLong(header.firstRow)
                        .putInt(header.rows())
                        .putLong(header.stats.bytes())
                        .putLong(header.stats.checksum())
                        .putInt(payload.length)
                        .array());
        writeChecked(output, payload);
    }

    /** @throws java.io.EOFException if there is no further block, or only a part of one */
    public static Frame readFrom(DataInput input) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(readChecked(input, HEADER_BYTES));
        Header header = new Header(
                fields.get() == 0 ? Side.LEFT : Side.RIGHT,
                fields.getInt(),
                fields.getInt(),
                fields.getLong(),
                new RowStats(fields.getInt(), fields.getLong(), fields.getLong()));
        return new Frame(header, readChecked(input, fields.getInt()));
    }

    private static void writeChecked(DataOutput output, byte[] bytes) throws IOException {
        output.write(bytes);
        output.writeInt(checksum(bytes));
    }

    private static byte[] readChecked(DataInput input, int length) throws IOException {
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        if (input.readInt() != checksum(bytes)) {
            throw new IOException("A shuffle block has a wrong checksum");
        }
        return bytes;
    }

    static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
