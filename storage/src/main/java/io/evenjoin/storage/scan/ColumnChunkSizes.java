package io.evenjoin.storage.scan;

import io.evenjoin.storage.shim.SizeStatistics;
import java.util.EnumSet;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Estimates a column chunk's decoded size from its metadata. */
final class ColumnChunkSizes {
    private static final long MIN_NOTABLE_BYTES = 256 << 10;

    /** The length to which DuckDB cuts a bound. */
    private static final int CUT_BOUND_BYTES = 256;

    /** The encodings in which a few bytes can stand for a value of any length. */
    private static final Set<Encoding> REPEATING =
            EnumSet.of(Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY, Encoding.DELTA_BYTE_ARRAY);

    private ColumnChunkSizes() {}

    static long decodedBytes(ColumnMetaData chunk) {
        if (chunk.getType() != Type.BYTE_ARRAY) {
            return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Long.BYTES);
        }
        long valueBytes = SizeStatistics.valueBytes(chunk).orElseGet(() -> byDictionary(chunk));
        return Math.max(chunk.getTotal_uncompressed_size(), chunk.getNum_values() * Integer.BYTES + valueBytes);
    }

    /** The stored size of one of its data pages. */
    static long dataPageBytes(ColumnMetaData chunk) {
        return chunk.getTotal_compressed_size() / dataPages(chunk);
    }

    /** About the memory that a reader holds of it: its dictionary and one data page. */
    static long heldBytes(ColumnMetaData chunk) {
        long dictionaryBytes = dictionaryBytes(chunk);
        return dictionaryBytes + (chunk.getTotal_uncompressed_size() - dictionaryBytes) / dataPages(chunk);
    }

    /** About the size of its dictionary page once that is decompressed, or zero if the footer shows none. */
    static long dictionaryBytes(ColumnMetaData chunk) {
        double part = (double) (chunk.getData_page_offset() - Footer.startOf(chunk))
                / (double) Math.max(1, chunk.getTotal_compressed_size());
        return (long) (Math.min(1, part) * (double) chunk.getTotal_uncompressed_size());
    }

    /** The same for a chunk whose data pages have only ids. Those hardly shrink, unlike the dictionary. */
    static long dictionaryBytesBesideIds(ColumnMetaData chunk) {
        long ids = Footer.startOf(chunk) + chunk.getTotal_compressed_size() - chunk.getData_page_offset();
        return chunk.getTotal_uncompressed_size() - ids;
    }

    /** The writers that do not count their pages make few. */
    private static long dataPages(ColumnMetaData chunk) {
        long pages = chunk.isSetEncoding_stats()
                ? chunk.getEncoding_stats().stream()
                        .filter(stats -> stats.getPage_type() != PageType.DICTIONARY_PAGE)
                        .mapToLong(PageEncodingStats::getCount)
                        .sum()
                : 1;
        return Math.max(1, pages);
    }

    /** Whether the chunk may repeat a long value in many rows, and its footer would not show that. */
    static boolean mayBeFarLarger(ColumnMetaData chunk) {
        // No value is longer than all the pages together.
        double mostBytes = (double) chunk.getTotal_uncompressed_size() * (double) chunk.getNum_values();
        return chunk.getType() == Type.BYTE_ARRAY
                && SizeStatistics.valueBytes(chunk).isEmpty()
                && chunk.getTotal_uncompressed_size() > RowWidths.MAX_SHORT_BYTES
                && mostBytes >= MIN_NOTABLE_BYTES
                && chunk.getEncodings().stream().anyMatch(REPEATING::contains);
    }

    /**
     * Estimates dictionary-encoded values as the mean length of an entry for each row. Zero without a distinct count.
     */
    private static long byDictionary(ColumnMetaData chunk) {
        long length = assumedLength(chunk);
        return length == 0
                ? 0
                : length * (chunk.getNum_values() - chunk.getStatistics().getNull_count());
    }

    /** The length that {@link #decodedBytes} takes for each value of a dictionary, if the footer lacks their size. */
    static long assumedLength(ColumnMetaData chunk) {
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
        return Math.min(meanLength, plausibleLength(chunk));
    }

    /**
     * Levels and skewed ids do compress, and what they save would pass for a dictionary's entries. An entry's stored size
     * and the two values in the statistics, unless those were cut short, limit that error.
     */
    private static long plausibleLength(ColumnMetaData chunk) {
        Statistics statistics = chunk.getStatistics();
        if (!statistics.isSetMin_value() || !statistics.isSetMax_value()) {
            return Long.MAX_VALUE;
        }
        int bounds = statistics.getMin_value().length + statistics.getMax_value().length;
        long stored =
                (chunk.getData_page_offset() - chunk.getDictionary_page_offset()) / statistics.getDistinct_count();
        return bounds >= CUT_BOUND_BYTES ? Long.MAX_VALUE : Math.max(bounds, stored);
    }
}
