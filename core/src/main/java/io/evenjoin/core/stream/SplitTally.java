package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/**
 * What has become of the rows of one mapper that drops, pads or joins some itself. All its attempts must agree on it.
 *
 * @param read the rows of its split, after the side's own filter
 * @param routed the rows of each side that it has given to the shuffle
 * @param digest tells attempts apart that have found other rows: the number of matched rows in a streamed join's table, or the
 *     checksum of the keys that a test has kept
 */
public record SplitTally(int mapper, long read, Both<Long> routed, long pairs, long unpaired, long digest)
        implements Serializable {
    /** The counts of a mapper that only routes rows of the table. */
    public static SplitTally ofTable(int mapper, Side built, long rows) {
        return new SplitTally(mapper, 0, Both.of(side -> side == built ? rows : 0), 0, 0, 0);
    }
}
