package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import java.io.Serializable;
import java.util.List;

/**
 * The inequalities between the sides that the join itself understands, so that it need not try every pair of a key.
 *
 * <pre>
 *   click BETWEEN shown AND shown + 2       first bound:   right.shown &lt;= left.click
 *                                           second bound:  left.click  &lt;= right.(shown + 2)
 * </pre>
 *
 * Rows are sorted and range-partitioned by their value in the first bound. A second bound, if any, points the other
 * way.
 *
 * @param asOf whether a left row pairs only with its nearest partner: of all that pass the condition, the one whose
 *     value in the first bound is closest to its own
 * @param ties which of several equally near partners that is
 * @param filtersOnlyEndless whether the join's filter can reject a pair within the band only if one of the pair's
 *     values in the second bound is {@code Long.MIN_VALUE} or {@code Long.MAX_VALUE}
 */
public record Band(List<Bound> bounds, boolean asOf, TieOrder ties, boolean filtersOnlyEndless)
        implements Serializable {
    public static final Band NONE = new Band(List.of());

    public Band {
        if (bounds.size() > 2) {
            throw new IllegalArgumentException("A band has at most two bounds, not " + bounds.size());
        }
    }

    /** A band in which a row pairs with all its partners. */
    public Band(List<Bound> bounds) {
        this(bounds, false, new TieOrder(List.of()), false);
    }

    /**
     * One inequality: the lesser side's column is at most the other's, or below it if strict. Both are longs that are
     * never null.
     */
    public record Bound(Side lesser, Both<Integer> columns, boolean strict) implements Serializable {
        public long[] values(Side side, Batch batch) {
            return ((LongColumn) batch.column(columns.on(side))).values();
        }

        /** Whether a row of this side with this value may pair with one of the other side with that value. */
        public boolean holds(Side side, long value, long otherValue) {
            return value == otherValue ? !strict : (value < otherValue) == (side == lesser);
        }
    }

    public boolean exists() {
        return !bounds.isEmpty();
    }

    /** Whether both bounds read the same column of this side, whose rows are then points and not intervals. */
    public boolean isPoint(Side side) {
        return bounds.stream().map(bound -> bound.columns().on(side)).distinct().count() == 1;
    }
}
