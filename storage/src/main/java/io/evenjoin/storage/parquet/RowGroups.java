package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.schema.MessageType;

/** The row groups of one writer, and the files that they go to. */
final class RowGroups implements AutoCloseable {
    private final WriterPool pool;
    private final MessageType schema;
    private final int leaves;
    private final FileWriter files;
    private final List<RowGroupEncoder> encoders = new ArrayList<>();
    private long expectedRows;

    RowGroups(WriterPool pool, FileSource source) {
        this.pool = pool;
        this.schema = pool.layout().schema();
        this.leaves = schema.getPaths().size();
        this.files = new FileWriter(pool.layout(), source, pool.limits());
        pool.add(this);
    }

    WriterPool pool() {
        return pool;
    }

    ResultLayout layout() {
        return pool.layout();
    }

    MessageType schema() {
        return schema;
    }

    WriterLimits limits() {
        return pool.limits();
    }

    PageEncoder pageEncoder() {
        return pool.pageEncoder();
    }

    EncodingChooser chooser() {
        return pool.chooser();
    }

    List<RowGroupEncoder> encoders() {
        return encoders;
    }

    RowGroupEncoder newEncoder() {
        RowGroupEncoder encoder = new RowGroupEncoder(this);
        encoders.add(encoder);
        return encoder;
    }

    /** Counts rows that will be written. {@link #finish} checks that all of them were. */
    void expect(long rows) {
        expectedRows += rows;
        pool.countRows(rows);
    }

    /** The most rows that a row group may have now. */
    int maxRows() {
        return pool.maxRows();
    }

    ColumnChunk[] newColumns() {
        return new ColumnChunk[leaves];
    }

    void write(long rows, ColumnChunk[] columns) {
        files.append(new EncodedRowGroup(rows, List.of(columns)));
    }

    /** Called when no further row group will have pages in that memory. */
    void releaseOnceWritten(PageMemory memory) {
        if (memory.size() > 0) {
            files.afterWrites(memory::release);
        }
    }

    void keepWithinMemory() {
        pool.keepWithinMemory();
    }

    /** Returns the bytes that are still to be written then. */
    long awaitUnwrittenAtMost(long bytes) {
        return files.awaitUnwrittenAtMost(bytes);
    }

    /** Hands on all rows, and has the last file closed in the background. */
    void endFiles() {
        encoders.forEach(RowGroupEncoder::flush);
        files.endFile();
    }

    List<DataFile> finish() {
        endFiles();
        pool.remove(this);
        List<DataFile> written = files.finish();
        long rows = written.stream().mapToLong(DataFile::rows).sum();
        if (rows != expectedRows) {
            throw new IllegalStateException("Wrote " + rows + " of " + expectedRows + " rows");
        }
        return written;
    }

    @Override
    public void close() {
        files.close();
    }
}
