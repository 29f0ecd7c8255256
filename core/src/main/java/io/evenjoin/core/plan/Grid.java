package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Side;

/**
 * How many chunks each side of a hot key is cut into.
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
    /** One side of a key. */
    public record Size(long rows, double bytes) {}

    public static Grid of(Size left, Size right, double pairs, TaskLimits limits) {
        double tiles = Math.ceil(
                Math.max(pairs / limits.taskPairs(), (double) (left.rows() + right.rows()) / limits.taskRows()));
        boolean leftIsLarger = left.bytes() >= right.bytes();
        Size larger = leftIsLarger ? left : right;
        Size smaller = leftIsLarger ? right : left;
        int few = chunks(Math.rint(Math.sqrt(tiles * smaller.bytes() / Math.max(1, larger.bytes()))), smaller);
        int many = chunks(Math.ceil(tiles / few), larger);
        // A few fat rows cannot be cut as finely as their bytes ask; then the other side must be.
        few = chunks(Math.ceil(tiles / many), smaller);
        return leftIsLarger ? new Grid(many, few) : new Grid(few, many);
    }

    public int chunks(Side side) {
        return side == Side.LEFT ? leftChunks : rightChunks;
    }

    private static int chunks(double wanted, Size size) {
        return (int) Math.max(1, Math.min(wanted, (double) size.rows()));
    }
}
