package io.evenjoin.core.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Numbered pieces of work that all the threads that need them do together, each piece once. If a thread fails, another
 * does its piece.
 */
final class SharedWork<T> {
    private static final long POLL_MILLIS = 200;
    private static final int ALL_DONE = -1;

    private final List<T> results;
    private final BitSet taken = new BitSet();
    private final BitSet done = new BitSet();

    SharedWork(int pieces) {
        results = new ArrayList<>(Collections.nCopies(pieces, null));
    }

    /**
     * Returns the results of the pieces {@code [from, to)}, once this thread and others have made them.
     *
     * @param stopIfKilled throws once this thread is to stop
     */
    List<T> get(int from, int to, IntFunction<T> work, Runnable stopIfKilled) {
        for (int piece = take(from, to, stopIfKilled); piece != ALL_DONE; piece = take(from, to, stopIfKilled)) {
            try {
                offer(piece, work.apply(piece));
            } finally {
                giveBack(piece);
            }
        }
        synchronized (this) {
            return List.copyOf(results.subList(from, to));
        }
    }

    /** Keeps a result, unless the piece has one. */
    synchronized void offer(int piece, T result) {
        if (!done.get(piece)) {
            results.set(piece, result);
            done.set(piece);
            taken.set(piece);
            notifyAll();
        }
    }

    private synchronized void giveBack(int piece) {
        taken.set(piece, done.get(piece));
        notifyAll();
    }

    private synchronized int take(int from, int to, Runnable stopIfKilled) {
        while (done.nextClearBit(from) < to) {
            stopIfKilled.run();
            int piece = taken.nextClearBit(from);
            if (piece < to) {
                taken.set(piece);
                return piece;
            }
            try {
                wait(POLL_MILLIS);
            } catch (InterruptedException interrupt) {
                Thread.currentThread().interrupt();
                stopIfKilled.run();
                throw new IllegalStateException("Interrupted while other tasks built the table", interrupt);
            }
        }
        return ALL_DONE;
    }
}
