package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;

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

    private static final int SAMPLED_WINDOWS = 256;

    private final Band.Bound first;
    private final Band.Bound second;
    private final Side outer;
    private final KeyGroups groups;
    private final boolean hasSecond;
    private final boolean hasTies;
    private final long[] outerFirst;
    private final long[] outerSecond;
    private final long[] innerFirst;
    private final long[] innerSecond;
    private final long inversion;
    private final GroupSorter sorter;
    private long[] sorted = new long[0];
    private long[] runningMax = new long[0];
    private MaxTree ends;
    private int group = -1;
    private int rows;
    private boolean isSorted;

    private boolean isExact;

    BandWindows(JoinSpec spec, Both<Batch> batches, KeyGroups groups) {
        this.groups = groups;
        outer = outerSide(spec);
        first = spec.band().bounds().get(0);
        second = spec.band().bounds().get(spec.band().bounds().size() - 1);
        hasSecond = !second.equals(first);
        hasTies = spec.filtered();
        outerFirst = first.values(outer, batches.on(outer));
        outerSecond = second.values(outer, batches.on(outer));
        innerFirst = first.values(outer.other(), batches.on(outer.other()));
        innerSecond = second.values(outer.other(), batches.on(outer.other()));
        inversion = first.lesser() == outer ? -1 : 0;
        sorter = new GroupSorter(groups.members().on(outer.other()), innerFirst, inversion);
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
            isExact = false;
            rows = groups.members().on(outer.other()).rows(group);
            isSorted = Math.min(rows, groups.members().on(outer).rows(group)) >= MIN_SORTED_ROWS;
            if (isSorted) {
                sortInnerRows();
            }
        }
    }

    /** Returns where the row's window starts, counted from the group's first inner row. */
    int from(int outerRow) {
        return from(outerRow, second.strict());
    }

    int to(int outerRow) {
        return to(outerRow, first.strict());
    }

    /** The same as {@link #from}, without the rows whose ranks tie with the outer row's. */
    int untiedFrom(int outerRow) {
        return from(outerRow, second.strict() || (hasTies && Band.isShared(outerSecond[outerRow])));
    }

    int untiedTo(int outerRow) {
        return to(outerRow, first.strict() || (hasTies && Band.isShared(outerFirst[outerRow])));
    }

    /** Whether the filter must decide on this pair, although the band allows it. */
    boolean isTied(int outerRow, int innerRow) {
        return hasTies
                && (Band.isTie(outerFirst[outerRow], innerFirst[innerRow])
                        || Band.isTie(outerSecond[outerRow], innerSecond[innerRow]));
    }

    private int from(int outerRow, boolean strict) {
        if (!isSorted || !hasSecond) {
            return 0;
        }
        long value = outerSecond[outerRow] ^ inversion;
        return strict ? SortedLongs.atMost(runningMax, rows, value) : SortedLongs.below(runningMax, rows, value);
    }

    private int to(int outerRow, boolean strict) {
        if (!isSorted) {
            return rows;
        }
        long value = outerFirst[outerRow] ^ inversion;
        return strict ? SortedLongs.below(sorted, rows, value) : SortedLongs.atMost(sorted, rows, value);
    }

    /** Returns the next index in the window that may match, after one that {@link #allows} has rejected. */
    int nextAfterMiss(int outerRow, int index) {
        int next = index + 1;
        long value = outerSecond[outerRow] ^ inversion;
        if (!isSorted || next % MaxTree.LEAF_VALUES != 0 || value == Long.MIN_VALUE) {
            return next;
        }
        if (ends == null) {
            ends = new MaxTree(rows, this::secondValueAt);
        }
        return ends.nextLeafAbove(next, second.strict() ? value : value - 1);
    }

    boolean allows(int outerRow, int innerRow) {
        return allowed(outerRow, innerRow) == 1;
    }

    /** Whether the band allows every row of every window of the current group. */
    boolean isExact() {
        return isExact;
    }

    /**
     * Whether to go through a window with {@link #select}. If not, it may have long runs that fail, which
     * {@link #nextAfterMiss} skips.
     */
    boolean selectsQuickly() {
        return isExact || !isSorted;
    }

    /**
     * Copies to {@code rows[at ..]} the positions of those inner rows that the band allows, from a part of the outer
     * row's window. Returns their number. The array must have room for the whole part.
     */
    int select(int outerRow, int from, int to, int[] rows, int at) {
        KeyGroups.Members members = groups.members().on(outer.other());
        int[] positions = members.positions();
        int start = members.starts()[group];
        if (isExact) {
            System.arraycopy(positions, start + from, rows, at, to - from);
            return to - from;
        }
        int end = at;
        for (int i = start + from; i < start + to; i++) {
            rows[end] = positions[i];
            end += allowed(outerRow, positions[i]);
        }
        return end - at;
    }

    /** Returns 1 if the band allows the pair and otherwise 0, without a branch on the values. */
    int allowed(int outerRow, int innerRow) {
        int byFirst = inOrder(innerFirst[innerRow] ^ inversion, outerFirst[outerRow] ^ inversion, first.strict());
        return hasSecond
                ? byFirst
                        & inOrder(outerSecond[outerRow] ^ inversion, innerSecond[innerRow] ^ inversion, second.strict())
                : byFirst;
    }

    private static int inOrder(long lesser, long greater, boolean strict) {
        return strict ? SortedLongs.isLess(lesser, greater) : 1 - SortedLongs.isLess(greater, lesser);
    }

    /** Returns the total size of a group's windows. */
    long pairs(int of) {
        return pairs(of, 1);
    }

    /** Estimates that from some of its rows. */
    long roughPairs(int of) {
        int stride = groups.members().on(outer).rows(of) / SAMPLED_WINDOWS + 1;
        return stride * pairs(of, stride);
    }

    private long pairs(int of, int stride) {
        enter(of);
        KeyGroups.Members members = groups.members().on(outer);
        long pairs = 0;
        for (int i = members.starts()[of]; i < members.starts()[of + 1]; i += stride) {
            pairs += Math.max(0, to(members.positions()[i]) - from(members.positions()[i]));
        }
        return pairs;
    }

    private long secondValueAt(int index) {
        KeyGroups.Members members = groups.members().on(outer.other());
        return innerSecond[members.positions()[members.starts()[group] + index]] ^ inversion;
    }

    private void sortInnerRows() {
        sorted = sorter.sort(group);
        if (runningMax.length < rows) {
            runningMax = new long[rows];
        }
        long greatest = Long.MIN_VALUE;
        isExact = true;
        for (int i = 0; i < rows; i++) {
            long value = secondValueAt(i);
            isExact &= !hasSecond || value >= greatest;
            greatest = Math.max(greatest, value);
            runningMax[i] = greatest;
        }
    }
}
