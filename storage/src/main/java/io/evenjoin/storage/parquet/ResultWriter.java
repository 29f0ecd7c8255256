package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.parquet.schema.MessageType;

/**
 * Writes one task attempt's output batches as ordinary Parquet files, in any order of rows. An I/O failure is thrown as
 * an {@link UncheckedIOException}.
 *
 * <pre>
 *   pairs -------------------------+
 *                                  +--> buffer --> pages --> shared row group --> file
 *   tile --> slices --+-- small ---+
 *                     +-- large -----> buffer --> pages --> its own row group --> file
 * </pre>
 */
public final class ResultWriter implements OutputSink<ArrayList<DataFile>> {
    /** The memory that a writer needs with the smallest row groups. */
    public static final long MIN_MEMORY_BYTES = 6 << 20;

    /** A shorter run of one row is cheaper to copy than to record as a repeat, unless the rows are wide. */
    private static final int MIN_RUN_ROWS = 32;

    private static final int MIN_WIDE_RUN_ROWS = 2;

    private final WriterLimits limits;
    private final PageEncoder pageEncoder = new PageEncoder();
    private final FileWriter fileWriter;
    private final RowGroups files;
    private final RowGroupWriter pairs;
    private final TileWriter tiles;

    public ResultWriter(ResultLayout layout, FileSource files) {
        this(layout, files, layout.limits());
    }

    /**
     * Creates a writer that may use less than {@link ResultLayout#writerMemoryBytes}, by writing smaller row groups.
     */
    public ResultWriter(ResultLayout layout, FileSource files, long memoryBytes) {
        this(layout, files, layout.limits().within(memoryBytes));
    }

    ResultWriter(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.limits = limits;
        this.fileWriter = new FileWriter(layout, source, limits);
        this.files = new RowGroups(fileWriter::append, limits);
        MessageType schema = layout.schema();
        Function<Side, SideBuffer> buffer = side -> new SideBuffer(side, schema, layout.fields());
        // Pairs and small tiles need different encodings, so they go to separate row groups.
        this.pairs = rowGroupWriter(buffer);
        this.tiles = new TileWriter(
                new SideWriter(buffer.apply(LEFT), pageEncoder, limits.sliceChunk()),
                new SideWriter(buffer.apply(RIGHT), pageEncoder, limits.sliceChunk()),
                rowGroupWriter(buffer),
                limits,
                files);
    }

    /** Writes one file with the schema and no rows. */
    public static DataFile writeEmpty(ResultLayout layout, FileSource files) {
        try (FileWriter writer = new FileWriter(layout, files, layout.limits())) {
            return writer.writeEmpty();
        }
    }

    @Override
    public void accept(OutputBatch output) {
        if (output.rows() == 0) {
            return;
        }
        if (output instanceof ExtendedTile extended) {
            extended.columns().expand(extended.tile(), this::accept);
            return;
        }
        files.expect(output.rows());
        if (output instanceof Tile tile) {
            tiles.write(tile);
        } else {
            write((RowPairs) output, 0, (int) output.rows(), MIN_RUN_ROWS);
        }
    }

    @Override
    @SuppressWarnings("NonApiType") // A task result must be serialisable.
    public ArrayList<DataFile> finish() {
        pairs.flush();
        tiles.flush();
        List<DataFile> written = fileWriter.finish();
        long rows = written.stream().mapToLong(DataFile::rows).sum();
        if (rows != files.expectedRows()) {
            throw new IllegalStateException("Wrote " + rows + " of " + files.expectedRows() + " rows");
        }
        return new ArrayList<>(written);
    }

    @Override
    public void close() {
        pageEncoder.close();
        fileWriter.close();
    }

    /** Sizes row groups as if the attempt had already written that many rows. Used for size estimates. */
    void assumeEarlierRows(long rows) {
        files.assumeEarlierRows(rows);
    }

    /** Writes pairs, halving the range until each side fits in a buffer or is a single row. */
    private void write(RowPairs output, int from, int to, int minRunRows) {
        SideRows left = SideRows.listed(new Selection(output.left(), output.leftRows(), from, to), minRunRows);
        SideRows right = SideRows.listed(new Selection(output.right(), output.rightRows(), from, to), minRunRows);
        int rows = to - from;
        if (rows <= limits.minGroupRows() && fits(LEFT, left) && fits(RIGHT, right)) {
            pairs.add(left, right, rows);
        } else {
            write(output, from, from + rows / 2, MIN_WIDE_RUN_ROWS);
            write(output, from + rows / 2, to, MIN_WIDE_RUN_ROWS);
        }
    }

    private boolean fits(Side side, SideRows sideRows) {
        return sideRows.selection().rows() == 1
                || pairs.buffer(side).bytesOf(sideRows.selection()) <= limits.bufferBytes();
    }

    private RowGroupWriter rowGroupWriter(Function<Side, SideBuffer> buffer) {
        return new RowGroupWriter(
                new SideWriter(buffer.apply(LEFT), pageEncoder, limits.sharedChunk()),
                new SideWriter(buffer.apply(RIGHT), pageEncoder, limits.sharedChunk()),
                limits,
                files);
    }
}
