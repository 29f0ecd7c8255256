package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * Some serialised rows that one mapper wrote for one partition. A shuffle block has frames, and an end marker
 * that counts them. A remote shuffle service may deliver them in any order.
 *
 * <pre>
 *   frame  = header crc:4 payload
 *   header = side:1 partition:4 mapper:4 firstRow:8 rows:4 bytes:8 checksum:8 payloadLength:4
 * </pre>
 *
 * The one checksum of the payload serves twice: it shows damage on the way, and a rerun that has made other rows.
 */
public record Frame(Header header, SerializedRows payload) {
    private static final int HEADER_BYTES = 1 + 4 * Integer.BYTES + 3 * Long.BYTES;
    private static final SerializedRows NO_ROWS = SerializedRows.of(new byte[BytesColumn.SLACK_BYTES]);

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

    /** The bytes that arrived are no frame. Any other IOException is that of the stream. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        public DamagedException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    /** How a payload is stored. Its checksum is that of the bytes before this and after it. */
    public interface Codec {
        Codec PLAIN = new Codec() {
            @Override
            public void write(SerializedRows payload, DataOutput output) throws IOException {
                output.write(payload.bytes(), payload.from(), payload.length());
            }

            @Override
            public void read(DataInput input, byte[] payload, int length) throws IOException {
                input.readFully(payload, 0, length);
            }
        };

        void write(SerializedRows payload, DataOutput output) throws IOException;

        /** Fills the start of the array. Damaged input may give any bytes, or a {@link DamagedException}. */
        void read(DataInput input, byte[] payload, int length) throws IOException;
    }

    /** @param bytes the rows' size as a batch */
    public static Frame of(
            Side side, int partition, int mapper, long firstRow, int rows, long bytes, SerializedRows payload) {
        RowStats stats = new RowStats(rows, bytes, checksum(partition, mapper, firstRow, payload));
        return new Frame(new Header(side, partition, mapper, firstRow, stats), payload);
    }

    /** Returns the end marker of a shuffle block: a frame without rows, whose position is the block's number of frames. */
    public static Frame endOfBlock(int partition, int mapper, int frames) {
        return new Frame(new Header(Side.LEFT, partition, mapper, frames, RowStats.NONE), NO_ROWS);
    }

    /** Returns a checksum of every byte of a payload, of its block and of its position there. */
    private static long checksum(int partition, int mapper, long firstRow, SerializedRows payload) {
        long block = Key.mix((long) partition << Integer.SIZE | mapper);
        return Key.mix(block + (firstRow << Integer.SIZE ^ crc(payload.bytes(), payload.from(), payload.length())));
    }

    /** Returns the frame with a payload in an array of its own. */
    public Frame alone() {
        return new Frame(header, payload.alone());
    }

    public boolean endsBlock() {
        return header.rows() == 0;
    }

    public void writeTo(DataOutput output) throws IOException {
        writeTo(output, Codec.PLAIN);
    }

    /** Writes the frame. The header has a checksum of its own, so that a damaged length is never used. */
    public void writeTo(DataOutput output, Codec codec) throws IOException {
        ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES)
                .put((byte) header.side.ordinal())
                .putInt(header.partition)
                .putInt(header.mapper)
                .putLong(header.firstRow)
                .putInt(header.rows())
                .putLong(header.stats.bytes())
                .putLong(header.stats.checksum())
                .putInt(payload.length());
        output.write(fields.putInt(crc(fields.array(), 0, HEADER_BYTES)).array());
        codec.write(payload, output);
    }

    public static Frame readFrom(DataInput input) throws IOException {
        return readFrom(input, Codec.PLAIN);
    }

    /** @throws java.io.EOFException if there is no further block, or only a part of one */
    public static Frame readFrom(DataInput input, Codec codec) throws IOException {
        ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES);
        input.readFully(fields.array());
        requireIntact(fields.getInt(HEADER_BYTES) == crc(fields.array(), 0, HEADER_BYTES));
        Header header = new Header(
                fields.get() == 0 ? Side.LEFT : Side.RIGHT,
                fields.getInt(),
                fields.getInt(),
                fields.getLong(),
                new RowStats(fields.getInt(), fields.getLong(), fields.getLong()));
        SerializedRows payload = SerializedRows.of(new byte[fields.getInt() + BytesColumn.SLACK_BYTES]);
        codec.read(input, payload.bytes(), payload.length());
        requireIntact(header.rows() == 0
                || header.stats.checksum() == checksum(header.partition, header.mapper, header.firstRow, payload));
        return new Frame(header, payload);
    }

    private static void requireIntact(boolean matches) throws IOException {
        if (!matches) {
            throw new DamagedException("A shuffle block has a wrong checksum", null);
        }
    }

    private static int crc(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
