package io.evenjoin.storage.scan;

import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Type;

/** Tells from a footer how large a column chunk is once it is decoded. */
final class ColumnChunkSizes {
    private ColumnChunkSizes() {}

    static long decodedBytes(ColumnMetaData chunk) {
        if (chunk.getType() != Type.BYTE_ARRAY) {
            return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Long.BYTES);
        }
        boolean isStated =
                chunk.isSetSize_statistics() && chunk.getSize_statistics().isSetUnencoded_byte_array_data_bytes();
        long valueBytes =
                isStated ? chunk.getSize_statistics().getUnencoded_byte_array_data_bytes() : byDictionary(chunk);
        return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Integer.BYTES + valueBytes);
    }

    /** A dictionary holds each value once. If the footer says how many it has, every row is taken to have their mean length. */
    static long byDictionary(ColumnMetaData chunk) {
        if (!chunk.isSetDictionary_page_offset()
                || !chunk.isSetStatistics()
                || chunk.getStatistics().getDistinct_count() <= 0) {
            return 0;
        }
        // The data pages hold bit-packed numbers, which hardly compress.
        long dataBytes =
                chunk.getTotal_compressed_size() - (chunk.getData_page_offset() - chunk.getDictionary_page_offset());
        long meanLength = (chunk.getTotal_uncompressed_size() - dataBytes)
                / chunk.getStatistics().getDistinct_count();
        return meanLength * (chunk.getNum_values() - chunk.getStatistics().getNull_count());
    }
}
