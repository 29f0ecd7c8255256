package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.task.TaskLimits;

/**
 * How many chunks each side of a hot key is divided into.
 *
 * <pre>
 *                right chunks
 *               +-----+-----+        Each left chunk is fetched twice and each right chunk three times, so the grid
 *       left    |     |     |        ships  2 x left + 3 x right  bytes. For a given number of tiles that is least
 *       chunks  +-----+-----+        when the tiles are square in bytes.
 *               |     |     |
 *               +-----+-----+        The load alone decides the number of tiles. A key that is hot in one table
 *               |     |     |        gets a single column.
 *               +-----+-----+
 * </pre>
 */
public record Grid(int leftChunks, int rightChunks) {
    /** A key is hot in one table if its other side is a single chunk and has this many times fewer rows. */
    private static final int FEW_PARTNERS_RATIO = 32;

    /** The rows and bytes of one side of a key. */
    public record Size(long rows, double bytes) {}

    public static Grid of(Size left, Size right, double pairs, TaskLimits limits) {
        double tiles = Math.ceil(
                Math.max(pairs / limits.taskPairs(), (double) (left.rows() + right.rows()) / limits.taskRows()));
        boolean leftIsLarger = left.bytes() >= right.bytes();
        Size larger = leftIsLarger ? left : right;
        Size smaller = leftIsLarger ? right : left;
        int few = chunks(Math.rint(Math.sqrt(tiles * smaller.bytes() / Math.max(1, larger.bytes()))), smaller);
        int many = chunks(Math.ceil(tiles / few), larger);
        // A side of a few wide rows cannot have as many chunks as its bytes call for, so the other side gets more.
        few = chunks(Math.ceil(tiles / many), smaller);
        return leftIsLarger ? new Grid(many, few) : new Grid(few, many);
    }

    public int chunks(Side side) {
        return side == Side.LEFT ? leftChunks : rightChunks;
    }

    /** Says whether a key with this grid is hot in both tables or in one. */
    public KeyPath path(KeyCount key) {
        Side lesser = key.leftRows() >= key.rightRows() ? Side.RIGHT : Side.LEFT;
        boolean few = chunks(lesser) == 1 && key.rows(lesser) <= key.rows(lesser.other()) / FEW_PARTNERS_RATIO;
        return few ? KeyPath.HOT_IN_ONE : KeyPath.HOT_IN_BOTH;
    }

    private static int chunks(double wanted, Size size) {
        return (int) Math.max(1, Math.min(wanted, (double) size.rows()));
    }
}
