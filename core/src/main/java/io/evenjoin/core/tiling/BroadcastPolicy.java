package io.evenjoin.core.tiling;

import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.List;
import java.util.OptionalInt;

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

    /** Returns the requests that a broadcast to these rows would make, or nothing if they are too many already. */
    OptionalInt requests(List<ShuffleBlock> hot) {
        int otherWorkers = (int) hot.stream().map(counts::location).distinct().count() - 1;
        return requests + otherWorkers <= MAX_REQUESTS ? OptionalInt.of(otherWorkers) : OptionalInt.empty();
    }

    /** Whether it is cheaper to send the partners to each chunk in place than both sides to the grid's tiles. */
    static boolean pays(List<ShuffleBlock> hot, List<ShuffleBlock> partners, Chunking inPlace, Chunking grid) {
        int moreCopies = inPlace.count() - grid.count();
        return moreCopies * bytes(partners) < bytes(hot) && moreCopies * cost(partners) < cost(hot);
    }

    /** Counts a broadcast's requests, unless they are too many. No other thread may use the policy meanwhile. */
    boolean admit(int more) {
        boolean admitted = requests + more <= MAX_REQUESTS;
        requests += admitted ? more : 0;
        return admitted;
    }

    private static double cost(List<ShuffleBlock> blocks) {
        return bytes(blocks) + (double) (blocks.size() * BLOCK_BYTES);
    }

    private static double bytes(List<ShuffleBlock> blocks) {
        return (double) ShuffleCounts.total(blocks).bytes();
    }
}
