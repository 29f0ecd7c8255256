package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyGroups;

/**
 * The product of a left and a right chunk, unexpanded. Either chunk may have from two to millions of rows; a consumer
 * divides the tile as it likes and emits its rows in any order.
 */
public record Tile(Chunk left, Chunk right) implements OutputBatch {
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

    @Override
    public long rows() {
        return (long) left.rows() * right.rows();
    }

    @Override
    public double bytes() {
        return left.bytes() * right.rows() + right.bytes() * left.rows();
    }
}
