package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.Tile;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Covers the windows of one key with tiles, so that an aggregate need not list their pairs. It halves the sorted inner
 * rows again and again, as a segment tree does. The outer rows whose windows hold a whole part make a tile with it, and
 * those that hold some of it go on to its halves. So each row is in about log n tiles. Pairs whose ranks are
 * tied are left out.
 *
 * <pre>
 *                 inner rows, sorted
 *   outer rows    c . . . . . . .
 *                 b b . . . . . .        each letter is one tile
 *                 b b d . . . . .
 *                 a a a a . . . .
 *                 a a a a e e . .
 * </pre>
 */
final class WindowTiles implements OutputBatches {
    private final Both<LoadedSlice> sides;
    private final Side outerSide;
    private final int[] outerRows;
    private final int[] innerPositions;
    // By index in outerRows: its window, as indexes of the inner positions.
    private final int[] starts;
    private final int[] ends;
    private final Deque<Part> parts = new ArrayDeque<>();

    /** Some inner rows, and the indexes of the outer rows that have not yet been paired with any of them. */
    private record Part(int from, int to, int[] outer) {}

    /** @param windows must have entered the group, and allow every row of every window */
    WindowTiles(Both<LoadedSlice> sides, Side outerSide, KeyGroups groups, int group, BandWindows windows) {
        this.sides = sides;
        this.outerSide = outerSide;
        Members outer = groups.members().on(outerSide);
        Members inner = groups.members().on(outerSide.other());
        int first = inner.starts()[group];
        outerRows = Arrays.copyOfRange(outer.positions(), outer.starts()[group], outer.starts()[group + 1]);
        innerPositions = inner.positions();
        starts = Arrays.stream(outerRows)
                .map(row -> first + windows.untiedFrom(row))
                .toArray();
        ends = Arrays.stream(outerRows)
                .map(row -> first + windows.untiedTo(row))
                .toArray();
        parts.push(new Part(
                first,
                first + inner.rows(group),
                IntStream.range(0, outerRows.length).toArray()));
    }

    /** Returns the next tile, whose rows it marks as matched, or null at the end. */
    @Override
    public Tile next() {
        while (!parts.isEmpty()) {
            Part part = parts.pop();
            int[] whole = divide(part);
            if (whole.length > 0) {
                LoadedSlice outer = sides.on(outerSide);
                LoadedSlice inner = sides.on(outerSide.other());
                outer.mark(whole, 0, whole.length);
                inner.mark(innerPositions, part.from(), part.to());
                Tile.Chunk ofOuter = new Tile.Chunk(outer.batch(), whole, 0, whole.length);
                Tile.Chunk ofInner = new Tile.Chunk(inner.batch(), innerPositions, part.from(), part.to());
                return outerSide.of(new Tile(ofOuter, ofInner), new Tile(ofInner, ofOuter));
            }
        }
        return null;
    }

    /**
     * Returns the outer rows whose windows hold the whole part, and passes those that hold some of it to its halves.
     */
    private int[] divide(Part part) {
        int[] whole = new int[part.outer().length];
        int[] some = new int[whole.length];
        int wholeCount = 0;
        int someCount = 0;
        for (int index : part.outer()) {
            if (starts[index] <= part.from() && part.to() <= ends[index]) {
                whole[wholeCount++] = outerRows[index];
            } else if (Math.max(starts[index], part.from()) < Math.min(ends[index], part.to())) {
                some[someCount++] = index;
            }
        }
        if (someCount > 0) {
            int middle = (part.from() + part.to()) >>> 1;
            int[] rest = Arrays.copyOf(some, someCount);
            parts.push(new Part(middle, part.to(), rest));
            parts.push(new Part(part.from(), middle, rest));
        }
        return Arrays.copyOf(whole, wholeCount);
    }
}
