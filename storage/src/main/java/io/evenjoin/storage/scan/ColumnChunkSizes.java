package io.evenjoin.storage.scan;

import io.evenjoin.storage.shim.SizeStatistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Type;

/** Estimates a column chunk's decoded size from its metadata. */
final class ColumnChunkSizes {
    private ColumnChunkSizes() {}

    static long decodedBytes(ColumnMetaData chunk) {
        if (chunk.getType() != Type.BYTE_ARRAY) {
            return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Long.BYTES);
        }
        long valueBytes = SizeStatistics.valueBytes(chunk).orElseGet(() -> byDictionary(chunk));
        return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Integer.BYTES + valueBytes);
    }

    /**
     * Estimates dictionary-encoded values as the mean length of an entry for each row. Zero without a distinct count.
     */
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
