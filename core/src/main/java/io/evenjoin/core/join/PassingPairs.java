package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Joins a large key under a condition that many of its pairs pass. It tests a block of pairs into a matrix of bits, and has
 * {@link Rectangles} cover those. A tile costs the writer only its two edges, so the result stays nearly as small as
 * without the condition.
 */
final class PassingPairs {
    /** The matrix then takes 2 MiB. */
    static final int MAX_BLOCK_ROWS = 4096;

    /** A tile stores its rows again. It pays if it has this many pairs for each. */
    private static final int MIN_PAIRS_PER_ROW = 48;

    private static final int SAMPLED_PAIRS = 128;
    private static final int MIN_PASSING_SAMPLES = SAMPLED_PAIRS / 4;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<LoadedSlice> sides;
    private final BandWindows windows;
    private final PairAccounting accounting;
    private final TaskResources resources;
    private final Side outerSide;
    private final int blockRows;
    private final int minPairsPerRow;
    private int[] outerRows;
    private int[] innerRows;

    /** By position in the side's batch: the row's index in the current block. */
    private Both<int[]> indexes;

    /** @param windows null if there is no band */
    PassingPairs(
            JoinSpec spec,
            PairFilter filter,
            Both<LoadedSlice> sides,
            BandWindows windows,
            PairAccounting accounting,
            TaskResources resources) {
        this.spec = spec;
        this.filter = filter;
        this.sides = sides;
        this.windows = windows;
        this.accounting = accounting;
        this.resources = resources;
        outerSide = BandWindows.outerSide(spec);
        // Spark's operators and narrower joins would only list the tiles again.
        boolean gains = spec.conditional() && spec.type().emitsPairs() && !spec.isLazy() && spec.narrowerJoins() == 0;
        blockRows = gains ? (int) Math.min(MAX_BLOCK_ROWS, Math.sqrt((double) resources.workingBytes() / 2)) : 0;
        minPairsPerRow = Math.max(1, Math.min(MIN_PAIRS_PER_ROW, spec.tuning().minTilePairs()));
    }

    /** Whether the key is large enough for tiles, and a sample shows that enough of its pairs pass. */
    boolean pays(KeyGroups groups, int group) {
        int leastRows = 4 * minPairsPerRow;
        if (blockRows < leastRows
                || groups.members().left().rows(group) < leastRows
                || groups.members().right().rows(group) < leastRows) {
            return false;
        }
        if (outerRows == null) {
            outerRows = new int[Math.max(SAMPLED_PAIRS, spec.tuning().batchRows())];
            innerRows = new int[outerRows.length];
        }
        Chunk outer = chunk(outerSide, groups, group);
        Chunk inner = chunk(outerSide.other(), groups, group);
        SplittableRandom random = new SplittableRandom(group);
        int listed = 0;
        for (int i = 0; i < SAMPLED_PAIRS; i++) {
            listed += listIfInBand(
                    outer.positions()[random.nextInt(outer.from(), outer.to())],
                    inner.positions()[random.nextInt(inner.from(), inner.to())],
                    listed);
        }
        return listed >= MIN_PASSING_SAMPLES && retain(listed) >= MIN_PASSING_SAMPLES;
    }

    /** Returns the key's pairs, and marks their rows as matched. Call it only if that {@link #pays}. */
    OutputBatches of(KeyGroups groups, int group) {
        if (indexes == null) {
            indexes = sides.map(side -> new int[side.batch().rows()]);
        }
        return OutputBatches.ofEach(
                blocks(chunk(outerSide, groups, group)),
                outer -> OutputBatches.ofEach(
                        blocks(chunk(outerSide.other(), groups, group)), inner -> cover(outer, inner)));
    }

    private List<int[]> blocks(Chunk chunk) {
        int count = (chunk.rows() - 1) / blockRows + 1;
        List<int[]> blocks = new ArrayList<>();
        for (long block = 0; block < count; block++) {
            int from = chunk.from() + (int) (block * chunk.rows() / count);
            int to = chunk.from() + (int) ((block + 1) * chunk.rows() / count);
            blocks.add(Arrays.copyOfRange(chunk.positions(), from, to));
        }
        return blocks;
    }

