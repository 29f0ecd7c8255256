package io.evenjoin.storage.shim;

import java.util.List;
import java.util.OptionalLong;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;

/** Parquet 1.13 skips size statistics when it parses a footer, so every file seems to have none. */
public final class SizeStatistics {
    private SizeStatistics() {}

    public static OptionalLong valueBytes(ColumnMetaData chunk) {
        return OptionalLong.empty();
    }

    public static List<Long> valueBytesByPage(OffsetIndex index) {
        return List.of();
    }
}
