package io.evenjoin.storage.parquet;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Statistics;

/**
 * What a reader needs to skip some data pages of one column chunk. A page's bounds are those of the buffer that it was
 * made from, which the writer finds anyway. The format lets them be wider than the page's values.
 */
final class PageIndex {
    /** @param bounds null if only those of the whole chunk are known */
    record Entry(int bytes, long rows, int entries, int nulls, Statistics bounds) {}

    private final List<Entry> pages = new ArrayList<>();
    private boolean countsNulls = true;

    void add(Entry page) {
        pages.add(page);
    }

    /** Adds a page of whose values nothing is known. */
    void addCopied(int bytes, long rows) {
        countsNulls = false;
        add(new Entry(bytes, rows, 0, 0, null));
    }

    OffsetIndex offsets(long firstPageOffset) {
        List<PageLocation> locations = new ArrayList<>();
        long offset = firstPageOffset;
        long row = 0;
        for (Entry page : pages) {
            locations.add(new PageLocation(offset, page.bytes(), row));
            offset += page.bytes();
            row += page.rows();
        }
        return new OffsetIndex(locations);
    }

    /** Empty if the chunk has no bounds, as with a NaN, or if several pages would only repeat them. */
    Optional<ColumnIndex> bounds(Statistics ofChunk) {
        if (!countsNulls || !ofChunk.isSetMin_value()) {
            return Optional.empty();
        }
        ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
        boolean tellsPagesApart = false;
        for (Entry page : pages) {
            boolean isNull = page.nulls() == page.entries();
            Statistics bounds = page.bounds() != null && page.bounds().isSetMin_value() ? page.bounds() : ofChunk;
            index.addToNull_pages(isNull);
            index.addToNull_counts(page.nulls());
            index.addToMin_values(isNull ? ByteBuffer.allocate(0) : bounds.min_value);
            index.addToMax_values(isNull ? ByteBuffer.allocate(0) : bounds.max_value);
            tellsPagesApart |= isNull
                    || !bounds.min_value.equals(ofChunk.min_value)
                    || !bounds.max_value.equals(ofChunk.max_value);
        }
        return tellsPagesApart || pages.size() == 1 ? Optional.of(index) : Optional.empty();
    }
}
