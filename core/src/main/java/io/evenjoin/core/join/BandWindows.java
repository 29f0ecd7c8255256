package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;

/**
 * Finds, for an outer row, the window of a key's inner rows that the band allows.
 *
 * <pre>
 *   inner rows, sorted by the first bound      shown       1   3   4   7   9
 *   running greatest of the second bound       shown + 2   3   5   6   9   11
 *   click 5:  shown &lt;= 5 ends the window, 5 &lt;= shown + 2 starts it    [   ]
 * </pre>
 *
 * If the second bound does not rise with the first, the window has rows that fail it, so {@link #allows} checks each
 * pair. A {@link MaxTree} skips long runs of such rows, because one long interval would otherwise widen every later
 * window. If the inner side is the greater in the first bound, all values are inverted, which mirrors the picture.
 */
final class BandWindows {
    /** For fewer rows than these on either side, trying every pair is quicker than sorting. */
    private static final int MIN_SORTED_ROWS = 8;

    private final Band.Bound first;
    private final Band.Bound second;
    private final Side outer;
    private final KeyGroups groups;
    private final Both<long[]> firstValues;
    private final Both<long[]> secondValues;
    private final long inversion;
    private long[] sorted = new long[0];
    private long[] runningMax = new long[0];
    private MaxTree ends;
    private int group = -1;
    private int rows;
    private boolean isSorted;

    BandWindows(JoinSpec spec, Both<Batch> batches, KeyGroups groups) {
        this.groups = groups;
        outer = outerSide(spec);
        first = spec.band().bounds().get(0);
        second = spec.band().bounds().get(spec.band().bounds().size() - 1);
        firstValues = Both.of(side -> first.values(side, batches.on(side)));
        secondValues = Both.of(side -> second.values(side, batches.on(side)));
        inversion = first.lesser() == outer ? -1 : 0;
    }

    /**
     * Chooses the outer side. Intervals are outer where possible, because sorted points give tighter windows. In a semi
     * or anti join it is always the left.
     */
    static Side outerSide(JoinSpec spec) {
        boolean onlyLeftIsPoint = spec.band().isPoint(Side.LEFT) && !spec.band().isPoint(Side.RIGHT);
        return onlyLeftIsPoint && spec.type().emitsPairs() ? Side.RIGHT : Side.LEFT;
    }

    /** Makes a group the current one, and sorts its inner positions. */
    void enter(int next) {
        if (next != group) {
            group = next;
            ends = null;
            rows = groups.members().on(outer.other()).rows(group);
            isSorted = Math.min(rows, groups.members().on(outer).rows(group)) >= MIN_SORTED_ROWS;
            if (isSorted) {
                sortInnerRows();
            }
        }
    }

    /** Returns where the row's window starts, counted from the group's first inner row. */
    int from(int outerRow) {
        if (!isSorted || second.equals(first)) {
            return 0;
        }
        long value = secondValues.on(outer)[outerRow] ^ inversion;
        return second.strict()
                ? SortedLongs.atMost(runningMax, rows, value)
                : SortedLongs.below(runningMax, rows, value);
    }

    int to(int outerRow) {
        if (!isSorted) {
            return rows;
        }
        long value = firstValues.on(outer)[outerRow] ^ inversion;
        return first.strict() ? SortedLongs.below(sorted, rows, value) : SortedLongs.atMost(sorted, rows, value);
    }

    /** Returns the next index in the window that may match, after one that {@link #allows} has rejected. */
    int nextAfterMiss(int outerRow, int index) {
        int next = index + 1;
        long value = secondValues.on(outer)[outerRow] ^ inversion;
        if (!isSorted || next % MaxTree.LEAF_VALUES != 0 || value == Long.MIN_VALUE) {
            return next;
        }
        if (ends == null) {
            ends = new MaxTree(rows, this::secondValueAt);
        }
        return ends.nextLeafAbove(next, second.strict() ? value : value - 1);
    }

    boolean allows(int outerRow, int innerRow) {
        Side inner = outer.other();
        return first.holds(outer, firstValues.on(outer)[outerRow], firstValues.on(inner)[innerRow])
                && second.holds(
                        outer, secondValues.on(outer)[outerRow], secondValues.on(inner)[innerRow]);
    }

    /** Returns the total size of a group's windows. */
    long pairs(int of) {
        enter(of);
        KeyGroups.Members members = groups.members().on(outer);
        long pairs = 0;
        for (int i = members.starts()[of]; i < members.starts()[of + 1]; i++) {
            pairs += Math.max(0, to(members.positions()[i]) - from(members.positions()[i]));
        }
        return pairs;
    }

    private long secondValueAt(int index) {
        KeyGroups.Members members = groups.members().on(outer.other());
        return secondValues.on(outer.other())[members.positions()[members.starts()[group] + index]] ^ inversion;
    }

    /**
     * Sorts the inner rows. It sorts the values, which is fast for plain longs, and then looks up each row's index
     * among them.
     */
    private void sortInnerRows() {
        KeyGroups.Members members = groups.members().on(outer.other());
        int start = members.starts()[group];
        int[] unsorted = Arrays.copyOfRange(members.positions(), start, start + rows);
        long[] values = firstValues.on(outer.other());
        if (sorted.length < rows) {
            sorted = new long[rows];
            runningMax = new long[rows];
        }
        for (int i = 0; i < rows; i++) {
            sorted[i] = values[unsorted[i]] ^ inversion;
        }
        Arrays.sort(sorted, 0, rows);
        int[] ties = new int[rows];
        for (int row : unsorted) {
            int index = SortedLongs.below(sorted, rows, values[row] ^ inversion);
            members.positions()[start + index + ties[index]++] = row;
        }
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < rows; i++) {
            greatest = Math.max(greatest, secondValueAt(i));
            runningMax[i] = greatest;
        }
    }
}
