package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.result.Tile.Chunk;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Copies of some rows of both sides, which stay valid after their output batch. They represent either their product, or
 * pairs: the first left row with the first right row, and so on.
 */
final class CopiedRows {
    private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

    private final Both<BatchBuilder> sides;
    private boolean product;

    CopiedRows(Both<List<ColumnType>> types) {
        this.sides = types.map(ofSide -> new BatchBuilder(ofSide, 0));
    }

    /** @param kept the columns to copy; the others become null */
    void addPairs(Chunk left, Chunk right, Both<BitSet> kept) {
        copy(Side.LEFT, left, kept.left());
        copy(Side.RIGHT, right, kept.right());
    }

    void setPairs(Chunk left, Chunk right, Both<BitSet> kept) {
        clear(false);
        addPairs(left, right, kept);
    }

    /** The rows, which are valid until this object next changes. */
    Both<Batch> batches() {
        return sides.map(BatchBuilder::build);
    }

    void setProduct(Chunk left, Chunk right, Both<BitSet> kept) {
        clear(true);
        addPairs(left, right, kept);
    }

    byte[] serialize() {
        Both<byte[]> serialized = sides.map(side -> BatchSerializer.serialize(side.build()));
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + serialized.left().length + serialized.right().length);
        bytes.put((byte) (product ? 1 : 0));
        for (Side side : Side.values()) {
            bytes.putInt(serialized.on(side).length).put(serialized.on(side));
        }
        return bytes.array();
    }

    /** Returns the serialised rows as an output batch, which is valid until this object next changes. */
    OutputBatch deserialize(ByteBuffer bytes) {
        clear(bytes.get() == 1);
        for (Side side : Side.values()) {
            byte[] ofSide = new byte[bytes.getInt()];
            bytes.get(ofSide);
            sides.on(side).deserialize(ofSide);
        }
        return toOutputBatch(sides.left().build(), sides.right().build());
    }

    private OutputBatch toOutputBatch(Batch left, Batch right) {
        int rows = Math.max(left.rows(), right.rows());
        int[] all = IntStream.range(0, rows).toArray();
        if (product && left.rows() > 1 && right.rows() > 1) {
            return new Tile(new Chunk(left, all, 0, left.rows()), new Chunk(right, all, 0, right.rows()));
        }
        // A product with a single row on one side is not a tile: that row is paired with each of the others.
        return new RowPairs(
                left, left.rows() == 1 ? new int[rows] : all, right, right.rows() == 1 ? new int[rows] : all, rows);
    }

    private void clear(boolean forProduct) {
        product = forProduct;
        sides.left().clear();
        sides.right().clear();
    }

    private void copy(Side side, Chunk rows, BitSet kept) {
        BatchBuilder copies = sides.on(side);
        int[] positions = rows.positions();
        for (int from = rows.from(), to = from; from < rows.to(); from = to) {
            boolean padding = positions[from] == PADDING;
            while (to < rows.to() && (positions[to] == PADDING) == padding) {
                to++;
            }
            if (padding) {
                copies.appendNulls(to - from);
            } else {
                copies.gather(rows.batch(), positions, from, to, kept);
            }
        }
    }
}
