package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.schema.MessageType;

/**
 * One writer's open row groups, and the {@link Sink} that takes the finished ones. It gives their encoders what they
 * need of the {@link WriterPool}, and checks that no row is lost on the way.
 */
final class RowGroups {
    private final WriterPool pool;
    private final MessageType schema;
    private final int leaves;
    private final Sink files;
    private final List<RowGroupEncoder> encoders = new ArrayList<>();
    private long expectedRows;
    private long writtenRows;

    RowGroups(WriterPool pool, Sink files) {
        this.pool = pool;
        this.schema = pool.layout().schema();
        this.leaves = schema.getPaths().size();
        this.files = files;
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

    /** Counts rows that will be written. {@link #flush} checks that all of them were. */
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
        writtenRows += rows;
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

    /** See {@link Sink#awaitUnwrittenAtMost}. */
    long awaitUnwrittenAtMost(long bytes) {
        return files.awaitUnwrittenAtMost(bytes);
    }

    /** Hands on all rows that are left. */
    void flush() {
        encoders.forEach(RowGroupEncoder::flush);
        if (writtenRows != expectedRows) {
            throw new IllegalStateException("Wrote " + writtenRows + " of " + expectedRows + " rows");
        }
    }

    /** Where encoded row groups go: to the files of one result, or of several. */
    interface Sink {
        /**
         * May return before the row group is written. The caller bounds the memory with {@link #awaitUnwrittenAtMost}.
         */
        void append(EncodedRowGroup group);

        /** Runs an action in the background, once the row groups that were appended so far are no longer read. */
        void afterWrites(Runnable action);

        /**
         * Waits until the row groups that are still to be written take no more than that much memory, and returns what
         * they take.
         */
        long awaitUnwrittenAtMost(long bytes);
    }
}
