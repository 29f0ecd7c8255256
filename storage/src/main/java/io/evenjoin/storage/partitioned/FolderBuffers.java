package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Tile.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Buffers the rows of all partition folders in one spill file. Each record is one {@link CopiedRows}, and begins with
 * the offset of its folder's previous record. So memory holds one number for each folder, however many rows there are.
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

    /** The memory of an empty column builder. */
    private static final int BUILDER_BYTES = 128;

    /** The memory needed for each buffered byte: builders grow by half, and serialising makes two more copies. */
    private static final int COPIES = 4;

    /** The smallest buffer, which is taken even if no memory was granted. With less, writing would be very slow. */
    private static final long MIN_HELD_BYTES = 16 << 10;

    private final Both<List<ColumnType>> types;
    private final Both<BitSet> stored;
    private final long maxHeldBytes;
    private final SpillFile file;
    private final CopiedRows scratch;
    private final Map<Integer, CopiedRows> heldPairs = new HashMap<>();
    private final Map<Integer, Long> latestLinks = new HashMap<>();
    private final Map<Integer, Long> weights = new HashMap<>();
    private long heldBytes;

    /**
     * @param stored the columns that the result's files have. No other is copied, since {@link ParkedRows} lie beside the
     *     result, and a batch also has the values that a query masks or only compares.
     */
    public FolderBuffers(Both<List<ColumnType>> types, Both<BitSet> stored, long memoryBytes, SpillFile.Disk disk) {
        this.types = types;
        this.stored = stored;
        this.maxHeldBytes = Math.max(MIN_HELD_BYTES, memoryBytes / (3 * COPIES));
        this.file = new SpillFile(disk);
        this.scratch = new CopiedRows(types);
    }

    /** The part of its memory that stays in use while the rows are read back. */
    public long replayBytes() {
        return COPIES * maxHeldBytes;
    }

    /** Adds pairs: each left row with the right row at the same index. */
    void addPairs(int folder, Chunk left, Chunk right) {
        long bytes = bytesOf(left) + bytesOf(right);
        if (bytes > maxHeldBytes && left.rows() > 1) {
            addPairs(folder, firstHalf(left), firstHalf(right));
            addPairs(folder, secondHalf(left), secondHalf(right));
            return;
        }
        if (heldBytes + bytes > maxHeldBytes) {
            flush();
        }
        heldPairs.computeIfAbsent(folder, first -> newHeldRows()).addPairs(left, right, stored);
        heldBytes += bytes;
        weights.merge(folder, bytes, Long::sum);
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
            weights.merge(folder, bytesOf(left) + bytesOf(right) + weightOfPairs(left, right), Long::sum);
            scratch.setProduct(left, right, stored);
            write(folder, scratch);
        }
    }

    /** Flushes the buffered rows, and returns the folders that have any. No rows may be added afterwards. */
    Set<Integer> seal() {
        flush();
        return latestLinks.keySet();
    }

    /** Gives the folder's pairs in the order in which they were added. The links lead the other way. */
    void replay(int folder, Consumer<OutputBatch> reader) {
        records(folder, record -> reader.accept(scratch.deserialize(record)));
    }

    /** Like {@link #replay}, with each {@link CopiedRows} still serialised, from its buffer's position on. */
    void records(int folder, Consumer<ByteBuffer> reader) {
        Deque<Long> later = new ArrayDeque<>();
        long at = latestLinks.get(folder);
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
        return weights.getOrDefault(folder, 0L);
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
        addPairs(folder, new Chunk(left.batch(), leftRows, 0, pairs), new Chunk(right.batch(), rightRows, 0, pairs));
    }

    private CopiedRows newHeldRows() {
        heldBytes += (long) BUILDER_BYTES * (types.left().size() + types.right().size());
        return new CopiedRows(types);
    }

    private void flush() {
        heldPairs.forEach(this::write);
        heldPairs.clear();
        heldBytes = 0;
    }

    private void write(int folder, CopiedRows rows) {
        byte[] serialized = rows.serialize();
        long before = latestLinks.getOrDefault(folder, NO_LINK);
        ByteBuffer record = ByteBuffer.allocate(Long.BYTES + serialized.length);
        latestLinks.put(
                folder, file.append(record.putLong(before).put(serialized).array()));
    }

    private boolean isTooLarge(Chunk chunk) {
        return chunk.rows() > 1 && bytesOf(chunk) > maxHeldBytes / 2;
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
