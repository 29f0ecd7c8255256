package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/**
 * What one mapper of a streamed join has done. All its attempts must agree on it.
 *
 * @param read the rows of its split, after the side's own filter
 * @param routed the rows of each side that it has given to the shuffle
 * @param tableMatches how many rows of the table it has found a match for
 */
public record StreamedRows(int mapper, long read, Both<Long> routed, long pairs, long unpaired, long tableMatches)
        implements Serializable {
    /** The counts of a mapper that only routes rows of the table. */
    public static StreamedRows ofTable(int mapper, Side built, long rows) {
        return new StreamedRows(mapper, 0, Both.of(side -> side == built ? rows : 0), 0, 0, 0);
    }
}
