package io.evenjoin.core.report;

import java.math.BigInteger;
import java.util.stream.LongStream;

/**
 * Rows scanned on each side, and result rows by the path that made them. Padding of any path counts as padding, and
 * packed products as packed.
 *
 * @param projected the rows that lookups after the join added, less those that they and filters removed
 * @param resumed how many of the result's rows an earlier run has written. They are no worker's load.
 */
public record RowCounts(
        long left,
        long right,
        long hotInBoth,
        long hotInOne,
        long cold,
        long padding,
        PackedRowCounts packed,
        long projected,
        long resumed) {
    public static final RowCounts NONE = ofJoin(0, 0, 0, 0, 0, 0, PackedRowCounts.NONE);

    /** The counts of a job that has written all its rows itself. */
    public RowCounts(
            long left,
            long right,
            long hotInBoth,
            long hotInOne,
            long cold,
            long padding,
            PackedRowCounts packed,
            long projected) {
        this(left, right, hotInBoth, hotInOne, cold, padding, packed, projected, 0);
    }

    /** The counts of the join itself. */
    public static RowCounts ofJoin(
            long left, long right, long hotInBoth, long hotInOne, long cold, long padding, PackedRowCounts packed) {
        return new RowCounts(left, right, hotInBoth, hotInOne, cold, padding, packed, 0);
    }

    public static RowCounts ofPadding(long rows) {
        return ofJoin(0, 0, 0, 0, 0, rows, PackedRowCounts.NONE);
    }

    public RowCounts plus(RowCounts other) {
        return new RowCounts(
                left + other.left,
                right + other.right,
                Math.addExact(hotInBoth, other.hotInBoth),
                Math.addExact(hotInOne, other.hotInOne),
                Math.addExact(cold, other.cold),
                padding + other.padding,
                packed.plus(other.packed),
                projected + other.projected,
                resumed + other.resumed);
    }

    public RowCounts withInput(long leftRows, long rightRows) {
        return new RowCounts(leftRows, rightRows, hotInBoth, hotInOne, cold, padding, packed, projected, resumed);
    }

    public RowCounts withProjected(long addedRows) {
        return new RowCounts(left, right, hotInBoth, hotInOne, cold, padding, packed, addedRows, resumed);
    }

    public RowCounts withResumed(long rows) {
        return new RowCounts(left, right, hotInBoth, hotInOne, cold, padding, packed, projected, rows);
    }

    /** Returns the rows of the result, with packed products expanded. */
    public BigInteger result() {
        return packed.pairs().add(BigInteger.valueOf(flat()));
    }

    /** Returns the rows in the result's files. */
    public long stored() {
        return Math.addExact(flat(), packed.stored());
    }

    private long flat() {
        return LongStream.of(hotInBoth, hotInOne, cold, padding, projected).reduce(0, Math::addExact);
    }
}
