package io.evenjoin.core.tiling;

import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.List;

/**
 * Chooses the keys of a round whose hot side stays where it was read. Offer the heaviest first.
 *
 * <pre>
 *   broadcast        every holder asks the partners' few workers, once for each key, and waits for the answer
 *   narrow grid      a few tiles ask every holder, all at once
 * </pre>
 *
 * The partners of many keys often lie on one worker, as in a sorted table of dimensions. It would answer keys x holders
 * requests while all others wait, so a round has only so many to give out.
 */
public final class BroadcastPolicy {
    /** A parcel from another machine takes about a millisecond, however few rows it has: as long as this many bytes. */
    private static final long BLOCK_BYTES = 64 << 10;

    private static final int MAX_REQUESTS = 2048;

    private final ShuffleCounts counts;
    private int requests;

    public BroadcastPolicy(ShuffleCounts counts) {
        this.counts = counts;
    }

    /** Whether to send the partners to each of the chunks in place, rather than both to the grid's tiles. */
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
