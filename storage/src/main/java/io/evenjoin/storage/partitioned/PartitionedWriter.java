package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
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
 *                +---------------+--------------+  --> its open writer, or the spill file
 *         day=2  | day=2/site=a  | day=2/site=b |
 *                +---------------+--------------+
 * </pre>
 *
 * <p>A Parquet writer takes megabytes, and there may be thousands of folders. So only the first folders get a
 * writer that stays open. The rows of the others wait in {@link FolderBuffers}, and are written
 * at the end, one folder at a time. Either way an attempt adds one file to a folder, or none if its rows for
 * that folder are so few that they become {@link ParkedRows}.
 */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
public final class PartitionedWriter implements OutputSink<ArrayList<DataFile>> {
    /** A pair that is buffered as two rows takes at least about this much. */
    private static final long LISTED_PAIR_BYTES = 32;

    private final FolderIndex folders;
    private final List<ResultColumn> columns;
    private final FolderWriters writers;
    private final FolderBuffers buffers;
    private final Runnable stopIfKilled;
    private ParkedRows parked = ParkedRows.none();

    /** The counting sort's count for each folder. All are zero between sorts. */
    private int[] counts = new int[1];

    /** Items {@code [from, to)} of an order by folder. */
    private record Run(int folder, int from, int to) {}

    /** The indexes of some items, stably sorted by folder. */
    private record Sorted(int[] items, List<Run> runs) {}

    /** @param columns the partition columns */
    public PartitionedWriter(
            FolderIndex folders,
            List<ResultColumn> columns,
            FolderWriters writers,
            FolderBuffers buffers,
            Runnable stopIfKilled) {
        this.folders = folders;
        this.columns = columns;
        this.writers = writers;
        this.buffers = buffers;
        this.stopIfKilled = stopIfKilled;
    }

    /** Call it before the first rows. The writer closes the parked rows when it finishes. */
    public PartitionedWriter parkingIn(ParkedRows rows) {
        parked = rows;
        return this;
    }

    @Override
    public void accept(OutputBatch output) {
        if (output instanceof Tile tile) {
            cut(tile, this::write);
        } else if (!(output instanceof ExtendedTile extended)) {
            partition((RowPairs) output);
        } else if (columns.stream().anyMatch(extended::isPairColumn)) {
            extended.columns().expand(extended.tile(), this::accept);
        } else {
            cut(extended.tile(), (folder, part) -> write(folder, extended.with(part)));
        }
    }

    @Override
    public ArrayList<DataFile> finish() {
        List<Integer> later = new ArrayList<>();
        for (int folder : buffers.seal()) {
            stopIfKilled.run();
            if (writers.isOpen(folder)) {
                replay(folder);
            } else if (parked.takes(buffers.weight(folder))) {
                parked.add(folders, buffers, folder);
            } else {
                later.add(folder);
            }
        }
        parked.close();
        ArrayList<DataFile> files = new ArrayList<>(writers.finish(stopIfKilled));
        for (int folder : later) {
            replay(folder);
            files.addAll(writers.finish(stopIfKilled));
        }
        return files;
    }

    @Override
    public void close() {
        try (buffers;
                ParkedRows unused = parked) {
            writers.close();
        }
    }

    private void replay(int folder) {
        OutputSink<?> writer = writers.of(folder);
        buffers.replay(folder, output -> {
            stopIfKilled.run();
            writer.accept(output);
        });
    }

    /** Returns null if the folder's rows must be buffered, because it has too few so far or can get no writer. */
    private OutputSink<?> writerOf(int folder, long addedWeight) {
        return writers.isOpen(folder) || !parked.takes(buffers.weight(folder) + addedWeight)
                ? writers.of(folder)
                : null;
    }

    private void write(int folder, Tile part) {
        OutputSink<?> writer = writerOf(folder, FolderBuffers.weightOfPairs(part.left(), part.right()));
        if (writer != null) {
            writer.accept(part);
        } else {
            buffers.addProduct(folder, part.left(), part.right());
        }
    }

