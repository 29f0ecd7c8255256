package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/** Some columns that are read in step. They decode a window of rows, and hand it out in batches of bounded size. */
final class ColumnSet {
    private final List<ScanColumn> columns;
    private final ColumnReader[] readers;
    private final long maxBatchBytes;
    private final int[] windowPositions;
    private InputParquetFile file;
    private List<Footer.Source> sources;
    private RowGroup group;
    private long endRow;
    private long rowsLeft;
    private int windowRows;
    private int takenRows;

    ColumnSet(List<ScanColumn> columns, Function<ScanColumn, ColumnReader> newReader, int maxRows, long maxBatchBytes) {
        this(columns, columns.stream().map(newReader).toArray(ColumnReader[]::new), new int[maxRows], maxBatchBytes);
    }

    private ColumnSet(List<ScanColumn> columns, ColumnReader[] readers, int[] windowPositions, long maxBatchBytes) {
        this.columns = columns;
        this.readers = readers;
        this.windowPositions = windowPositions;
        this.maxBatchBytes = maxBatchBytes;
    }

    /**
     * Returns one of its columns, to be read ahead of the others within the row group. Before this set is read again, it
     * must be told that all have {@link #passed} the same rows, or be {@linkplain #reopenGroup reopened}.
     */
    ColumnSet only(int column) {
        ColumnSet one = new ColumnSet(
                List.of(columns.get(column)), new ColumnReader[] {readers[column]}, windowPositions, maxBatchBytes);
        one.rowsLeft = rowsLeft;
        return one;
    }

    void passed(long rows) {
        rowsLeft -= rows;
    }

    /** Puts all its columns back at the set's next row. */
    void reopenGroup() {
        openGroup(group, endRow - rowsLeft, rowsLeft);
    }

    void openFile(InputParquetFile opened, Footer footer) {
        file = opened;
        sources = columns.stream()
                .map(column -> footer.source(column).orElseThrow(() -> file.changed(null)))
                .toList();
    }

    /** Where its column chunks of a row group are. */
    List<ByteSpan> spans(RowGroup group) {
        return chunks(group).map(ByteSpan::of).toList();
    }

    Stream<ColumnMetaData> chunks(RowGroup group) {
        return sources.stream()
                .map(source -> group.getColumns().get(source.chunkIndex()).getMeta_data());
    }

    /** The mean size of a row's strings and binaries in the row group, by the footer. */
    long statedValueBytesPerRow() {
        long bytes = 0;
        for (int i = 0; i < readers.length; i++) {
            if (columns.get(i).holdsBytes()) {
                bytes += ColumnChunkSizes.decodedBytes(
                        group.getColumns().get(sources.get(i).chunkIndex()).getMeta_data());
            }
        }
        return Math.max(0, bytes) / group.getNum_rows();
    }

    Footer.Source source(int column) {
        return sources.get(column);
    }

    /** Prepares to read some of a row group's rows. Nothing is fetched until a window is decoded. */
    void openGroup(RowGroup group, long firstRow, long rows) {
        this.group = group;
        endRow = firstRow + rows;
        rowsLeft = rows;
        for (int i = 0; i < readers.length; i++) {
            readers[i].open(file, sources.get(i), group);
            readers[i].skip(firstRow);
        }
    }

    /** The rows of the row group that lie after the latest window. */
    long rowsLeft() {
        return rowsLeft;
    }

    void skip(long rows) {
        rowsLeft -= rows;
        for (ColumnReader reader : readers) {
            reader.skip(rows);
        }
    }

    /** Skips rows until so many are left. */
    void skipUntil(long left) {
        Validate.validState(left <= rowsLeft, "A row was asked for after a later one");
        skip(rowsLeft - left);
    }

    /** Decodes a window of the first few of the rows {@code kept[from .. to)}. The first of them is the set's next row. */
    void decodeAt(int[] kept, int from, int to) {
        int near = 0;
        for (; from + near < to && kept[from + near] - kept[from] < windowPositions.length; near++) {
            windowPositions[near] = kept[from + near] - kept[from];
        }
        for (ColumnReader reader : readers) {
            reader.wantOnly(windowPositions, near);
        }
        int rows = nextWindowRows(windowPositions[near - 1] + 1);
        int count = 0;
        while (count < near && windowPositions[count] < rows) {
            count++;
        }
        decode(rows, windowPositions, count);
    }

    /** How many of the next {@code most} rows one window can span. */
    int nextWindowRows(int most) {
        int rows = (int) Math.min(rowsLeft, most);
        for (ColumnReader reader : readers) {
            rows = Math.min(rows, reader.nextWindowRows(rowsLeft));
        }
        return rows;
    }

    /** See {@link ColumnReader#decode}. */
    void decode(int rows, int[] positions, int kept) {
        for (ColumnReader reader : readers) {
            reader.decode(rows, positions, kept);
        }
        rowsLeft -= rows;
        windowRows = kept;
        takenRows = 0;
    }

    /** The window's rows that have not been taken. */
    int untakenRows() {
        return windowRows - takenRows;
    }

    long untakenBytes() {
        return valueBytes(takenRows, windowRows);
    }

    /** The most rows of the window that the next batch can have. */
    int nextBatchRows() {
        int rows = untakenRows();
        while (rows > 1 && valueBytes(takenRows, takenRows + rows) > maxBatchBytes) {
            rows /= 2;
        }
        return rows;
    }

    Batch take(int rows) {
        Column[] taken = new Column[readers.length];
        Arrays.setAll(taken, i -> readers[i].take(takenRows, takenRows + rows));
        takenRows += rows;
        return new Batch(rows, List.of(taken));
    }

    long heldBytes() {
        long bytes = 0;
        for (ColumnReader reader : readers) {
            bytes += reader.heldBytes();
        }
        return bytes;
    }

    /** See {@link ColumnReader#checkCounts}. */
    void checkCounts() {
        for (ColumnReader reader : readers) {
            reader.checkCounts();
        }
    }

    void close() {
        for (ColumnReader reader : readers) {
            reader.close();
        }
    }

    private long valueBytes(int from, int to) {
        long bytes = 0;
        for (ColumnReader reader : readers) {
            bytes += reader.valueBytes(from, to);
        }
        return bytes;
    }
}
