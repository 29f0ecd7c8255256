package io.evenjoin.core.aggregate;

import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;

/**
 * An aggregate function of one column. Its result is three columns: the count of values that are not null; the value,
 * which is null if that count is zero; and the upper 64 bits of an exact sum.
 *
 * @param real whether the column holds doubles, and not integers
 */
public record AggregateCall(Kind kind, ResultColumn column, boolean real) implements Serializable {
    public enum Kind {
        /** The only function that takes a column of either {@code ColumnType}. */
        COUNT,
        /** A sum in 128 bits, which 2^63 values of 64 bits cannot overflow. */
        EXACT_SUM,
        /** A sum as a double. */
        REAL_SUM,
        MINIMUM,
        MAXIMUM
    }
}
