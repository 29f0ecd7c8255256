package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects result rows into one row group after another. It buffers the rows, encodes each full buffer as a page for
 * each column, and hands on each full row group.
 */
final class RowGroupEncoder {
    private final RowGroups groups;
    private final Both<SideEncoder> sides;

    /** For each leaf column that is not encoded, the index of the column whose chunk it shares. */
    private final Map<Integer, Integer> sharedChunks = new HashMap<>();

    private PageMemory memory = new PageMemory();
    private long bufferedRows;
    private long encodedRows;
    private long encodedBytes;

    RowGroupEncoder(RowGroups groups) {
        this.groups = groups;
        this.sides =
                Both.of(side -> new SideEncoder(side, groups, groups.limits().pageBytes()));
    }

    SideEncoder side(Side side) {
        return sides.on(side);
    }

    boolean isEmpty() {
        return bufferedRows + encodedRows == 0;
    }

    /** The memory that the open row group's pages and dictionaries take. */
    long encodedBytes() {
        return encodedBytes;
    }

    /** Writes the chunk of the column {@code source} for {@code leaf} too, from now on. The encoder must be empty. */
    void shareChunk(Side side, int leaf, int source) {
        sides.on(side).setSkipped(leaf, true);
        sharedChunks.put(leaf, source);
    }

    /** Ends the open row group, and encodes that column by itself from then on. */
    void stopSharing(Side side, int leaf) {
        flush();
        sides.on(side).setSkipped(leaf, false);
        sharedChunks.remove(leaf);
    }

    /** Called before that many rows, no more than a row group may have, are added to the two sides. */
    void makeRoomFor(int rows) {
        if (encodedRows + bufferedRows + rows > groups.maxRows()) {
            flush();
        }
    }

    /** Called once that many rows have been added to the two sides. */
    void added(int rows) {
        bufferedRows += rows;
        if (sides.left().bufferedBytes() + sides.right().bufferedBytes()
                >= groups.limits().bufferBytes()) {
            encodeBuffer(false);
            groups.keepWithinMemory();
        }
    }

    void flush() {
        if (bufferedRows > 0) {
            encodeBuffer(true);
        }
        finishRowGroup();
    }

    /** Hands on the encoded rows as a row group. Buffered rows go to the next one. */
    void finishRowGroup() {
        if (encodedRows == 0) {
            return;
        }
        ColumnChunk[] columns = groups.newColumns();
        sides.left().finishChunks(columns, memory);
        sides.right().finishChunks(columns, memory);
        sharedChunks.forEach((leaf, source) -> columns[leaf] = columns[source]);
        groups.write(encodedRows, columns);
        groups.releaseOnceWritten(memory);
        memory = new PageMemory();
        encodedRows = 0;
        encodedBytes = 0;
    }

    private void encodeBuffer(boolean last) {
        List<ChunkEncoder> chunks = new ArrayList<>(sides.left().chunks());
        chunks.addAll(sides.right().chunks());
        if (!chunks.stream().allMatch(ChunkEncoder::acceptsBuffer)) {
            finishRowGroup();
        }
        groups.chooser().choose(chunks, last);
        sides.left().encodeBuffer(memory);
        sides.right().encodeBuffer(memory);
        encodedRows += bufferedRows;
        bufferedRows = 0;
        encodedBytes = chunks.stream().mapToLong(ChunkEncoder::heldBytes).sum();
    }
}
