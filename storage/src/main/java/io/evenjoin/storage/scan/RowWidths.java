package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.storage.scan.Decoder.ByteRange;
import io.evenjoin.storage.scan.ScanColumn.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;

/** Measures the widths of a column chunk's rows by decoding it. It copies no value. */
record RowWidths(InputParquetFile file, Footer.Source source, RowGroup group, ScanColumn column, Configuration hadoop) {
    /** Values of at most this length cannot make some rows much wider than the rest. */
    static final int MAX_SHORT_BYTES = 128;

    /** Longer values are seldom about equally long, so a look at their dictionary would only read it twice. */
    private static final int MAX_EVEN_BYTES = 4 * MAX_SHORT_BYTES;

    private static final int WINDOW_ROWS = 1024;

    /** Empty if our reader cannot read the column, such as a nested one. */
    static Optional<RowWidths> of(
            InputParquetFile file, Footer footer, RowGroup group, ColumnMetaData chunk, Configuration hadoop) {
        return Stream.of(Kind.STRING, Kind.BINARY)
                .map(kind -> new ScanColumn(chunk.getPath_in_schema().get(0), kind))
                .filter(footer::canRead)
                .findFirst()
                .map(column -> new RowWidths(file, footer.source(column).orElseThrow(), group, column, hadoop));
    }

    /**
     * Whether a few bytes of a page may stand for a long value: an id in a dictionary, or a prefix of the one before. A
     * dictionary does not count if all its values have about the length that the caller has allowed for.
     */
    boolean mayRepeatLongValues(long assumedLength) {
        ColumnMetaData chunk = group.getColumns().get(source.chunkIndex()).getMeta_data();
        if (chunk.getEncodings().contains(Encoding.DELTA_BYTE_ARRAY) || assumedLength > MAX_EVEN_BYTES) {
            return true;
        }
        try (Decompressor decompressor = new Decompressor(hadoop);
                PageReader pages = new PageReader(decompressor)) {
            pages.open(file, source.element(), chunk);
            return pages.dictionaryPage(Integer.MAX_VALUE)
                    .filter(RowWidths::mayHaveLongValues)
                    .filter(dictionary -> hasUnexpectedLengths(dictionary, assumedLength))
                    .isPresent();
        }
    }

    /** Most dictionaries end here. The loop runs before it is compiled, so it has no call and no branch. */
    private static boolean mayHaveLongValues(DecodedDictionary dictionary) {
        long[] entries = dictionary.entries();
        long allBits = 0;
        for (int entry = dictionary.size() - 1; entry >= 0; entry--) {
            allBits |= entries[entry];
        }
        return ByteRange.length(allBits) > MAX_SHORT_BYTES;
    }

    private static boolean hasUnexpectedLengths(DecodedDictionary dictionary, long assumedLength) {
        long[] entries = dictionary.entries();
        int shortest = Integer.MAX_VALUE;
        int longest = 0;
        for (int entry = 0; entry < dictionary.size(); entry++) {
            int length = ByteRange.length(entries[entry]);
            shortest = Math.min(shortest, length);
            longest = Math.max(longest, length);
        }
        return longest > MAX_SHORT_BYTES
                && Math.max(longest - assumedLength, assumedLength - shortest) > MAX_SHORT_BYTES;
    }

    /** Returns the sizes of consecutive runs of rows. Each ends with the row that brings it to {@code partBytes}. */
    List<Volume> decode(long partBytes) {
        List<Volume> parts = new ArrayList<>();
        try (Decompressor decompressor = new Decompressor(hadoop)) {
            ColumnReader reader = new ColumnReader(column, WINDOW_ROWS, 1, decompressor, new Presence(WINDOW_ROWS));
            try {
                reader.open(file, source, group);
                long partRows = 0;
                long bytes = 0;
                for (long left = group.getNum_rows(); left > 0; ) {
                    int rows = reader.nextWindowRows(left);
                    reader.decode(rows, null, rows);
                    // Only a window in which a part ends is added up row by row.
                    int step = bytes + Integer.BYTES * (long) rows + reader.valueBytes(0, rows) < partBytes ? rows : 1;
                    for (int row = 0; row < rows; row += step) {
                        partRows += step;
                        left -= step;
                        bytes += Integer.BYTES * (long) step + reader.valueBytes(row, row + step);
                        if (bytes >= partBytes || left == 0) {
                            parts.add(new Volume((double) partRows, (double) bytes));
                            partRows = 0;
                            bytes = 0;
                        }
                    }
                }
            } finally {
                reader.close();
            }
        }
        return parts;
    }
}
