package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.parquet.schema.MessageType;

/**
 * What the row groups of one writer share: the schema, the scratch space of the encoders, the files, and the memory.
 *
 * <p>Several row groups are open at once, because each kind of rows has its own. Together they may hold one and a half
 * times the bytes of a full one, and with those that wait to be written, twice.
 */
final class RowGroups implements AutoCloseable {
    private final ResultLayout layout;
    private final MessageType schema;
    private final int leaves;
    private final WriterLimits limits;
    private final FileWriter files;
    private final PageEncoder pageEncoder = new PageEncoder();
    private final EncodingChooser chooser;
    private final List<RowGroupEncoder> encoders = new ArrayList<>();
    private long expectedRows;
    private long assumedRows;

    RowGroups(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.layout = layout;
        this.schema = layout.schema();
        this.leaves = schema.getPaths().size();
        this.limits = limits;
        this.files = new FileWriter(layout, source, limits);
        this.chooser = new EncodingChooser(pageEncoder, layout.allowsVersion2Encodings());
    }

    ResultLayout layout() {
        return layout;
    }

    MessageType schema() {
        return schema;
    }

    WriterLimits limits() {
        return limits;
    }

    PageEncoder pageEncoder() {
        return pageEncoder;
    }

    EncodingChooser chooser() {
        return chooser;
    }

    RowGroupEncoder newEncoder() {
        RowGroupEncoder encoder = new RowGroupEncoder(this);
        encoders.add(encoder);
        return encoder;
    }

    /** Counts rows that will be written. {@link #finish} checks that all of them were. */
    void expect(long rows) {
        expectedRows += rows;
    }

    void assumeEarlierRows(long rows) {
        assumedRows = rows;
    }

    /** The most rows that a row group may have now. */
    int maxRows() {
        return limits.groupRows(assumedRows + expectedRows);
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

    /** Ends the largest open row group if it is full, or all are too large together, and waits for the disk if it must. */
    void keepWithinMemory() {
        long fullBytes = limits.groupBytes();
        encoders.stream()
                .max(Comparator.comparingLong(RowGroupEncoder::encodedBytes))
                .filter(largest -> largest.encodedBytes() >= fullBytes || openBytes() >= fullBytes + fullBytes / 2)
                .ifPresent(RowGroupEncoder::finishRowGroup);
        files.awaitUnwrittenAtMost(2 * fullBytes - openBytes());
    }

    List<DataFile> finish() {
        encoders.forEach(RowGroupEncoder::flush);
        List<DataFile> written = files.finish();
        long rows = written.stream().mapToLong(DataFile::rows).sum();
        if (rows != expectedRows) {
            throw new IllegalStateException("Wrote " + rows + " of " + expectedRows + " rows");
        }
        return written;
    }

    @Override
    public void close() {
        pageEncoder.close();
        files.close();
    }

    private long openBytes() {
        return encoders.stream().mapToLong(RowGroupEncoder::encodedBytes).sum();
    }
}
