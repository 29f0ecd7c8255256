package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.zip.CRC32C;

/** The unit of the shuffle: some packed rows that one mapper put in one slot. */
public record Frame(Header header, byte[] payload) {
    private static final int HEADER_BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES;

    /** @param firstRow how many rows this mapper had already put in this slot */
    public record Header(Side side, int partition, int mapper, long firstRow, RowStats stats) {
        /** The same whatever order blocks arrive in, so it gives each row a position that a rerun agrees on. */
        public static final Comparator<Header> STABLE_ORDER = Comparator.comparingInt(Header::partition)
                .thenComparingInt(Header::mapper)
                .thenComparingLong(Header::firstRow);

        public int rows() {
            return (int) stats.rows();
        }
    }

    /** A block without rows, which follows a parcel's last one. If it arrives, so has the whole parcel. */
    public static Frame endOfBlock(int partition, int mapper) {
        return new Frame(new Header(Side.LEFT, partition, mapper, 0, RowStats.NONE), new byte[0]);
    }

    public boolean endsBlock() {
        return header.rows() == 0;
    }

    /** The header has a checksum of its own, so that a damaged length is never believed. */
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
