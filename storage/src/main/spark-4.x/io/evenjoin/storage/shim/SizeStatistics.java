package io.evenjoin.storage.shim;

import java.util.List;
import java.util.OptionalLong;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;

/** The decoded size of byte arrays, if the file's writer has stated it. */
public final class SizeStatistics {
    private SizeStatistics() {}

    public static OptionalLong valueBytes(ColumnMetaData chunk) {
        return chunk.isSetSize_statistics() && chunk.getSize_statistics().isSetUnencoded_byte_array_data_bytes()
                ? OptionalLong.of(chunk.getSize_statistics().getUnencoded_byte_array_data_bytes())
                : OptionalLong.empty();
    }

    public static List<Long> valueBytesByPage(OffsetIndex index) {
        return index.isSetUnencoded_byte_array_data_bytes() ? index.getUnencoded_byte_array_data_bytes() : List.of();
    }
}
