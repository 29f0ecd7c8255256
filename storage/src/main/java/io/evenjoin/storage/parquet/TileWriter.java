package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.Tile;
import io.evenjoin.storage.parquet.EncodedRowGroup.Chunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
 */
final class TileWriter {
    /** The inner rows of a shared slice: so few that a page holds many repeats, even without a dictionary. */
    private static final int SHARED_INNER_ROWS = 1024;

    private final SideWriter left;
    private final SideWriter right;
    private final RowGroupWriter shared;
    private final WriterLimits limits;
    private final RowGroups files;

    TileWriter(SideWriter left, SideWriter right, RowGroupWriter shared, WriterLimits limits, RowGroups files) {
        this.left = left;
        this.right = right;
        this.shared = shared;
        this.limits = limits;
        this.files = files;
    }

    void write(Tile tile) {
        Side innerSide = tile.left().rows() >= tile.right().rows() ? Side.LEFT : Side.RIGHT;
        Selection outer = selection(tile.chunk(innerSide.other()));
        for (Selection inner : cut(innerSide, selection(tile.chunk(innerSide)), stripRows(files.groupRows()))) {
            writeStrip(innerSide, inner, outer);
        }
    }

    void flush() {
        shared.flush();
    }

    /**
     * The inner rows of a strip: the odd power of two nearest to the side of a square slice, which stores the fewest
     * rows.
     */
    static int stripRows(int groupRows) {
        int log2 = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(groupRows);
        return Math.min(groupRows, 1 << (log2 / 2 | 1));
    }

    private void writeStrip(Side innerSide, Selection inner, Selection allOuter) {
        int slices = (allOuter.rows() - 1) / (files.groupRows() / inner.rows()) + 1;
        int sliceRows = (allOuter.rows() - 1) / slices + 1;
        Map<Integer, Map<Integer, Chunk>> innerByRepeats = new HashMap<>();
        for (Selection outer : cut(innerSide.other(), allOuter, sliceRows)) {
            int rows = outer.rows() * inner.rows();
            if (rows < limits.minGroupRows() / 2) {
                addToSharedGroup(innerSide, inner, outer);
            } else {
                Map<Integer, Chunk> innerChunks = innerByRepeats.computeIfAbsent(
                        outer.rows(), repeats -> encode(innerSide, SideRows.inner(inner, repeats)));
                files.write(innerChunks, encode(innerSide.other(), SideRows.outer(outer, inner.rows())), rows);
            }
        }
    }

    private Map<Integer, Chunk> encode(Side side, SideRows sideRows) {
        SideWriter writer = side.of(left, right);
        writer.buffer().add(sideRows);
        writer.encodeBuffer();
        return writer.finishChunks();
    }

    private void addToSharedGroup(Side innerSide, Selection allInner, Selection outer) {
        for (Selection rest = allInner; rest.rows() > 0; rest = rest.after(Math.min(SHARED_INNER_ROWS, rest.rows()))) {
            Selection inner = rest.first(SHARED_INNER_ROWS);
            SideRows innerRows = SideRows.inner(inner, outer.rows());
            SideRows outerRows = SideRows.outer(outer, inner.rows());
            int rows = outer.rows() * inner.rows();
            shared.add(innerSide.of(innerRows, outerRows), innerSide.of(outerRows, innerRows), rows);
        }
    }

    private List<Selection> cut(Side side, Selection all, int maxRows) {
        List<Selection> parts = new ArrayList<>();
        Selection rest = all;
        while (rest.rows() > 0) {
            Selection part = shared.buffer(side).firstWithin(rest.first(maxRows), limits.sliceBytes());
            parts.add(part);
            rest = rest.after(part.rows());
        }
        return parts;
    }

    private static Selection selection(Tile.Chunk chunk) {
        return new Selection(chunk.batch(), chunk.positions(), chunk.from(), chunk.to());
    }
}
