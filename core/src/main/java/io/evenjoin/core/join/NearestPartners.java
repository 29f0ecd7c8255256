package io.evenjoin.core.join;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyGroups.Members;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;

/**
 * The kernel of an as-of join: finds each left row's nearest partner in a right batch. A key's right rows are sorted so
 * that the preferred ones come first. A left row starts at the first that the band's first bound allows, and goes on
 * until one passes the rest of the condition, which is nearly always that first one.
 *
 * <pre>
 *   right rows, the latest first    shown    9   7   4   4   3   1        the two 4s are in the TieOrder
 *   click 5, shown &lt;= click                          ^ starts here
 * </pre>
 *
 * A {@link MaxTree} skips the rows that fail the second bound. The filter gets one candidate of each row at a time, so
 * it sees no pair beyond a row's partner.
 */
final class NearestPartners {
    static final int NONE = -1;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final Both<Batch> batches;
    private final KeyGroups groups;
    private final TaskResources resources;
    private final Members left;
    private final Members right;
    private final Band.Bound first;

    /** Is XORed with the first bound's values, so that they ascend with the distance from a left row: -1 or 0. */
    private final long inversion;

    private int[] partners;
    private MaxTree secondValues;

    NearestPartners(JoinSpec spec, PairFilter filter, Both<Batch> batches, KeyGroups groups, TaskResources resources) {
        this.spec = spec;
        this.filter = filter;
        this.batches = batches;
        this.groups = groups;
        this.resources = resources;
        left = groups.members().left();
        right = groups.members().right();
        first = spec.band().bounds().get(0);
        inversion = first.lesser() == RIGHT ? -1 : 0;
    }

    /** Returns the position of each left row's partner, or {@link #NONE}. They are found at the first call. */
    int[] byLeftRow() {
        if (partners == null) {
            partners = new int[batches.left().rows()];
            Arrays.fill(partners, NONE);
            search();
        }
        return partners;
    }

    /** Lists the pairs of one key. */
    RowPairs pairs(int group) {
        int[] all = byLeftRow();
        int[] rows = Arrays.stream(left.positions(), left.starts()[group], left.starts()[group + 1])
                .filter(row -> all[row] != NONE)
                .toArray();
        int[] ofRows = Arrays.stream(rows).map(row -> all[row]).toArray();
        return new RowPairs(batches.left(), rows, batches.right(), ofRows, rows.length);
    }

    private void search() {
        // By left row: the index of its next candidate among the right positions, and where its key's end.
        int[] next = new int[partners.length];
        int[] end = new int[partners.length];
        start(next, end);
        int[] searching = Arrays.copyOf(left.positions(), left.starts()[groups.count()]);
        int[] rows = new int[Math.min(spec.tuning().batchRows(), searching.length)];
        int[] candidates = new int[rows.length];
        for (int count = searching.length; count > 0; ) {
            for (int from = 0; from < count; from += rows.length) {
                int listed = 0;
                for (int i = from; i < Math.min(count, from + rows.length); i++) {
                    int row = searching[i];
                    int index = withinSecondBound(row, next[row], end[row]);
                    if (index < end[row]) {
                        rows[listed] = row;
                        candidates[listed++] = right.positions()[index++];
                    }
                    next[row] = index;
                }
                acceptPassing(new RowPairs(batches.left(), rows, batches.right(), candidates, listed));
            }
            count = keepUnfinished(searching, count, next, end);
        }
    }

    /** Sorts each key's right rows, and finds each left row's first candidate among them. */
    private void start(int[] next, int[] end) {
        GroupSorter sorter = new GroupSorter(right, first.values(RIGHT, batches.right()), inversion);
        long[] values = first.values(LEFT, batches.left());
        for (int group = 0; group < groups.count(); group++) {
            long[] sorted = sorter.sort(group);
            int start = right.starts()[group];
            int rows = right.rows(group);
            sortTies(sorted, start, rows);
            for (int i = left.starts()[group]; i < left.starts()[group + 1]; i++) {
                int row = left.positions()[i];
                long value = values[row] ^ inversion;
                next[row] = start
                        + (first.strict()
                                ? SortedLongs.atMost(sorted, rows, value)
                                : SortedLongs.below(sorted, rows, value));
                end[row] = start + rows;
            }
        }
    }

    private void sortTies(long[] sorted, int start, int rows) {
        for (int from = 0, to = 1; to <= rows; to++) {
            if (to == rows || sorted[to] != sorted[from]) {
                if (to - from > 1) {
                    int[] tied = Arrays.stream(right.positions(), start + from, start + to)
                            .boxed()
                            .sorted((a, b) -> spec.band().ties().compare(batches.right(), a, batches.right(), b))
                            .mapToInt(row -> row)
                            .toArray();
                    System.arraycopy(tied, 0, right.positions(), start + from, tied.length);
                }
                from = to;
            }
        }
    }

    /**
     * Returns the first index from this one whose row passes the second bound, if there is such a bound; or at least
     * the end.
     */
    private int withinSecondBound(int row, int from, int end) {
        if (spec.band().bounds().size() == 1) {
            return from;
        }
        Band.Bound second = spec.band().bounds().get(1);
        long[] values = second.values(RIGHT, batches.right());
        long value = second.values(LEFT, batches.left())[row];
        int index = from;
        while (index < end && !second.holds(LEFT, value, values[right.positions()[index]])) {
            index++;
            if (index < end && index % MaxTree.LEAF_VALUES == 0) {
                if (secondValues == null) {
                    secondValues =
                            new MaxTree(right.starts()[groups.count()], i -> values[right.positions()[i]] ^ ~inversion);
                }
                // This cannot overflow: no row would have failed against the least long.
                index = secondValues.nextLeafAbove(index, (value ^ ~inversion) - (second.strict() ? 0 : 1));
            }
        }
        return index;
    }

    private void acceptPassing(RowPairs candidates) {
        resources.stopIfKilled();
        int passed = spec.filtered() && candidates.count() > 0 ? filter.retain(candidates) : candidates.count();
        for (int i = 0; i < passed; i++) {
            partners[candidates.leftRows()[i]] = candidates.rightRows()[i];
        }
    }

    /** Moves the rows that have candidates left and no partner to the front, and returns their number. */
    private int keepUnfinished(int[] rows, int count, int[] next, int[] end) {
        int kept = 0;
        for (int i = 0; i < count && spec.filtered(); i++) {
            if (partners[rows[i]] == NONE && next[rows[i]] < end[rows[i]]) {
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }
}
