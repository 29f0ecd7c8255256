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
import java.util.Arrays;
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
 * A large slice of an {@link ExtendedTile} gets its pair columns from a {@link PairColumnEncoder}. It ends
 * early if they fill the row group; the rest of its last outer row is then listed as pairs, as a small slice is.
 */
final class TileWriter {
    /** The inner rows of a shared slice: so few that a page holds many repeats, even without a dictionary. */
    private static final int SHARED_INNER_ROWS = 1024;

    private final RowGroups groups;
    private final Both<SideEncoder> slices;
    private final RowGroupEncoder shared;

    /** Null unless its tiles are extended. */
    private final PairColumnEncoder pairColumns;

    private final PairWriter pairs;
    private ExtendedTile extended;

    TileWriter(RowGroups groups, PairWriter pairs, OutputBatch first) {
        this.groups = groups;
        this.pairs = pairs;
        SliceEncoders encoders = groups.pool().slices(() -> SliceEncoders.of(groups, first));
        this.slices = encoders.sides();
        this.pairColumns = encoders.pairColumns();
        this.shared = groups.newEncoder();
    }

    void write(OutputBatch output) {
        extended = pairColumns == null ? null : (ExtendedTile) output;
        Tile tile = pairColumns == null ? (Tile) output : extended.tile();
        Side innerSide = tile.left().rows() >= tile.right().rows() ? Side.LEFT : Side.RIGHT;
        for (Chunk inner : cut(innerSide, tile.chunk(innerSide), stripRows(groups.maxRows()))) {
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
        int count = (allOuter.rows() - 1) / (groups.maxRows() / inner.rows()) + 1;
        int sliceRows = (allOuter.rows() - 1) / count + 1;
        PageMemory innerMemory = new PageMemory();
        Map<Integer, ColumnChunk[]> innerByRepeats = new HashMap<>();
        for (int from = allOuter.from(); from < allOuter.to(); ) {
            Chunk outer = fittingPart(innerSide.other(), allOuter, from, sliceRows);
            int rows = outer.rows() * inner.rows();
            if (rows < minSliceRows()) {
                addToSharedGroup(innerSide, inner, outer);
                from = outer.to();
                continue;
            }
            PageMemory ownMemory = new PageMemory();
            ColumnChunk[] columns = groups.newColumns();
            int taken =
                    extended == null ? rows : pairColumns.encode(extended, innerSide, inner, outer, columns, ownMemory);
            if (taken == rows) {
                ColumnChunk[] innerColumns = innerByRepeats.computeIfAbsent(outer.rows(), repeats -> {
                    slices.on(innerSide).addInner(inner, repeats);
                    return encode(innerSide, groups.newColumns(), innerMemory);
                });
                Arrays.setAll(columns, leaf -> columns[leaf] == null ? innerColumns[leaf] : columns[leaf]);
                slices.on(innerSide.other()).addOuter(outer, inner.rows());
            } else {
                addFirstPairs(innerSide, inner, outer, taken);
                encode(innerSide, columns, ownMemory);
            }
            groups.write(taken, encode(innerSide.other(), columns, ownMemory));
            groups.releaseOnceWritten(ownMemory);
            groups.keepWithinMemory();
            from += taken / inner.rows();
            if (taken % inner.rows() > 0) {
                Chunk rest = part(inner, inner.from() + taken % inner.rows(), inner.rows());
                addToSharedGroup(innerSide, rest, part(allOuter, from++, 1));
            }
        }
        groups.releaseOnceWritten(innerMemory);
    }

    /** Buffers the two sides of a slice that has ended early, perhaps within an outer row. */
    private void addFirstPairs(Side innerSide, Chunk inner, Chunk outer, int pairs) {
        int wholeRows = pairs / inner.rows();
        int more = pairs % inner.rows();
        if (wholeRows > 0) {
            slices.on(innerSide).addInner(inner, wholeRows);
            slices.on(innerSide.other()).addOuter(part(outer, outer.from(), wholeRows), inner.rows());
        }
        if (more > 0) {
            slices.on(innerSide).addInner(part(inner, inner.from(), more), 1);
            slices.on(innerSide.other()).addOuter(part(outer, outer.from() + wholeRows, 1), more);
        }
    }

    /**
     * The fewest pairs of a slice that gets a row group of its own. It is lower for an extended tile, whose small
     * slices must be listed pair by pair.
     */
    private int minSliceRows() {
        return Math.min(groups.limits().minGroupRows(), groups.maxRows()) / (pairColumns == null ? 2 : 32);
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
            parts.add(fittingPart(side, all, from, maxRows));
        }
        return parts;
    }

    private Chunk fittingPart(Side side, Chunk all, int from, int maxRows) {
        Chunk part = part(all, from, maxRows);
        while (!slices.on(side).fits(part, groups.limits().sliceBytes())) {
            part = part(all, from, part.rows() / 2);
        }
        return part;
    }

    private static Chunk part(Chunk all, int from, int maxRows) {
        return new Chunk(all.batch(), all.positions(), from, from + Math.min(maxRows, all.to() - from));
    }

    /**
     * The encoders of a tile's slice that is a row group of its own.
     *
     * @param pairColumns null unless the tiles are extended
     */
    record SliceEncoders(Both<SideEncoder> sides, PairColumnEncoder pairColumns) {
        /** @param first a tile or an extended one. All others must be of the same kind, with the same pair columns. */
        static SliceEncoders of(RowGroups groups, OutputBatch first) {
            Predicate<ResultColumn> isPairColumn =
                    first instanceof ExtendedTile tile ? tile::isPairColumn : column -> false;
            return new SliceEncoders(
                    Both.of(side -> new SideEncoder(
                            column -> column.side() == side && !isPairColumn.test(column),
                            groups,
                            groups.limits().tilePageBytes())),
                    first instanceof ExtendedTile tile ? new PairColumnEncoder(groups, tile) : null);
        }
    }
}
