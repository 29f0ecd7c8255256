package io.evenjoin.core.tiling;

import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.List;

/**
 * Chooses which of a round's keys that are hot in one table are joined by broadcast, so that their hot side stays where
 * it was read. Offer the heaviest keys first.
 *
 * <pre>
 *   broadcast              every worker with hot rows fetches the partners, once for each key, and waits for them
 *   partial replication    a few tiles fetch from every worker, all at once
 * </pre>
 *
 * The partners of many keys often lie on one worker, as in a sorted dimension table. That worker would answer keys x
 * workers requests while all the others wait, so a round's broadcast requests are limited.
 */
public final class BroadcastPolicy {
    /** The fixed cost of fetching a remote shuffle block, about a millisecond, expressed in bytes. */
    private static final long BLOCK_BYTES = 64 << 10;

    private static final int MAX_REQUESTS = 2048;

    private final ShuffleCounts counts;
    private int requests;

    public BroadcastPolicy(ShuffleCounts counts) {
        this.counts = counts;
    }

    /** Decides whether to send the partners to each chunk in place, rather than both sides to the grid's tiles. */
    boolean admit(List<ShuffleBlock> hot, List<ShuffleBlock> partners, Chunking inPlace, Chunking grid) {
        int moreCopies = inPlace.count() - grid.count();
        int otherWorkers = (int) hot.stream().map(counts::location).distinct().count() - 1;
        boolean admitted = moreCopies * bytes(partners) < bytes(hot)
                && moreCopies * cost(partners) < cost(hot)
                && requests + otherWorkers <= MAX_REQUESTS;
        requests += admitted ? otherWorkers : 0;
        return admitted;
    }

    private static double cost(List<ShuffleBlock> blocks) {
        return bytes(blocks) + (double) (blocks.size() * BLOCK_BYTES);
    }

    private static double bytes(List<ShuffleBlock> blocks) {
        return (double) ShuffleCounts.total(blocks).bytes();
    }
}
