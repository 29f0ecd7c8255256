package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.List;

/**
 * The frozen plan of one round's shuffle: which slot each row goes to. A row is written once, to the disk of the worker
 * that read it; a chunk that several tiles need is simply fetched by each.
 *
 * <pre>
 *   slots:  | bucket 0 | bucket 1 | ... | null keys | key A left lanes | key A right lanes | key B ...
 * </pre>
 *
 * @param buckets zero after the first round, where rows of other keys have been joined already and are dropped
 */
public record Routes(int round, int buckets, List<HotRoute> hotRoutes, int slots) implements Serializable {
    public record HotRoute(long hash, Both<Lanes> lanes) implements Serializable {}

    /**
     * The slots of one side of a hot key. A mapper fills the first with {@code runRows} rows, then the next, and so on
     * around. So rows spread by their position, identical or not, and a mapper with few of them sends one block.
     */
    public record Lanes(int firstSlot, int count, long runRows) implements Serializable {
        int slotOf(long ordinal) {
            return firstSlot + (int) (ordinal / runRows % count);
        }
    }

    /** The first slot after the buckets and the null keys. */
    public static int firstHotSlot(int buckets) {
        return buckets + 2;
    }

    public int nullKeySlot(Side side) {
        return buckets + side.ordinal();
    }
}
