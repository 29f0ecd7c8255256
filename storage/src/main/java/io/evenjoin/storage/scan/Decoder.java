package io.evenjoin.storage.scan;

import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Decodes one page's non-null values, in order. */
interface Decoder {
    static Decoder of(
            Encoding encoding, SchemaElement column, ByteCursor page, int rows, DecodedDictionary dictionary) {
        return switch (encoding) {
            case PLAIN -> new PlainDecoder(column, page);
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> dictionary.decoder(page);
            case RLE -> new RleBitPackingDecoder(page.copy(page.readInt()), 1);
            case BYTE_STREAM_SPLIT -> PlainDecoder.ofByteStreams(column, page);
            case DELTA_BINARY_PACKED ->
                new DeltaDecoder(page, column.getType() == Type.INT32 ? Integer.SIZE : Long.SIZE);
            case DELTA_LENGTH_BYTE_ARRAY -> new DeltaLengthDecoder(page);
            case DELTA_BYTE_ARRAY -> new DeltaByteArrayDecoder(page, rows);
            default -> throw new MalformedFileException("values are encoded as " + encoding);
        };
    }

    /** Fills the start of the array with numbers, or with a {@link ByteRange} of {@link #bytes()} for each value. */
    void read(long[] values, int count);

    /** The array to which the byte ranges of the latest {@link #read} refer. */
    default byte[] bytes() {
        throw new MalformedFileException("a column of bytes is encoded as numbers");
    }

    /** How many of that many values one {@link #read} can take in bounded memory; at least one. */
    default int limit(int count) {
        return count;
    }

    /** Returns a decoder for only the next {@code count} values, so that the rest of the page can be freed. */
    default Decoder keepOnly(int count) {
        return this;
    }
}