    /**
     * Writes part of an extended tile. If its folder has no open writer it is listed as pairs, because the buffers
     * cannot hold columns that are not computed yet.
     */
    private void write(int folder, ExtendedTile part) {
        OutputSink<?> writer = writerOf(
                folder,
                LISTED_PAIR_BYTES
                        * part.tile().left().rows()
                        * part.tile().right().rows());
        if (writer != null) {
            writer.accept(part);
        } else {
            part.columns().expand(part.tile(), this::accept);
        }
    }

    private void partition(RowPairs pairs) {
        Sorted sorted = sort(
                pairs.count(),
                row -> folders.of(pairs.left(), pairs.leftRows()[row], pairs.right(), pairs.rightRows()[row]));
        for (Run run : sorted.runs()) {
            int rows = run.to() - run.from();
            int[] leftRows = rows == pairs.count() ? pairs.leftRows() : pick(pairs.leftRows(), 0, sorted, run);
            int[] rightRows = rows == pairs.count() ? pairs.rightRows() : pick(pairs.rightRows(), 0, sorted, run);
            OutputSink<?> writer = writerOf(run.folder(), 0);
            if (writer != null) {
                writer.accept(new RowPairs(pairs.left(), leftRows, pairs.right(), rightRows, rows));
            } else {
                buffers.addPairs(
                        run.folder(),
                        new Chunk(pairs.left(), leftRows, 0, rows),
                        new Chunk(pairs.right(), rightRows, 0, rows));
            }
        }
    }

    /** Hands on each part of the tile, with its folder. */
    private void cut(Tile tile, BiConsumer<Integer, Tile> consumer) {
        Chunk left = tile.left();
        Chunk right = tile.right();
        List<Chunk> rightParts = parts(right, row -> folders.of(left.batch(), PADDING, right.batch(), row));
        for (Chunk leftPart : parts(left, row -> folders.of(left.batch(), row, right.batch(), PADDING))) {
            for (Chunk rightPart : rightParts) {
                stopIfKilled.run();
                int folder = folders.of(left.batch(), first(leftPart), right.batch(), first(rightPart));
                consumer.accept(folder, new Tile(leftPart, rightPart));
            }
        }
    }

    private List<Chunk> parts(Chunk chunk, IntUnaryOperator folderOfRow) {
        Sorted sorted = sort(chunk.rows(), item -> folderOfRow.applyAsInt(chunk.positions()[chunk.from() + item]));
        return sorted.runs().stream()
                .map(run -> new Chunk(
                        chunk.batch(), pick(chunk.positions(), chunk.from(), sorted, run), 0, run.to() - run.from()))
                .toList();
    }

    /** A counting sort, which visits only the folders that occur: there may be far more folders than items. */
    private Sorted sort(int count, IntUnaryOperator folderOfItem) {
        int[] folderOf = new int[count];
        List<Integer> occurring = new ArrayList<>();
        for (int item = 0; item < count; item++) {
            int folder = folderOfItem.applyAsInt(item);
            if (folder >= counts.length) {
                counts = Arrays.copyOf(counts, 2 * folder);
            }
            if (counts[folder]++ == 0) {
                occurring.add(folder);
            }
            folderOf[item] = folder;
        }
        List<Run> runs = new ArrayList<>();
        int from = 0;
        for (int folder : occurring) {
            int to = from + counts[folder];
            runs.add(new Run(folder, from, to));
            counts[folder] = from;
            from = to;
        }
        int[] items = new int[count];
        for (int item = 0; item < count; item++) {
            items[counts[folderOf[item]]++] = item;
        }
        occurring.forEach(folder -> counts[folder] = 0);
        return new Sorted(items, runs);
    }

    private static int[] pick(int[] positions, int from, Sorted sorted, Run run) {
        int[] picked = new int[run.to() - run.from()];
        for (int i = 0; i < picked.length; i++) {
            picked[i] = positions[from + sorted.items()[run.from() + i]];
        }
        return picked;
    }

    private static int first(Chunk chunk) {
        return chunk.positions()[chunk.from()];
    }
}
