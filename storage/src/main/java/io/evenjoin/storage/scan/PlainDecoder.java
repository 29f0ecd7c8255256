package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.BitUnpacking;
import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.scan.Decoder.ByteRange;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Decodes PLAIN: little-endian numbers, bits, or byte arrays of a fixed length or each after its length. */
final class PlainDecoder implements Decoder {
    private static final int INT96_BYTES = 12;

    private final SchemaElement column;
    private final ByteCursor page;
    private long bitsRead;

    PlainDecoder(SchemaElement column, ByteCursor page) {
        this.column = column;
        this.page = page;
    }

    /** Decodes BYTE_STREAM_SPLIT. Byte arrays are first put together as a PLAIN page, which their ranges refer to. */
    static Decoder ofByteStreams(SchemaElement column, ByteCursor streams) {
        int width = widthBytes(column);
        if (column.getType() != Type.FIXED_LEN_BYTE_ARRAY && column.getType() != Type.INT96) {
            return new ByteStreamDecoder(streams, width);
        }
        int count = streams.remaining() / width;
        ByteCursor plain = ByteCursor.allocate(streams.remaining());
        for (int stream = 0; stream < width; stream++) {
            int start = streams.advance(count);
            for (int i = 0; i < count; i++) {
                plain.bytes()[i * width + stream] = streams.bytes()[start + i];
            }
        }
        return new PlainDecoder(column, plain);
    }

    @Override
    public void read(long[] values, int count) {
        switch (column.getType()) {
            case BOOLEAN -> readBits(values, count);
            case INT32, FLOAT -> Words.getInts(page.bytes(), page.advance((long) count * Integer.BYTES), count, values);
            case INT64, DOUBLE -> Words.getLongs(page.bytes(), page.advance((long) count * Long.BYTES), count, values);
            case INT96, FIXED_LEN_BYTE_ARRAY -> readFixedRanges(values, count);
            case BYTE_ARRAY -> readRanges(values, readRangesOfOneLength(values, count), count);
        }
    }

    @Override
    public void readAt(long[] values, int count, int[] positions, int kept) {
        switch (column.getType()) {
            case INT32, FLOAT, INT64, DOUBLE -> readNumbersAt(values, count, positions, kept);
            case BOOLEAN, INT96, FIXED_LEN_BYTE_ARRAY, BYTE_ARRAY ->
                Decoder.super.readAt(values, count, positions, kept);
        }
    }

    @Override
    public byte[] bytes() {
        return page.bytes();
    }

    @Override
    public Decoder keepOnly(int count) {
        if (column.getType() == Type.BOOLEAN) {
            return this;
        }
        ByteCursor kept = page.fork();
        // With nulls, the page has fewer values than that, and may end with padding. A value that is cut short is an
        // error once it is read.
        for (int i = 0; i < count && nextValueBytes() <= page.remaining(); i++) {
            page.advance(nextValueBytes());
        }
        return new PlainDecoder(column, kept.copy(page.position() - kept.position()));
    }

    private long nextValueBytes() {
        return column.getType() == Type.BYTE_ARRAY
                ? Integer.BYTES + (Words.get(page.bytes(), page.position()) & Words.mask(Integer.BYTES))
                : widthBytes(column);
    }

    private void readNumbersAt(long[] values, int count, int[] positions, int kept) {
        int width = widthBytes(column);
        int unusedBits = Long.SIZE - width * Byte.SIZE;
        int start = page.advance((long) count * width);
        byte[] bytes = page.bytes();
        for (int i = 0; i < kept; i++) {
            values[i] = Words.get(bytes, start + positions[i] * width) << unusedBits >> unusedBits;
        }
    }

    private void readBits(long[] values, int count) {
        MalformedFileException.check(
                bitsRead + count <= (long) page.remaining() * Byte.SIZE, "a page has too few booleans");
        BitUnpacking.unpack(page.bytes(), (long) page.position() * Byte.SIZE + bitsRead, 1, values, 0, count);
        bitsRead += count;
    }

    private void readFixedRanges(long[] values, int count) {
        int width = widthBytes(column);
        int start = page.advance((long) count * width);
        for (int i = 0; i < count; i++) {
            values[i] = ByteRange.of(start + i * width, width);
        }
    }

    /**
     * Guesses that all values are as long as the first, as ids are. A value's position then does not depend on loading
     * the previous one's length. Returns how many it has read.
     */
    private int readRangesOfOneLength(long[] values, int count) {
        byte[] bytes = page.bytes();
        int at = page.position();
        int length = Math.max(0, Math.min((int) Words.get(bytes, at), page.remaining()));
        int i = 0;
        for (; i < count && (int) Words.get(bytes, at) == length; i++, at += Integer.BYTES + length) {
            values[i] = ByteRange.of(at + Integer.BYTES, length);
        }
        page.advance(at - page.position());
        return i;
    }

    private void readRanges(long[] values, int from, int count) {
        byte[] bytes = page.bytes();
        int at = page.position();
        int lengthBits = 0;
        for (int i = from; i < count; i++) {
            int length = (int) Words.get(bytes, at);
            at += Integer.BYTES;
            values[i] = ByteRange.of(at, length);
            at += length;
            lengthBits |= length;
        }
        MalformedFileException.check(lengthBits >= 0, "a value has a negative length");
        page.advance(at - page.position());
    }

    private static int widthBytes(SchemaElement column) {
        return switch (column.getType()) {
            case INT32, FLOAT -> Integer.BYTES;
            case INT64, DOUBLE -> Long.BYTES;
            case INT96 -> INT96_BYTES;
            case FIXED_LEN_BYTE_ARRAY -> column.getType_length();
            case BOOLEAN, BYTE_ARRAY -> throw new MalformedFileException("a column's encoding does not fit its type");
        };
    }
}
