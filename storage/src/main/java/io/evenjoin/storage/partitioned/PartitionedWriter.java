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
import io.evenjoin.storage.partitioned.FolderSorter.Run;
import io.evenjoin.storage.partitioned.FolderSorter.Sorted;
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

    private final FolderSorter sorter = new FolderSorter();

    /** One more than the highest folder so far. */
    private int knownFolders;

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
        List<Integer> small = new ArrayList<>();
        for (int folder : buffers.seal()) {
            stopIfKilled.run();
            if (writers.isOpen(folder)) {
                replay(writers.of(folder), folder);
            } else {
                (parked.takes(buffers.weight(folder), knownFolders) ? small : later).add(folder);
            }
        }
        parked.addAll(folders, buffers, small, stopIfKilled);
        parked.close();
        ArrayList<DataFile> files = new ArrayList<>(writers.finish(stopIfKilled));
        files.addAll(writers.writeInTurn(later, this::replay, stopIfKilled));
        return files;
    }

    @Override
    public void close() {
        try (buffers;
                ParkedRows unused = parked) {
            writers.close();
        }
    }

    private void replay(OutputSink<?> writer, int folder) {
        buffers.replay(folder, output -> {
            stopIfKilled.run();
            writer.accept(output);
        });
    }

    /** Returns null if the folder's rows must be buffered, because it has too few so far or can get no writer. */
    private OutputSink<?> writerOf(int folder, long addedWeight) {
        return writers.isOpen(folder) || !parked.takes(buffers.weight(folder) + addedWeight, knownFolders)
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
        int[] folderOf = foldersOf(
                pairs.count(),
                row -> folders.of(pairs.left(), pairs.leftRows()[row], pairs.right(), pairs.rightRows()[row]));
        Sorted sorted = sorter.sort(folderOf, pairs.count());
        int unwritten = pairs.count();
        for (Run run : sorted.runs()) {
            OutputSink<?> writer = writerOf(run.folder(), 0);
            if (writer != null) {
                writer.accept(run.size() == pairs.count() ? pairs : pick(pairs, sorted, run));
                unwritten -= run.size();
            }
        }
        if (unwritten > 0) {
            buffer(pairs, sorted, unwritten);
        }
    }

    /** Copies the rows of all folders without a writer at once, since each may have only one or two. */
    private void buffer(RowPairs pairs, Sorted sorted, int count) {
        int[] folderOf = new int[count];
        int[] items = new int[count];
        int next = 0;
        for (Run run : sorted.runs()) {
            if (count == pairs.count() || !writers.isOpen(run.folder())) {
                Arrays.fill(folderOf, next, next + run.size(), run.folder());
                System.arraycopy(sorted.items(), run.from(), items, next, run.size());
                next += run.size();
            }
        }
        RowPairs rest = pick(pairs, new Sorted(items, List.of()), new Run(0, 0, count));
        buffers.addPairs(
                folderOf,
                new Chunk(rest.left(), rest.leftRows(), 0, count),
                new Chunk(rest.right(), rest.rightRows(), 0, count));
    }

    private static RowPairs pick(RowPairs pairs, Sorted sorted, Run run) {
        return new RowPairs(
                pairs.left(),
                sorted.pick(pairs.leftRows(), 0, run),
                pairs.right(),
                sorted.pick(pairs.rightRows(), 0, run),
                run.size());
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
                knownFolders = Math.max(knownFolders, folder + 1);
                consumer.accept(folder, new Tile(leftPart, rightPart));
            }
        }
    }

    private List<Chunk> parts(Chunk chunk, IntUnaryOperator folderOfRow) {
        Sorted sorted = sorter.sort(
                foldersOf(chunk.rows(), item -> folderOfRow.applyAsInt(chunk.positions()[chunk.from() + item])),
                chunk.rows());
        return sorted.runs().stream()
                .map(run -> new Chunk(chunk.batch(), sorted.pick(chunk.positions(), chunk.from(), run), 0, run.size()))
                .toList();
    }

    private int[] foldersOf(int count, IntUnaryOperator folderOfItem) {
        int[] folderOf = new int[count];
        for (int item = 0; item < count; item++) {
            folderOf[item] = folderOfItem.applyAsInt(item);
            knownFolders = Math.max(knownFolders, folderOf[item] + 1);
        }
        return folderOf;
    }

    private static int first(Chunk chunk) {
        return chunk.positions()[chunk.from()];
    }
}
