package io.evenjoin.core.report;

import java.math.BigInteger;

/**
 * Rows scanned on each side, and result rows by the path that made them. Padding of any path counts as padding, and
 * packed products as packed.
 */
public record RowCounts(
        long left, long right, long hotInBoth, long hotInOne, long cold, long padding, PackedRowCounts packed) {
    /** Returns the rows of the join, with packed products expanded. */
    public BigInteger result() {
        return packed.pairs().add(BigInteger.valueOf(flat()));
    }

    /** Returns the rows in the result's files. */
    public long stored() {
        return Math.addExact(flat(), packed.stored());
    }

    private long flat() {
        return Math.addExact(Math.addExact(hotInBoth, hotInOne), Math.addExact(cold, padding));
    }
}
