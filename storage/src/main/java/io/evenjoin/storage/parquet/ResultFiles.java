package io.evenjoin.storage.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Writes a task attempt's row groups, and starts a new file when one reaches its limit of rows, bytes or footer size.
 */
final class ResultFiles implements AutoCloseable {
    /** Bounds the footer, which takes about 500 bytes of memory for each column chunk, here and in every reader. */
    private static final int MAX_FILE_CHUNKS = 20_000;

    private final ResultLayout layout;
    private final FileSource source;
    private final WriterLimits limits;
    private final List<DataFile> finished = new ArrayList<>();
    private Optional<OutputParquetFile> open = Optional.empty();
    private long expectedRows;
    private long reportedBytes;
    private long assumedRows;

    ResultFiles(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.layout = layout;
        this.source = source;
        this.limits = limits;
    }

    /** Counts rows that will be written. {@link #finish} checks that all of them were. */
    void expect(long rows) {
        expectedRows += rows;
    }

    /** The most rows that a row group may have now. */
    int groupRows() {
        return limits.groupRows(assumedRows + expectedRows);
    }

    void assumeEarlierRows(long rows) {
        assumedRows = rows;
    }

    /** Writes a row group, given the chunks of its two sides in either order. */
    void write(List<ColumnChunk> oneSide, List<ColumnChunk> otherSide, long rows) {
        List<ColumnChunk> columns = new ArrayList<>(oneSide);
        columns.addAll(otherSide);
        columns.sort(Comparator.comparingInt(ColumnChunk::ordinal));
        try {
            OutputParquetFile file = fileWithRoomFor(rows);
            file.writeRowGroup(columns, rows);
            report(rows, file.bytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<DataFile> finish() {
        try {
            finishOpenFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        long rows = finished.stream().mapToLong(DataFile::rows).sum();
        if (rows != expectedRows) {
            throw new IllegalStateException("Wrote " + rows + " of " + expectedRows + " rows");
        }
        return finished;
    }

    @Override
    public void close() {
        try {
            if (open.isPresent()) {
                open.get().abandon();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            open = Optional.empty();
        }
    }

    private OutputParquetFile fileWithRoomFor(long rows) throws IOException {
        if (open.isPresent() && !hasRoom(open.get(), rows)) {
            finishOpenFile();
        }
        if (open.isEmpty()) {
            open = Optional.of(new OutputParquetFile(source.create(), layout));
        }
        return open.get();
    }

    private boolean hasRoom(OutputParquetFile file, long rows) {
        return file.rows() + rows <= limits.fileRows()
                && file.bytes() < limits.fileBytes()
                && file.chunks() < MAX_FILE_CHUNKS;
    }

    private void finishOpenFile() throws IOException {
        if (open.isPresent()) {
            DataFile file = open.get().finish();
            finished.add(file);
            report(0, file.bytes());
            reportedBytes = 0;
            open = Optional.empty();
        }
    }

    private void report(long rows, long fileBytes) {
        source.written(rows, fileBytes - reportedBytes);
        reportedBytes = fileBytes;
    }
}
