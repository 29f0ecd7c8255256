package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.zip.CRC32C;

/** The unit of the shuffle: some packed rows that one mapper put in one slot. */
public record Block(Header header, byte[] packed) {
    private static final int HEADER_BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES;

    /** @param firstRow how many rows this mapper had already put in this slot */
    public record Header(Side side, int slot, int mapper, long firstRow, Tally tally) {
        /** The same whatever order blocks arrive in, so it gives each row a position that a rerun agrees on. */
        public static final Comparator<Header> STABLE_ORDER = Comparator.comparingInt(Header::slot)
                .thenComparingInt(Header::mapper)
                .thenComparingLong(Header::firstRow);

        public int rows() {
            return (int) tally.rows();
        }
    }

    public void writeTo(DataOutput output) throws IOException {
        output.write(ByteBuffer.allocate(HEADER_BYTES)
                .put((byte) header.side.ordinal())
                .putInt(header.slot)
                .putInt(header.mapper)
                .putLong(header.firstRow)
                .putInt(header.rows())
                .putLong(header.tally.bytes())
                .putLong(header.tally.fingerprint())
                .putInt(packed.length)
                .array());
        output.write(packed);
        output.writeInt(checksum(packed));
    }

    /** @throws java.io.EOFException if there is no further block */
    public static Block readFrom(DataInput input) throws IOException {
        ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES);
        input.readFully(fields.array());
        Header header = new Header(
                fields.get() == 0 ? Side.LEFT : Side.RIGHT,
                fields.getInt(),
                fields.getInt(),
                fields.getLong(),
                new Tally(fields.getInt(), fields.getLong(), fields.getLong()));
        byte[] packed = new byte[fields.getInt()];
        input.readFully(packed);
        if (input.readInt() != checksum(packed)) {
            throw new IOException("A shuffle block is corrupt: " + header);
        }
        return new Block(header, packed);
    }

    static int checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
