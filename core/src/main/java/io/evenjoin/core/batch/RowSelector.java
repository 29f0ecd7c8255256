package io.evenjoin.core.batch;

import java.util.List;

/**
 * Chooses rows of a {@link BatchSource} from a few of their columns, so that the others need not be decoded for the
 * rows that it leaves out. Each row of the source comes to {@link #select} or to {@link #skipped} exactly once, and in
 * order. So a selector knows a row's position by counting, and that position is the same in a rerun.
 */
public interface RowSelector {
    /** The values from {@code min} to {@code max}, both included, of a {@link LongColumn} of the source that is among the lead columns. */
    record Range(int column, long min, long max) {}

    /** The source's columns that {@link #select} needs, by index. */
    List<Integer> leadColumns();

    /**
     * Fills the start of the array with the rows to keep, in ascending order, and returns their number.
     *
     * @param lead the next rows, with the {@link #leadColumns} in that order. It is valid only during the call.
     * @param kept has room for all the rows
     */
    int select(Batch lead, int[] kept);

    /**
     * Promises to keep no row that lies outside any of these ranges, or is null in its column. A source may then skip
     * such rows unseen, but need not.
     */
    default List<Range> ranges() {
        return List.of();
    }

    /** Says that the next rows were left out unseen, because of the {@link #ranges}. */
    default void skipped(long rows) {}
}
