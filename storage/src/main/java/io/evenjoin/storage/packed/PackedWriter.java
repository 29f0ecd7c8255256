package io.evenjoin.storage.packed;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.PackedChunk;
import io.evenjoin.core.result.PackedTile;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes one task attempt's output batches to the three tables of a packed result. */
public final class PackedWriter implements OutputSink<ArrayList<DataFile>> {
    private static final int BATCH_ROWS = 4096;

    private final PackedLayout layout;
    private final Function<FileKind, FileSource> sources;
    private final double memoryShare;
    private final Map<FileKind, ResultWriter> writers = new EnumMap<>(FileKind.class);
    private final int[] firstRow = new int[BATCH_ROWS];
    private long lastTileProduct;

    /**
     * @param attemptId unique within the job. It is the high half of the negative product ids of this attempt's tiles.
     */
    public PackedWriter(PackedLayout layout, Function<FileKind, FileSource> sources, long attemptId, long memoryBytes) {
        this.layout = layout;
        this.sources = sources;
        memoryShare = (double) memoryBytes / (double) layout.writerMemoryBytes();
        lastTileProduct = -Math.multiplyExact(attemptId, 1L << Integer.SIZE);
    }

    @Override
    public void accept(OutputBatch output) {
        if (output instanceof PackedChunk chunk) {
            int rows = chunk.batch().rows();
            write(
                    chunk.product(),
                    chunk.side(),
                    new Tile.Chunk(chunk.batch(), IntStream.range(0, rows).toArray(), 0, rows));
        } else if (output instanceof PackedTile packed) {
            lastTileProduct--;
            for (Side side : Side.values()) {
                write(lastTileProduct, side, packed.tile().chunk(side));
            }
        } else {
            writer(FileKind.FLAT, layout.flat()).accept(output);
        }
    }

    @Override
    @SuppressWarnings("NonApiType") // A task result must be serialisable.
    public ArrayList<DataFile> finish() {
        ArrayList<DataFile> files = new ArrayList<>();
        writers.values().forEach(writer -> files.addAll(writer.finish()));
        return files;
    }

    @Override
    public void close() {
        try (ResultWriter flat = writers.get(FileKind.FLAT);
                ResultWriter left = writers.get(FileKind.LEFT_CHUNKS);
                ResultWriter right = writers.get(FileKind.RIGHT_CHUNKS)) {
            writers.clear();
        }
    }

    /** Writes a chunk as its rows, each paired with a single row that holds the product's id. */
    private void write(long product, Side side, Tile.Chunk chunk) {
        Batch number = new Batch(1, List.of(new LongColumn(new long[] {product}, null)));
        ResultWriter writer =
                writer(PackedLayout.chunksOf(side), layout.chunks().on(side));
        for (int from = chunk.from(); from < chunk.to(); from += BATCH_ROWS) {
            int[] rows = Arrays.copyOfRange(chunk.positions(), from, Math.min(from + BATCH_ROWS, chunk.to()));
            writer.accept(RowPairs.of(side, chunk.batch(), rows, number, firstRow, rows.length));
        }
    }

    private ResultWriter writer(FileKind kind, ResultLayout table) {
        return writers.computeIfAbsent(
                kind,
                any -> new ResultWriter(
                        table, sources.apply(kind), (long) (memoryShare * (double) table.writerMemoryBytes())));
    }
}
