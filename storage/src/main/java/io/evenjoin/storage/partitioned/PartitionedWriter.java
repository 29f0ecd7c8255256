package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * Writes one task attempt's output into a folder for each value of the partition columns. Each chunk of a tile is
 * sorted by its own side's partition values. That cuts the tile into smaller tiles that each belong in one folder, and
 * expands none.
 *
 * <pre>
 *                     site=a          site=b
 *                +---------------+--------------+
 *         day=1  | day=1/site=a  | day=1/site=b |
 *                +---------------+--------------+  --> spill --> one folder at a time --> writer
 *         day=2  | day=2/site=a  | day=2/site=b |
 *                +---------------+--------------+
 * </pre>
 *
 * <p>A Parquet writer takes tens of megabytes, and there may be thousands of folders. So the rows wait in
 * {@link FolderBuffers} and are written at the end: one writer is open at a time, and an attempt adds one file to a
 * folder.
 */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
public final class PartitionedWriter implements OutputSink<ArrayList<DataFile>> {
    private final FolderIndex folders;
    private final FolderBuffers buffers;
    private final Function<String, OutputSink<ArrayList<DataFile>>> writers;
    private final Runnable stopIfKilled;
    private Optional<OutputSink<ArrayList<DataFile>>> open = Optional.empty();

    /** Items {@code [from, to)} of an order by folder. */
    private record Run(int folder, int from, int to) {}

    /** The indexes of some items, stably sorted by folder. */
    private record Sorted(int[] items, List<Run> runs) {}

    /** @param writers the writers must give distinct names to all their files, across folders too */
    public PartitionedWriter(
            FolderIndex folders,
            FolderBuffers buffers,
            Function<String, OutputSink<ArrayList<DataFile>>> writers,
            Runnable stopIfKilled) {
        this.folders = folders;
        this.buffers = buffers;
        this.writers = writers;
        this.stopIfKilled = stopIfKilled;
    }

    @Override
    public void accept(OutputBatch output) {
        if (output instanceof Tile tile) {
            partition(tile.left(), tile.right());
        } else if (output instanceof ExtendedTile extended) {
            extended.columns().expand(extended.tile(), this::accept);
        } else {
            partition((RowPairs) output);
        }
    }

    @Override
    public ArrayList<DataFile> finish() {
        ArrayList<DataFile> files = new ArrayList<>();
        for (int folder : buffers.seal()) {
            String path = folders.path(folder);
            OutputSink<ArrayList<DataFile>> writer = writers.apply(path);
            open = Optional.of(writer);
            buffers.replay(folder, output -> {
                stopIfKilled.run();
                writer.accept(output);
            });
            List<String> values = folders.values(folder);
            writer.finish().forEach(file -> files.add(file.in(path).withPartition(values)));
            open = Optional.empty();
            writer.close();
        }
        return files;
    }

    @Override
    public void close() {
        try (buffers) {
            open.ifPresent(OutputSink::close);
        }
    }

    private void partition(RowPairs pairs) {
        Sorted sorted = sort(
                pairs.count(),
                row -> folders.of(pairs.left(), pairs.leftRows()[row], pairs.right(), pairs.rightRows()[row]));
        int[] leftRows = pick(pairs.leftRows(), 0, sorted);
        int[] rightRows = pick(pairs.rightRows(), 0, sorted);
        for (Run run : sorted.runs()) {
            buffers.addPairs(
                    run.folder(),
                    new Chunk(pairs.left(), leftRows, run.from(), run.to()),
                    new Chunk(pairs.right(), rightRows, run.from(), run.to()));
        }
    }

    private void partition(Chunk left, Chunk right) {
        List<Chunk> rightParts = parts(right, row -> folders.of(left.batch(), PADDING, right.batch(), row));
        for (Chunk leftPart : parts(left, row -> folders.of(left.batch(), row, right.batch(), PADDING))) {
            for (Chunk rightPart : rightParts) {
                stopIfKilled.run();
                int folder = folders.of(left.batch(), first(leftPart), right.batch(), first(rightPart));
                buffers.addProduct(folder, leftPart, rightPart);
            }
        }
    }

    private static List<Chunk> parts(Chunk chunk, IntUnaryOperator folderOfRow) {
        Sorted sorted = sort(chunk.rows(), item -> folderOfRow.applyAsInt(chunk.positions()[chunk.from() + item]));
        int[] positions = pick(chunk.positions(), chunk.from(), sorted);
        return sorted.runs().stream()
                .map(run -> new Chunk(chunk.batch(), positions, run.from(), run.to()))
                .toList();
    }

    private static Sorted sort(int count, IntUnaryOperator folderOfItem) {
        long[] folderAndItem = new long[count];
        Arrays.setAll(folderAndItem, item -> (long) folderOfItem.applyAsInt(item) << Integer.SIZE | item);
        Arrays.sort(folderAndItem);
        int[] items = new int[count];
        List<Run> runs = new ArrayList<>();
        for (int from = 0, to = 0; from < count; from = to) {
            long folder = folderAndItem[from] >> Integer.SIZE;
            for (; to < count && folderAndItem[to] >> Integer.SIZE == folder; to++) {
                items[to] = (int) folderAndItem[to];
            }
            runs.add(new Run((int) folder, from, to));
        }
        return new Sorted(items, runs);
    }

    private static int[] pick(int[] positions, int from, Sorted sorted) {
        int[] picked = new int[sorted.items().length];
        Arrays.setAll(picked, i -> positions[from + sorted.items()[i]]);
        return picked;
    }

    private static int first(Chunk chunk) {
        return chunk.positions()[chunk.from()];
    }
}
