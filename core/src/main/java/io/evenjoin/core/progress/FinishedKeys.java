package io.evenjoin.core.progress;

import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.report.RowCounts;

/**
 * Keys whose routed rows are all joined or padded.
 *
 * @param rows how many rows of each side were routed for them, and how many those have given
 */
public record FinishedKeys(KeyRanges ranges, RowCounts rows) {
    public static final FinishedKeys NONE = new FinishedKeys(KeyRanges.NONE, RowCounts.NONE);

    /** The two must have no key in common. */
    public FinishedKeys plus(FinishedKeys other) {
        return new FinishedKeys(ranges.union(other.ranges), rows.plus(other.rows));
    }
}
