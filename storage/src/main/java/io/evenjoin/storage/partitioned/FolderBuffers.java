package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Tile.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Buffers the rows of all partition folders in one spill file. Each record is one {@link CopiedRows}, and begins with
 * the offset of its folder's previous record. So memory holds one number for each folder, however many rows there are.
 * Pairs are first held as they come, and sorted by folder in runs that are as long as memory allows.
 *
 * <pre>
 *   [none, rows of a] [none, rows of b] [link, rows of a]
 *   ^                 ^                 ^ |
 *   +-----------------|-----------------|-+
 *                latest of b       latest of a
 * </pre>
 */
public final class FolderBuffers implements AutoCloseable {
    private static final long NO_LINK = -1;

    /** A smaller product costs less as pairs, which share a record with other pairs. */
    private static final int MIN_PRODUCT_PAIRS = 256;

    /** The memory needed for each buffered byte: builders grow by half, and serialising makes two more copies. */
    private static final int COPIES = 4;

    /** The smallest limit of a record, which is taken even if no memory was granted. With less, writing would be very slow. */
    private static final long MIN_RECORD_BYTES = 16 << 10;

    /** The same for the rows that are held: their builders, their folders and their order. */
    private static final int HELD_COPIES = 3;

    /** A column of a batch has under 2 GB. */
    private static final long MAX_HELD_BYTES = 256 << 20;

    private final Both<List<ColumnType>> types;
    private final Both<BitSet> stored;
    private final long maxRecordBytes;
    private final LongSupplier spareBytes;
    private final SpillFile file;
    private final CopiedRows scratch;
    private final FolderSorter sorter = new FolderSorter();

    /** The pairs of all folders since the last flush, as they came, and the folder of each. */
    private CopiedRows held;

    private int[] folderOfHeld = {};
    private int heldRows;
    private long heldBytes;

    /** By folder. The held rows count with the mean size in their batch. */
    private long[] latestLinks = {};

    private long[] weights = {};
    private long[] heldWeights = {};

    /**
     * @param stored the columns that the result's files have. No other is copied, since {@link ParkedRows} lie beside the
     *     result, and a batch also has the values that a query masks or only compares.
     * @param spareBytes further memory that nothing else uses at the moment. The more rows are held, the longer the records.
     */
    public FolderBuffers(
            Both<List<ColumnType>> types,
            Both<BitSet> stored,
            long memoryBytes,
            LongSupplier spareBytes,
            SpillFile.Disk disk) {
        this.types = types;
        this.stored = stored;
        this.maxRecordBytes = Math.max(MIN_RECORD_BYTES, memoryBytes / (3 * COPIES));
        this.spareBytes = spareBytes;
        this.file = new SpillFile(disk);
        this.scratch = new CopiedRows(types);
        this.held = new CopiedRows(types);
    }

    /** The part of its memory that stays in use while the rows are read back. */
    public static long replayBytes(long memoryBytes) {
        return Math.max(COPIES * MIN_RECORD_BYTES, memoryBytes / 3);
    }

    /** Adds pairs: each left row with the right row at the same index, for the folder at that index of their positions. */
    void addPairs(int[] folders, Chunk left, Chunk right) {
        long bytes = bytesOf(left) + bytesOf(right);
        if (bytes > maxRecordBytes && left.rows() > 1) {
            addPairs(folders, firstHalf(left), firstHalf(right));
            addPairs(folders, secondHalf(left), secondHalf(right));
            return;
        }
        long maxHeldBytes =
                Math.min(MAX_HELD_BYTES, maxRecordBytes + Math.max(0, spareBytes.getAsLong()) / HELD_COPIES);
        if (heldBytes + bytes > maxHeldBytes) {
            flush();
        }
        held.addPairs(left, right, stored);
        if (heldRows + left.rows() > folderOfHeld.length) {
            folderOfHeld = Arrays.copyOf(folderOfHeld, (heldRows + left.rows()) * 3 / 2);
        }
        for (int pair = left.from(); pair < left.to(); pair++) {
            makeRoomFor(folders[pair]);
            folderOfHeld[heldRows++] = folders[pair];
            heldWeights[folders[pair]] += bytes / left.rows();
        }
        heldBytes += bytes + (long) Integer.BYTES * left.rows();
    }

    /** Adds a product: each left row with every right row. */
    void addProduct(int folder, Chunk left, Chunk right) {
        long pairs = (long) left.rows() * right.rows();
        if (pairs < MIN_PRODUCT_PAIRS) {
            addExpanded(folder, left, right, (int) pairs);
        } else if (isTooLarge(left)) {
            addProduct(folder, firstHalf(left), right);
            addProduct(folder, secondHalf(left), right);
        } else if (isTooLarge(right)) {
            addProduct(folder, left, firstHalf(right));
            addProduct(folder, left, secondHalf(right));
        } else {
            scratch.setProduct(left, right, stored);
            write(folder, bytesOf(left) + bytesOf(right) + weightOfPairs(left, right));
        }
    }

