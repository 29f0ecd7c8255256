package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.TileWriter.SliceEncoders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the writers of one task attempt share: the scratch space of the encoders, and one budget of memory for all their
 * row groups. A partitioned result has a writer for each folder, and then a large folder can use what small ones leave.
 *
 * <p>Several row groups are open at once, because each kind of rows has its own. With one writer, the open ones may
 * together take 1.5 times the bytes of a full row group, or twice with those that wait to be written. Each further
 * writer adds a quarter of a full one.
 */
public final class WriterPool implements AutoCloseable {
    private final ResultLayout layout;
    private final WriterLimits limits;
    private final int maxWriters;
    private final PageEncoder pageEncoder;
    private final EncodingChooser chooser;
    private final List<RowGroups> writers = new ArrayList<>();
    private SliceEncoders slices;
    private long attemptRows;

    /** A pool for as many writers as that memory allows, up to a limit. A single one may get smaller row groups. */
    public WriterPool(ResultLayout layout, long memoryBytes, int maxWriters) {
        this(
                layout,
                layout.limits(maxWriters).within(memoryBytes),
                Math.min(maxWriters, layout.limits(maxWriters).writersWithin(memoryBytes)));
    }

    WriterPool(ResultLayout layout, WriterLimits limits, int maxWriters) {
        this.layout = layout;
        this.limits = limits;
        this.maxWriters = maxWriters;
        this.pageEncoder = new PageEncoder(layout.options());
        this.chooser = new EncodingChooser(pageEncoder, layout.allowsVersion2Encodings());
    }

    /** The memory that a pool of that many writers needs. */
    public static long memoryBytes(ResultLayout layout, int writers) {
        WriterLimits limits = layout.limits(writers);
        return limits.memoryBytes() + (writers - 1) * limits.furtherWriterBytes();
    }

    /** Whether there is memory for one more writer, beside those that have not finished. */
    public boolean hasRoom() {
        return writers.size() < maxWriters;
    }

    public ResultWriter newWriter(FileSource files) {
        return new ResultWriter(this, files, () -> {});
    }

    @Override
    public void close() {
        pageEncoder.close();
    }

    ResultLayout layout() {
        return layout;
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

    /** Returns the encoders that the first writer of a tile has made. They hold no rows between two slices. */
    SliceEncoders slices(Supplier<SliceEncoders> make) {
        if (slices == null) {
            slices = make.get();
        }
        return slices;
    }

    void add(RowGroups writer) {
        writers.add(writer);
        chooser.setWriters(writers.size());
    }

    void remove(RowGroups writer) {
        writers.remove(writer);
    }

    void countRows(long rows) {
        attemptRows += rows;
    }

    /** The most rows that a row group may have now. */
    int maxRows() {
        return limits.groupRows(attemptRows);
    }

    /**
     * Ends the largest open row group if it is full, or all are too large together, and waits for the disk if it must.
     */
    void keepWithinMemory() {
        long fullBytes = limits.groupBytes();
        long maxOpenBytes = fullBytes + fullBytes / 2 + (maxWriters - 1L) * limits.furtherGroupBytes();
        writers.stream()
                .flatMap(writer -> writer.encoders().stream())
                .max(Comparator.comparingLong(RowGroupEncoder::encodedBytes))
                .filter(largest -> largest.encodedBytes() >= fullBytes || openBytes() >= maxOpenBytes)
                .ifPresent(RowGroupEncoder::finishRowGroup);
        long spareBytes = maxOpenBytes + fullBytes / 2 - openBytes();
        for (RowGroups writer : writers) {
            spareBytes -= writer.awaitUnwrittenAtMost(spareBytes);
        }
    }

    private long openBytes() {
        return writers.stream()
                .flatMap(writer -> writer.encoders().stream())
                .mapToLong(RowGroupEncoder::encodedBytes)
                .sum();
    }
}