    private OutputBatches cover(int[] outer, int[] inner) {
        Rectangles rectangles = new Rectangles(test(outer, inner), outer, inner, minPairsPerRow);
        return () -> {
            resources.stopIfKilled();
            Rectangles.Rectangle found = rectangles.next();
            return found != null ? tile(found) : rest(rectangles);
        };
    }

    private Tile tile(Rectangles.Rectangle rectangle) {
        Both<Chunk> chunks = Both.of(side -> {
            int[] positions = side == outerSide ? rectangle.rows() : rectangle.columns();
            mark(side, positions, positions.length);
            return new Chunk(sides.on(side).batch(), positions, 0, positions.length);
        });
        return new Tile(chunks.left(), chunks.right());
    }

    private OutputBatch rest(Rectangles rectangles) {
        int count = rectangles.listRest(outerRows, innerRows, spec.tuning().batchRows());
        mark(outerSide, outerRows, count);
        mark(outerSide.other(), innerRows, count);
        return count == 0 ? null : pairs(count);
    }

    /** Returns a row of bits for each outer row, which says with which inner rows it passes. */
    private long[][] test(int[] outer, int[] inner) {
        long[][] bits = new long[outer.length][(inner.length - 1) / Long.SIZE + 1];
        for (Side side : Side.values()) {
            int[] positions = side == outerSide ? outer : inner;
            for (int index = 0; index < positions.length; index++) {
                indexes.on(side)[positions[index]] = index;
            }
        }
        long passed = 0;
        int listed = 0;
        for (int outerRow : outer) {
            for (int from = 0; from < inner.length; ) {
                int to = Math.min(inner.length, from + outerRows.length - listed);
                listed = list(outerRow, inner, from, to, listed);
                from = to;
                if (listed > outerRows.length / 2) {
                    passed += setPassing(bits, listed);
                    listed = 0;
                }
            }
        }
        accounting.rejected((long) outer.length * inner.length - passed - setPassing(bits, listed));
        return bits;
    }

    private int list(int outerRow, int[] inner, int from, int to, int at) {
        if (windows == null) {
            Arrays.fill(outerRows, at, at + to - from, outerRow);
            System.arraycopy(inner, from, innerRows, at, to - from);
            return at + to - from;
        }
        int end = at;
        for (int i = from; i < to; i++) {
            end += listIfInBand(outerRow, inner[i], end);
        }
        return end;
    }

    private int listIfInBand(int outerRow, int innerRow, int at) {
        outerRows[at] = outerRow;
        innerRows[at] = innerRow;
        return windows == null ? 1 : windows.allowed(outerRow, innerRow);
    }

    private int setPassing(long[][] bits, int listed) {
        resources.stopIfKilled();
        int passed = retain(listed);
        int[] rowIndexes = indexes.on(outerSide);
        int[] columnIndexes = indexes.on(outerSide.other());
        for (int i = 0; i < passed; ) {
            int outerRow = outerRows[i];
            int word = columnIndexes[innerRows[i]] / Long.SIZE;
            long set = 0;
            for (; i < passed && outerRows[i] == outerRow && columnIndexes[innerRows[i]] / Long.SIZE == word; i++) {
                set |= 1L << columnIndexes[innerRows[i]];
            }
            bits[rowIndexes[outerRow]][word] |= set;
        }
        return passed;
    }

    private int retain(int listed) {
        return spec.filtered() && listed > 0 ? filter.retain(pairs(listed)) : listed;
    }

    private void mark(Side side, int[] positions, int count) {
        if (spec.type().tracksMatches(side)) {
            sides.on(side).mark(positions, 0, count);
        }
    }

    private RowPairs pairs(int count) {
        return RowPairs.of(
                outerSide,
                sides.on(outerSide).batch(),
                outerRows,
                sides.on(outerSide.other()).batch(),
                innerRows,
                count);
    }

    private Chunk chunk(Side side, KeyGroups groups, int group) {
        return Chunk.of(sides.on(side).batch(), groups.members().on(side), group);
    }
}
