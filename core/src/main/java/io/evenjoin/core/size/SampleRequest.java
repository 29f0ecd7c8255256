package io.evenjoin.core.size;

import io.evenjoin.core.batch.Side;
import java.io.Serializable;

/**
 * Some rows of one side that are wanted for a sample.
 *
 * @param hash the key's, if the rows are those of one key
 * @param rate the chance of each such row, or for light keys of each key, to be taken
 * @param from with {@code to}, the inclusive range of places that one key's rows must lie in
 */
public record SampleRequest(Rows rows, long hash, Side side, double rate, long from, long to) implements Serializable {
    public enum Rows {
        /** A row's place is its position in the table. */
        OF_KEY,
        /** A row's place is its value in the band's first bound. */
        OF_KEY_ALONG_BAND,
        OF_LIGHT_KEYS,
        UNMATCHABLE
    }

    static SampleRequest anywhere(Rows rows, long hash, Side side, double rate) {
        return new SampleRequest(rows, hash, side, Math.min(1, rate), Long.MIN_VALUE, Long.MAX_VALUE);
    }
}
