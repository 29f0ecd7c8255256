package io.evenjoin.storage.parquet;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.PieceSink;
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
public final class ResultWriter implements PieceSink<ArrayList<DataFile>> {
    private final Limits limits;
    private final PageEncoder pageEncoder = new PageEncoder();
    private final ResultFiles files;
    private final RowGroupWriter pairs;
    private final TileWriter tiles;

    public ResultWriter(ResultLayout layout, FileSource files) {
        this(layout, files, layout.limits());
    }

    ResultWriter(ResultLayout layout, FileSource source, Limits limits) {
        this.limits = limits;
        this.files = new ResultFiles(layout, source, limits);
        MessageType schema = layout.schema();
        Function<Side, SideStage> stage = side -> new SideStage(side, schema, layout.fields());
        // Pairs and small tiles want different encodings, so each have their own row groups.
        this.pairs = rowGroupWriter(stage);
        this.tiles = new TileWriter(
                new SideWriter(stage.apply(LEFT), pageEncoder, limits.tilePageBytes()),
                new SideWriter(stage.apply(RIGHT), pageEncoder, limits.tilePageBytes()),
                rowGroupWriter(stage),
                limits,
                files);
    }

    /** Writes one file with the schema and no rows. */
    public static DataFile writeEmpty(ResultLayout layout, FileSource files) {
        try {
            return new ParquetFile(files.create(), layout.newFooter()).finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void accept(Piece piece) {
        if (piece.rows() == 0) {
            return;
        }
        files.expect(piece.rows());
        if (piece instanceof Tile tile) {
            tiles.write(tile);
        } else {
            write((Pairs) piece, 0, (int) piece.rows());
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

    /** Halves the rows until they fit a stage, however fat they are. */
    private void write(Pairs piece, int from, int to) {
        Slice left = Slice.listed(piece.left(), piece.leftRows(), from, to);
        Slice right = Slice.listed(piece.right(), piece.rightRows(), from, to);
        long bytes =
                pairs.stage(LEFT).bytesOf(left.selection()) + pairs.stage(RIGHT).bytesOf(right.selection());
        int rows = to - from;
        if (rows == 1 || (bytes <= limits.stageBytes() && rows <= limits.minGroupRows())) {
            pairs.add(left, right, rows);
        } else {
            write(piece, from, from + rows / 2);
            write(piece, from + rows / 2, to);
        }
    }

    private RowGroupWriter rowGroupWriter(Function<Side, SideStage> stage) {
        return new RowGroupWriter(
                new SideWriter(stage.apply(LEFT), pageEncoder, limits.pageBytes()),
                new SideWriter(stage.apply(RIGHT), pageEncoder, limits.pageBytes()),
                limits,
                files);
    }
}
