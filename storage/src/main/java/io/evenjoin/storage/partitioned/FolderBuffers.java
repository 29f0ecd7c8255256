package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Tile.Chunk;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Keeps each folder's rows in one local file until they are asked for. Each {@link CopiedRows} begins with a link to its
 * folder's slab before, so that memory holds one number a folder, however many rows there are.
 *
 * <pre>
 *   [none, slab of a] [none, slab of b] [link, slab of a]
 *   ^                 ^                 ^ |
 *   +-----------------|-----------------|-+
 *                latest of b       latest of a
 * </pre>
 */
public final class FolderBuffers implements AutoCloseable {
    private static final long NO_LINK = -1;

    /** A smaller product costs less as pairs, which share a slab with others. */
    private static final int MIN_PRODUCT_PAIRS = 256;

    /** What a column's builder takes while it is still empty. */
    private static final int BUILDER_BYTES = 128;

    /** Builders grow by half, and packing makes two more copies. */
    private static final int COPIES = 4;

    /** With less it would only crawl, so it takes this much even if it was granted nothing. */
    private static final long MIN_HELD_BYTES = 16 << 10;

    private final Both<List<ColumnType>> shapes;
    private final long maxHeldBytes;
    private final SpillFile file;
    private final BatchSerializer packer = new BatchSerializer();
    private final CopiedRows passing;
    private final Map<Integer, CopiedRows> heldPairs = new HashMap<>();
    private final Map<Integer, Long> latestLinks = new HashMap<>();
    private long heldBytes;

    public FolderBuffers(Both<List<ColumnType>> shapes, long memoryBytes, SpillFile.Disk disk) {
        this.shapes = shapes;
        this.maxHeldBytes = Math.max(MIN_HELD_BYTES, memoryBytes / (3 * COPIES));
        this.file = new SpillFile(disk);
        this.passing = new CopiedRows(shapes);
    }

    /** What it still takes of its memory while it is read back. */
    public long replayBytes() {
        return COPIES * maxHeldBytes;
    }

    /** Each left row beside the right row in the same place. */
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
        heldPairs.computeIfAbsent(folder, first -> newHeldSlab()).addPairs(left, right);
        heldBytes += bytes;
    }

    /** Each left row beside every right row. */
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
            passing.setProduct(left, right);
            write(folder, passing);
        }
    }

    /** Ends the adding, and returns the folders that have rows. */
    Set<Integer> seal() {
        flush();
        return latestLinks.keySet();
    }

    void replay(int folder, Consumer<OutputBatch> reader) {
        for (long at = latestLinks.get(folder); at != NO_LINK; ) {
            ByteBuffer record = ByteBuffer.wrap(file.read(at));
            at = record.getLong();
            reader.accept(passing.unpack(record));
        }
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

    private CopiedRows newHeldSlab() {
        heldBytes +=
                (long) BUILDER_BYTES * (shapes.left().size() + shapes.right().size());
        return new CopiedRows(shapes);
    }

    private void flush() {
        heldPairs.forEach(this::write);
        heldPairs.clear();
        heldBytes = 0;
    }

    private void write(int folder, CopiedRows slab) {
        byte[] packed = slab.pack(packer);
        long before = latestLinks.getOrDefault(folder, NO_LINK);
        ByteBuffer record = ByteBuffer.allocate(Long.BYTES + packed.length);
        latestLinks.put(folder, file.append(record.putLong(before).put(packed).array()));
    }

    private boolean isTooLarge(Chunk chunk) {
        return chunk.rows() > 1 && bytesOf(chunk) > maxHeldBytes / 2;
    }

    private long bytesOf(Chunk chunk) {
        long paddingBytes = (long) Long.BYTES
                * Math.max(shapes.left().size(), shapes.right().size());
        long bytes = 0;
        for (int i = chunk.from(); i < chunk.to(); i++) {
            int row = chunk.positions()[i];
            bytes += row == PADDING ? paddingBytes : chunk.batch().sizeBytes(row, row + 1);
        }
        return bytes;
    }

    private static Chunk firstHalf(Chunk chunk) {
        return new Chunk(chunk.batch(), chunk.positions(), chunk.from(), chunk.from() + chunk.rows() / 2);
    }

    private static Chunk secondHalf(Chunk chunk) {
        return new Chunk(chunk.batch(), chunk.positions(), chunk.from() + chunk.rows() / 2, chunk.to());
    }
}