    /** Flushes the buffered rows, and returns the folders that have any. No rows may be added afterwards. */
    int[] seal() {
        flush();
        return IntStream.range(0, latestLinks.length)
                .filter(folder -> latestLinks[folder] != NO_LINK)
                .toArray();
    }

    /** Gives the folder's pairs in the order in which they were added. The links lead the other way. */
    void replay(int folder, Consumer<OutputBatch> reader) {
        records(folder, record -> reader.accept(scratch.deserialize(record)));
    }

    /** Like {@link #replay}, with each {@link CopiedRows} still serialised, from its buffer's position on. */
    void records(int folder, Consumer<ByteBuffer> reader) {
        Deque<Long> later = new ArrayDeque<>();
        long at = latestLinks[folder];
        ByteBuffer record = ByteBuffer.wrap(file.read(at));
        for (long before = record.getLong(); before != NO_LINK; before = record.getLong()) {
            later.push(at);
            at = before;
            record = ByteBuffer.wrap(file.read(at));
        }
        reader.accept(record);
        for (long next : later) {
            reader.accept(ByteBuffer.wrap(file.read(next)).position(Long.BYTES));
        }
    }

    /** The size in memory of the rows that a folder has here, plus the {@link #weightOfPairs} of its products. */
    long weight(int folder) {
        return folder < weights.length ? weights[folder] + heldWeights[folder] : 0;
    }

    /** Writing a pair of a product costs at most as much as a quarter of a byte of other rows. */
    static long weightOfPairs(Chunk left, Chunk right) {
        return (long) left.rows() * right.rows() / 4;
    }

    @Override
    public void close() {
        file.close();
    }

    private void addExpanded(int folder, Chunk left, Chunk right, int pairs) {
        int[] leftRows = new int[pairs];
        int[] rightRows = new int[pairs];
        for (int pair = 0; pair < pairs; pair++) {
            leftRows[pair] = left.positions()[left.from() + pair / right.rows()];
            rightRows[pair] = right.positions()[right.from() + pair % right.rows()];
        }
        int[] folders = new int[pairs];
        Arrays.fill(folders, folder);
        addPairs(folders, new Chunk(left.batch(), leftRows, 0, pairs), new Chunk(right.batch(), rightRows, 0, pairs));
    }

    private void flush() {
        Both<Batch> rows = held.batches();
        FolderSorter.Sorted sorted = sorter.sort(folderOfHeld, heldRows);
        for (FolderSorter.Run run : sorted.runs()) {
            Both<Chunk> pairs = rows.map(side -> new Chunk(side, sorted.items(), run.from(), run.to()));
            writePairs(run.folder(), pairs.left(), pairs.right());
            heldWeights[run.folder()] = 0;
        }
        // The memory may be spare no longer.
        held = new CopiedRows(types);
        folderOfHeld = new int[0];
        heldRows = 0;
        heldBytes = 0;
    }

    private void writePairs(int folder, Chunk left, Chunk right) {
        long bytes = bytesOf(left) + bytesOf(right);
        if (bytes > maxRecordBytes && left.rows() > 1) {
            writePairs(folder, firstHalf(left), firstHalf(right));
            writePairs(folder, secondHalf(left), secondHalf(right));
        } else {
            scratch.setPairs(left, right, stored);
            write(folder, bytes);
        }
    }

    /** Appends the scratch rows as a record. */
    private void write(int folder, long weight) {
        makeRoomFor(folder);
        byte[] serialized = scratch.serialize();
        ByteBuffer record = ByteBuffer.allocate(Long.BYTES + serialized.length);
        latestLinks[folder] =
                file.append(record.putLong(latestLinks[folder]).put(serialized).array());
        weights[folder] += weight;
    }

    private void makeRoomFor(int folder) {
        int before = weights.length;
        if (folder >= before) {
            weights = Arrays.copyOf(weights, 2 * folder + 1);
            heldWeights = Arrays.copyOf(heldWeights, weights.length);
            latestLinks = Arrays.copyOf(latestLinks, weights.length);
            Arrays.fill(latestLinks, before, weights.length, NO_LINK);
        }
    }

    private boolean isTooLarge(Chunk chunk) {
        return chunk.rows() > 1 && bytesOf(chunk) > maxRecordBytes / 2;
    }

    private long bytesOf(Chunk chunk) {
        long paddingBytes =
                (long) Long.BYTES * Math.max(types.left().size(), types.right().size());
        return chunk.rows() == 0 || chunk.positions()[chunk.from()] == PADDING
                ? paddingBytes * chunk.rows()
                : chunk.batch().sizeBytes(chunk.positions(), chunk.from(), chunk.to());
    }

    private static Chunk firstHalf(Chunk chunk) {
        return new Chunk(chunk.batch(), chunk.positions(), chunk.from(), chunk.from() + chunk.rows() / 2);
    }

    private static Chunk secondHalf(Chunk chunk) {
        return new Chunk(chunk.batch(), chunk.positions(), chunk.from() + chunk.rows() / 2, chunk.to());
    }
}
