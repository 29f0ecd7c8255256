package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.StoredPairs;
import java.util.ArrayList;
import java.util.function.LongPredicate;

/**
 * Writes one task attempt's output batches as ordinary Parquet files, in any order of rows. An I/O failure is thrown as
 * an {@link java.io.UncheckedIOException}.
 *
 * <pre>
 *   pairs --+-- matched --------------> buffer --> pages --> row group --+
 *           +-- padded on the left ---> buffer --> pages --> row group --+
 *           +-- padded on the right --> buffer --> pages --> row group --+--> file, by a background thread
 *   tile ---+-- small slices ---------> buffer --> pages --> row group --+
 *           +-- a large slice --------> a row group of its own ----------+
 *   stored pairs ---- the input's row groups, see CopyingWriter ---------+
 * </pre>
 */
public final class ResultWriter implements OutputSink<ArrayList<DataFile>> {
    /** The memory that a writer needs with the smallest row groups. */
    public static final long MIN_MEMORY_BYTES = 6 << 20;

    private final FileWriter files;
    private final RowGroups groups;
    private final RowWriter rows;
    private final Runnable closePool;
    private final LongPredicate moreMemory;

    /** Null until the first stored pairs. */
    private CopyingWriter copying;

    public ResultWriter(ResultLayout layout, FileSource files) {
        this(layout, files, layout.limits());
    }

    /**
     * Creates a writer that may use less than {@link ResultLayout#writerMemoryBytes}, by writing smaller row groups.
     */
    public ResultWriter(ResultLayout layout, FileSource files, long memoryBytes) {
        this(layout, files, layout.limits().within(memoryBytes));
    }

    /**
     * Creates a writer that may ask for more, because a copied row group is as large as its input's.
     *
     * @param moreMemory is given all the bytes that are needed beyond {@code memoryBytes}, and says whether they were granted
     */
    public ResultWriter(ResultLayout layout, FileSource files, long memoryBytes, LongPredicate moreMemory) {
        this(new WriterPool(layout, layout.limits().within(memoryBytes), 1), files, moreMemory);
    }

    ResultWriter(ResultLayout layout, FileSource source, WriterLimits limits) {
        this(new WriterPool(layout, limits, 1), source, bytes -> false);
    }

    private ResultWriter(WriterPool own, FileSource source, LongPredicate moreMemory) {
        this(own, source, own::close, moreMemory);
    }

    ResultWriter(WriterPool pool, FileSource source, Runnable closePool) {
        this(pool, source, closePool, bytes -> false);
    }

    private ResultWriter(WriterPool pool, FileSource source, Runnable closePool, LongPredicate moreMemory) {
        this.moreMemory = moreMemory;
        this.files = new FileWriter(pool.layout(), source, pool.limits());
        this.groups = new RowGroups(pool, files);
        this.closePool = closePool;
        this.rows = new RowWriter(groups);
    }

    /** Writes one file with the schema and no rows. */
    public static DataFile writeEmpty(ResultLayout layout, FileSource files) {
        try (FileWriter writer = new FileWriter(layout, files, layout.limits())) {
            return writer.writeEmpty();
        }
    }

    @Override
    public void accept(OutputBatch output) {
        if (output instanceof StoredPairs stored) {
            copying = copying == null ? new CopyingWriter(groups, files, moreMemory) : copying;
            StoredPairs inFiles = stored.inFiles();
            inFiles.expand(copying.write(inFiles), rows::write);
        } else {
            rows.write(output);
        }
    }

    /** Begins to {@link #finish}, without waiting for the disk. No rows may follow. */
    public void endFiles() {
        groups.flush();
        files.endFile();
    }

    @Override
    @SuppressWarnings("NonApiType") // A task result must be serialisable.
    public ArrayList<DataFile> finish() {
        endFiles();
        groups.pool().remove(groups);
        return new ArrayList<>(files.finish());
    }

    @Override
    public void close() {
        closePool.run();
        files.close();
    }

    /** Sizes row groups as if the attempt had already written that many rows. Used for size estimates. */
    void assumeEarlierRows(long rows) {
        groups.pool().countRows(rows);
    }
}
