package io.evenjoin.core.aggregate;

import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;

/**
 * Something about the values of one column. It is given as how many were not null; a value, which is null if none was;
 * and the upper half of that value.
 *
 * @param real whether the column holds doubles, and not integers
 */
public record AggregateCall(Kind kind, ResultColumn column, boolean real) implements Serializable {
    public enum Kind {
        /** The only one that takes a column of either shape. */
        COUNT,
        /** In 128 bits, which 2^63 values of 64 bits cannot overflow. */
        EXACT_SUM,
        /** As a double. */
        REAL_SUM,
        MINIMUM,
        MAXIMUM
    }
}
