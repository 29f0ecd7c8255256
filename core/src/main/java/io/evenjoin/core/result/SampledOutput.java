package io.evenjoin.core.result;

import io.evenjoin.core.batch.Side;
import java.util.SplittableRandom;

/** One row in about every {@code stride} of a join's pairs and tiles. The others are skipped without being listed. */
public final class SampledOutput implements OutputBatches {
    private static final int MAX_ROWS = 1024;

    private final OutputBatches all;
    private final long stride;
    private final SplittableRandom random;
    private final int[] leftRows = new int[MAX_ROWS];
    private final int[] rightRows = new int[MAX_ROWS];
    private OutputBatch current;

    /** The next row to pick, counted from the first of the current batch. */
    private long next;

    public SampledOutput(OutputBatches all, long stride, long seed) {
        this.all = all;
        this.stride = stride;
        random = new SplittableRandom(seed);
        next = random.nextLong(stride);
    }

    @Override
    public OutputBatch next() {
        while (current == null || next >= current.rows()) {
            next -= current == null ? 0 : current.rows();
            current = null; // Lets go of its batches before the next ones are loaded.
            current = all.next();
            if (current == null) {
                return null;
            }
        }
        int count = 0;
        // A fixed step could fall in with the width of a tile.
        for (; count < MAX_ROWS && next < current.rows(); next += random.nextLong(1, 2 * stride)) {
            pick(count++);
        }
        return new RowPairs(current.batch(Side.LEFT), leftRows, current.batch(Side.RIGHT), rightRows, count);
    }

    private void pick(int index) {
        if (current instanceof Tile tile) {
            leftRows[index] = tile.left()
                    .positions()[tile.left().from() + (int) (next / tile.right().rows())];
            rightRows[index] = tile.right()
                    .positions()[
                    tile.right().from() + (int) (next % tile.right().rows())];
        } else {
            RowPairs pairs = (RowPairs) current;
            leftRows[index] = pairs.leftRows()[(int) next];
            rightRows[index] = pairs.rightRows()[(int) next];
        }
    }
}
