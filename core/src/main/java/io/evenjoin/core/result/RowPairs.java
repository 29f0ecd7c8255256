package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import java.util.Arrays;

/**
 * Result rows listed one by one: row {@code i} is {@code left[leftRows[i]]} beside {@code right[rightRows[i]]}. The
 * rows of a key are close together, so a position often repeats. A side's positions are either all {@link #PADDING},
 * and then its batch may be empty, or none of them is.
 */
public record RowPairs(Batch left, int[] leftRows, Batch right, int[] rightRows, int count) implements OutputBatch {
    /** The position that stands for a row of nulls. */
    public static final int PADDING = -1;

    /** Makes pairs from one side's rows, and their partners on the other side. */
    public static RowPairs of(Side side, Batch batch, int[] rows, Batch others, int[] partners, int count) {
        return side == Side.LEFT
                ? new RowPairs(batch, rows, others, partners, count)
                : new RowPairs(others, partners, batch, rows, count);
    }

    @Override
    public Batch batch(Side side) {
        return side.of(left, right);
    }

    public int[] positions(Side side) {
        return side.of(leftRows, rightRows);
    }

    public boolean isPadding(Side side) {
        return count > 0 && positions(side)[0] == PADDING;
    }

    /** Returns the same number of pairs, with other rows on one side. */
    public RowPairs with(Side side, Batch batch, int[] rows) {
        return of(side, batch, rows, batch(side.other()), positions(side.other()), count);
    }

    /** Returns the pairs from index {@code first} on. */
    public RowPairs after(int first) {
        return new RowPairs(
                left,
                Arrays.copyOfRange(leftRows, first, count),
                right,
                Arrays.copyOfRange(rightRows, first, count),
                count - first);
    }

    @Override
    public RowPairs withBatch(Side side, Batch batch) {
        return with(side, batch, positions(side));
    }

    @Override
    public long rows() {
        return count;
    }

    @Override
    public double bytes() {
        return (double) (bytes(left, leftRows) + bytes(right, rightRows));
    }

    private long bytes(Batch batch, int[] positions) {
        return count == 0 || positions[0] == PADDING ? 0 : batch.sizeBytes(positions, 0, count);
    }
}
