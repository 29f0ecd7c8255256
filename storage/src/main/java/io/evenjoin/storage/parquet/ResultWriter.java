package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.function.Function;
import org.apache.parquet.schema.MessageType;

/**
 * Writes one attempt's pieces as ordinary Parquet files, in any order of rows. An I/O failure is thrown as an
 * {@link UncheckedIOException}.
 *
 * <pre>
 *   pairs -------------------------+
 *                                  +--> slices --> stage --> pages --> row group --> file
 *   tile --> blocks --+-- small ---+
 *                     +-- large -----------------> a row group of its own ---------> file
 * </pre>
 */
public final class ResultWriter implements OutputSink<ArrayList<DataFile>> {
    /** What it takes with the smallest row groups. */
    public static final long MIN_MEMORY_BYTES = 6 << 20;

    /** A shorter run of one row is cheaper to copy than to describe, unless the rows are fat. */
    private static final int MIN_RUN_ROWS = 32;

    private static final int MIN_FAT_RUN_ROWS = 2;

    private final WriterLimits limits;
    private final PageEncoder pageEncoder = new PageEncoder();
    private final ResultFiles files;
    private final RowGroupWriter pairs;
    private final TileWriter tiles;

    public ResultWriter(ResultLayout layout, FileSource files) {
        this(layout, files, layout.limits());
    }

    /** Makes do with less than {@link ResultLayout#writerMemoryBytes}, by writing smaller row groups. */
    public ResultWriter(ResultLayout layout, FileSource files, long memoryBytes) {
        this(layout, files, layout.limits().within(memoryBytes));
    }

    ResultWriter(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.limits = limits;
        this.files = new ResultFiles(layout, source, limits);
        MessageType schema = layout.schema();
        Function<Side, SideBuffer> stage = side -> new SideBuffer(side, schema, layout.fields());
        // Pairs and small tiles want different encodings, so each have their own row groups.
        this.pairs = rowGroupWriter(stage);
        this.tiles = new TileWriter(
                new SideWriter(stage.apply(LEFT), pageEncoder, limits.blockChunk()),
                new SideWriter(stage.apply(RIGHT), pageEncoder, limits.blockChunk()),
                rowGroupWriter(stage),
                limits,
                files);
    }

    /** Writes one file with the schema and no rows. */
    public static DataFile writeEmpty(ResultLayout layout, FileSource files) {
        try {
            return new OutputParquetFile(files.create(), layout.newFooter()).finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void accept(OutputBatch piece) {
        if (piece.rows() == 0) {
            return;
        }
        files.expect(piece.rows());
        if (piece instanceof Tile tile) {
            tiles.write(tile);
        } else {
            write((RowPairs) piece, 0, (int) piece.rows(), MIN_RUN_ROWS);
        }
    }

    @Override
    @SuppressWarnings("NonApiType") // A receipt must be serialisable.
    public ArrayList<DataFile> finish() {
        pairs.flush();
        tiles.flush();
        return new ArrayList<>(files.finish());
    }

    @Override
    public void close() {
        pageEncoder.close();
        files.close();
    }

    /** Writes from the first row on as an attempt does that has written so many rows already. */
    void assumeEarlierRows(long rows) {
        files.assumeEarlierRows(rows);
    }

    /** Halves the rows until each side fits a stage or is a single row. */
    private void write(RowPairs piece, int from, int to, int minRunRows) {
        SideRows left = SideRows.listed(new Selection(piece.left(), piece.leftRows(), from, to), minRunRows);
        SideRows right = SideRows.listed(new Selection(piece.right(), piece.rightRows(), from, to), minRunRows);
        int rows = to - from;
        if (rows <= limits.minGroupRows() && fits(LEFT, left) && fits(RIGHT, right)) {
            pairs.add(left, right, rows);
        } else {
            write(piece, from, from + rows / 2, MIN_FAT_RUN_ROWS);
            write(piece, from + rows / 2, to, MIN_FAT_RUN_ROWS);
        }
    }

    private boolean fits(Side side, SideRows slice) {
        return slice.selection().rows() == 1 || pairs.stage(side).bytesOf(slice.selection()) <= limits.stageBytes();
    }

    private RowGroupWriter rowGroupWriter(Function<Side, SideBuffer> stage) {
        return new RowGroupWriter(
                new SideWriter(stage.apply(LEFT), pageEncoder, limits.sharedChunk()),
                new SideWriter(stage.apply(RIGHT), pageEncoder, limits.sharedChunk()),
                limits,
                files);
    }
}
