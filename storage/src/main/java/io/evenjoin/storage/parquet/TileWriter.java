package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Writes tiles at a cost that follows the size of their chunks, not of their product. The longer side of a tile is the
 * inner one, and the other the outer one. The inner rows are cut into strips, and each strip into slices.
 *
 * <pre>
 *                 inner rows
 *            +--------+--------+--+
 *     outer  | slice  | slice  |  |     A large slice is a row group. Its outer columns are a dictionary and one
 *     rows   +--------+--------+--+     run for each row. Its inner columns are a dictionary and one page of ids,
 *            | slice  | slice  |  |     written again and again; they serve every slice of the same strip.
 *            +--------+--------+--+
 *              strip             ^----- Small slices, and small tiles, share row groups.
 * </pre>
 *
 * A large slice of an {@link ExtendedTile} gets its further columns from a {@link PairColumnEncoder}. A small one is listed as pairs.
 */
final class TileWriter {
    /** The inner rows of a shared slice: so few that a page holds many repeats, even without a dictionary. */
    private static final int SHARED_INNER_ROWS = 1024;

    private final RowGroups groups;
    private final Both<SideEncoder> slices;
    private final RowGroupEncoder shared;

    /** Null unless its tiles are extended. */
    private final PairColumnEncoder further;

    private final PairWriter pairs;
    private ExtendedTile extended;

    TileWriter(RowGroups groups, PairWriter pairs, OutputBatch first) {
        this.groups = groups;
        this.pairs = pairs;
        SliceEncoders encoders = groups.pool().slices(() -> SliceEncoders.of(groups, first));
        this.slices = encoders.sides();
        this.further = encoders.further();
        this.shared = groups.newEncoder();
    }

    void write(OutputBatch output) {
        extended = further == null ? null : (ExtendedTile) output;
        Tile tile = further == null ? (Tile) output : extended.tile();
        Side innerSide = tile.left().rows() >= tile.right().rows() ? Side.LEFT : Side.RIGHT;
        for (Chunk inner : cut(innerSide, tile.chunk(innerSide), stripRows(maxRows()))) {
            writeStrip(innerSide, inner, tile.chunk(innerSide.other()));
        }
    }

    /**
     * The inner rows of a strip: the odd power of two nearest to the side of a square slice, which stores the fewest
     * rows.
     */
    static int stripRows(int groupRows) {
        int log2 = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(groupRows);
        return Math.min(groupRows, 1 << (log2 / 2 | 1));
    }

    private void writeStrip(Side innerSide, Chunk inner, Chunk allOuter) {
        int count = (allOuter.rows() - 1) / (maxRows() / inner.rows()) + 1;
        int sliceRows = (allOuter.rows() - 1) / count + 1;
        PageMemory innerMemory = new PageMemory();
        Map<Integer, ColumnChunk[]> innerByRepeats = new HashMap<>();
        for (Chunk outer : cut(innerSide.other(), allOuter, sliceRows)) {
            int rows = outer.rows() * inner.rows();
            if (rows < minSliceRows()) {
                addToSharedGroup(innerSide, inner, outer);
                continue;
            }
            ColumnChunk[] innerColumns = innerByRepeats.computeIfAbsent(outer.rows(), repeats -> {
                slices.on(innerSide).addInner(inner, repeats);
                return encode(innerSide, groups.newColumns(), innerMemory);
            });
            slices.on(innerSide.other()).addOuter(outer, inner.rows());
            PageMemory ownMemory = new PageMemory();
            ColumnChunk[] columns = encode(innerSide.other(), innerColumns.clone(), ownMemory);
            if (extended != null) {
                further.encode(extended, innerSide, inner, outer, columns, ownMemory);
            }
            groups.write(rows, columns);
            groups.releaseOnceWritten(ownMemory);
            groups.keepWithinMemory();
        }
        groups.releaseOnceWritten(innerMemory);
    }

    /** Listing an extended slice costs far more than sharing a plain one, so a smaller one is worth a row group. */
    private int minSliceRows() {
        return Math.min(groups.limits().minGroupRows(), maxRows()) / (further == null ? 2 : 32);
    }

    private int maxRows() {
        return further == null ? groups.maxRows() : Math.min(groups.maxRows(), further.maxRows());
    }

    /** Encodes the buffered side of a slice, and adds its chunks to the columns. */
    private ColumnChunk[] encode(Side side, ColumnChunk[] columns, PageMemory memory) {
        SideEncoder encoder = slices.on(side);
        groups.chooser().choose(encoder.chunks(), true);
        encoder.encodeBuffer(memory);
        encoder.finishChunks(columns, memory);
        return columns;
    }

    private void addToSharedGroup(Side innerSide, Chunk allInner, Chunk outer) {
        if (extended != null) {
            Tile slice = new Tile(innerSide.of(allInner, outer), innerSide.of(outer, allInner));
            extended.columns().expand(slice, list -> pairs.write((RowPairs) list));
            return;
        }
        for (int from = allInner.from(); from < allInner.to(); from += SHARED_INNER_ROWS) {
            Chunk inner = part(allInner, from, SHARED_INNER_ROWS);
            int rows = outer.rows() * inner.rows();
            shared.makeRoomFor(rows);
            shared.side(innerSide).addInner(inner, outer.rows());
            shared.side(innerSide.other()).addOuter(outer, inner.rows());
            shared.added(rows);
        }
    }

    /** Cuts a chunk into parts that each fit in a slice's buffer, or are a single row. */
    private List<Chunk> cut(Side side, Chunk all, int maxRows) {
        List<Chunk> parts = new ArrayList<>();
        for (int from = all.from();
                from < all.to();
                from = parts.get(parts.size() - 1).to()) {
            Chunk part = part(all, from, maxRows);
            while (!slices.on(side).fits(part, groups.limits().sliceBytes())) {
                part = part(all, from, part.rows() / 2);
            }
            parts.add(part);
        }
        return parts;
    }

    private static Chunk part(Chunk all, int from, int maxRows) {
        return new Chunk(all.batch(), all.positions(), from, from + Math.min(maxRows, all.to() - from));
    }
}
