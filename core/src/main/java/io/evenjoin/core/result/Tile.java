package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The product of a left and a right chunk, unexpanded. Either chunk may have from one to millions of rows; a consumer
 * divides the tile as it likes and emits its rows in any order.
 */
public record Tile(Chunk left, Chunk right) implements OutputBatch {
    private static final int MIN_RUNS_IN_A_LIST = 4;

    /** Some of one side's rows of a key: those at {@code positions[from .. to)} of the batch. */
    public record Chunk(Batch batch, int[] positions, int from, int to) {
        public static Chunk of(Batch batch, KeyGroups.Members members, int group) {
            return new Chunk(batch, members.positions(), members.starts()[group], members.starts()[group + 1]);
        }

        public int rows() {
            return to - from;
        }

        public double bytes() {
            return (double) batch.sizeBytes(positions, from, to);
        }
    }

    public Chunk chunk(Side side) {
        return side.of(left, right);
    }

    @Override
    public Batch batch(Side side) {
        return chunk(side).batch();
    }

    public Tile with(Side side, Chunk chunk) {
        return side == Side.LEFT ? new Tile(chunk, right) : new Tile(left, chunk);
    }

    @Override
    public Tile withBatch(Side side, Batch batch) {
        Chunk old = chunk(side);
        return with(side, new Chunk(batch, old.positions(), old.from(), old.to()));
    }

    /**
     * Lists all pairs, at most {@code maxPairs} at a time. The longer chunk is cut into strips, and each row of the
     * other goes beside a whole strip. So one side has long runs, and the other few distinct rows.
     */
    public void expand(int maxPairs, Consumer<RowPairs> lists) {
        Side innerSide = left.rows() >= right.rows() ? Side.LEFT : Side.RIGHT;
        Chunk inner = chunk(innerSide);
        Chunk outer = chunk(innerSide.other());
        int[] innerRows = new int[(int) Math.min(maxPairs, rows())];
        int[] outerRows = new int[innerRows.length];
        int stripRows = Math.max(1, maxPairs / MIN_RUNS_IN_A_LIST);
        int listed = 0;
        for (int strip = inner.from(); strip < inner.to(); strip += stripRows) {
            int run = Math.min(stripRows, inner.to() - strip);
            for (int row = outer.from(); row < outer.to(); row++, listed += run) {
                if (listed + run > innerRows.length) {
                    lists.accept(RowPairs.of(innerSide, inner.batch(), innerRows, outer.batch(), outerRows, listed));
                    listed = 0;
                }
                System.arraycopy(inner.positions(), strip, innerRows, listed, run);
                Arrays.fill(outerRows, listed, listed + run, outer.positions()[row]);
            }
        }
        lists.accept(RowPairs.of(innerSide, inner.batch(), innerRows, outer.batch(), outerRows, listed));
    }

    /** Lists the pairs by their left rows and then their right, from the one at {@code first}, until the arrays are full. */
    public RowPairs pairsFrom(long first, int[] leftRows, int[] rightRows) {
        int count = (int) Math.min(leftRows.length, rows() - first);
        int leftRow = (int) (first / right.rows());
        int rightRow = (int) (first % right.rows());
        for (int at = 0; at < count; leftRow++, rightRow = 0) {
            int run = Math.min(count - at, right.rows() - rightRow);
            Arrays.fill(leftRows, at, at + run, left.positions()[left.from() + leftRow]);
            System.arraycopy(right.positions(), right.from() + rightRow, rightRows, at, run);
            at += run;
        }
        return new RowPairs(left.batch(), leftRows, right.batch(), rightRows, count);
    }

    @Override
    public long rows() {
        return (long) left.rows() * right.rows();
    }

    @Override
    public double bytes() {
        return left.bytes() * right.rows() + right.bytes() * left.rows();
    }
}
