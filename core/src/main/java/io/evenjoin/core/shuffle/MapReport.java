package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.Map;

/**
 * What one mapper read and where it put it.
 *
 * @param sightings the hot keys that it saw, by hash
 */
public record MapReport(int mapper, long bytesRead, Both<Sent> sent, Map<Long, Sighting> sightings)
        implements Serializable {
    /** One side's rows. Arrays, not objects: a large job reports millions of these counts. */
    public record Sent(long rowsRead, long rowsDropped, int[] slots, long[] tallies, Map<Integer, Spread> spreads)
            implements Serializable {
        static final int TALLY_WORDS = 3;
        static final Sent NOTHING = new Sent(0, 0, new int[0], new long[0], Map.of());

        /** The tally of {@code slots[index]}. */
        public Tally tally(int index) {
            int at = index * TALLY_WORDS;
            return new Tally(tallies[at], tallies[at + 1], tallies[at + 2]);
        }
    }

    public long rowsRead() {
        return sent.on(Side.LEFT).rowsRead() + sent.on(Side.RIGHT).rowsRead();
    }
}
