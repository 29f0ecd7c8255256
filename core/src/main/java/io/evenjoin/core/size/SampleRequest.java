package io.evenjoin.core.size;

import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/**
 * Says which rows of one side to sample.
 *
 * @param hash the key's hash, if the rows are those of one key
 * @param rate the probability that each such row, or each rare key, is taken
 * @param from with {@code to}, the inclusive range of positions or band values that one key's rows must lie in
 */
public record SampleRequest(Rows rows, long hash, Side side, double rate, long from, long to) implements Serializable {
    public enum Rows {
        /** Rows of one key, in a range of positions in the table. */
        OF_KEY,
        /** Rows of one key, in a range of values in the band's first bound. */
        OF_KEY_ALONG_BAND,
        OF_RARE_KEYS,
        UNMATCHABLE
    }

    static SampleRequest anywhere(Rows rows, long hash, Side side, double rate) {
        return new SampleRequest(rows, hash, side, Math.min(1, rate), Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
