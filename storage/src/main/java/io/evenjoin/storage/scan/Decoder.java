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
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> new DictionaryDecoder(dictionary, page);
            case RLE -> new RleBitPackingDecoder(page.slice(page.readInt()), 1);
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

    /**
     * Moves past the next {@code count} values, and fills the start of the array with those at the first {@code kept}
     * positions, which ascend. The array has room for all {@code count}.
     */
    default void readAt(long[] values, int count, int[] positions, int kept) {
        read(values, count);
        for (int i = 0; i < kept; i++) {
            values[i] = values[positions[i]];
        }
    }

    /** Whether the latest read gave each value that the job's dictionary has as its id. */
    default boolean hasIds() {
        return false;
    }

    /** The array to which the byte ranges of the latest {@link #read} refer. */
    default byte[] bytes() {
        throw new MalformedFileException("a column of bytes is encoded as numbers");
    }

    /** How many of that many values one {@link #read} can take in bounded memory; at least one. */
    default int limit(int count) {
        return count;
    }

    /** Returns a decoder for only the next {@code count} values, with a copy of their bytes, or else this one. */
    default Decoder keepOnly(int count) {
        return this;
    }

    /**
     * A range of a byte array, encoded in a long. Zero is an empty range, so a null needs no special case. A value
     * that is in the job's dictionary has the complement of its id in place of a start.
     */
    final class ByteRange {
        private ByteRange() {}

        static long of(int start, int length) {
            return (long) start << Integer.SIZE | length;
        }

        static long ofId(int id, int length) {
            return of(~id, length);
        }

        /** Returns the value's id, or {@link io.evenjoin.core.batch.Dictionary#ABSENT} if it has a start. */
        static int id(long range) {
            return ~(start(range) & (int) (range >> (Long.SIZE - 1)));
        }

        static int start(long range) {
            return (int) (range >>> Integer.SIZE);
        }

        static int length(long range) {
            return (int) range;
        }
    }
}
