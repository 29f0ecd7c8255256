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
 * @param alternatives none, or further windows of one or two bounds, within at least one of which every pair lies that
 *     passes the filter: the branches of an {@code OR}, or the other edge of a box. Only the kernel uses them. Their
 *     columns may be null, which puts a row in no pair of that window.
 * @param keptShare about which part of the pairs lies within an alternative, or 1 if that is not known
 */
public record Band(
        List<Bound> bounds,
        boolean asOf,
        TieOrder ties,
        Rejects rejects,
        List<List<Bound>> alternatives,
        double keptShare)
        implements Serializable {
    public static final Band NONE = new Band(List.of());

    /** Which pairs within the band the join's filter can reject. */
    public enum Rejects {
        /**
         * Only those that are {@linkplain #isTie tied} in a bound. The band is then on the ranks of values that need not
         * fit a long, and the filter compares the values themselves. In an as-of join, the first bound's value also leads
         * the order of ties.
         */
        TIES,
        /** Those, and pairs with {@code Long.MIN_VALUE} or {@code Long.MAX_VALUE} in the second bound. */
        TIES_AND_ENDLESS,
        ANY
    }

    public Band {
        if (bounds.size() > 2) {
            throw new IllegalArgumentException("A band has at most two bounds, not " + bounds.size());
        }
    }

    public Band(List<Bound> bounds, boolean asOf, TieOrder ties, Rejects rejects) {
        this(bounds, asOf, ties, rejects, List.of(), 1);
    }

    /** A band in which a row pairs with all its partners. */
    public Band(List<Bound> bounds) {
        this(bounds, false, new TieOrder(List.of()), Rejects.ANY);
    }

    /**
     * One inequality: the lesser side's column is at most the other's, or below it if strict. Both are longs. In the band
     * itself they are never null.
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

    /** Whether two ranks leave the order of their values open. An even rank is that of one value, and an odd one of several. */
    public static boolean isTie(long rank, long other) {
        return rank == other && isShared(rank);
    }

    public static boolean isShared(long rank) {
        return (rank & 1) != 0;
    }

    public Band withAlternatives(List<List<Bound>> windows, double share) {
        return new Band(bounds, asOf, ties, rejects, windows, share);
    }

    /** Whether anything keeps the kernel from testing every pair of a key. */
    public boolean narrows() {
        return exists() || !alternatives.isEmpty();
    }

    public boolean exists() {
        return !bounds.isEmpty();
    }

    /** Whether both bounds read the same column of this side, whose rows are then points and not intervals. */
    public boolean isPoint(Side side) {
        return bounds.stream().map(bound -> bound.columns().on(side)).distinct().count() == 1;
    }
}
