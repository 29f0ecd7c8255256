package io.evenjoin.core.join;

import io.evenjoin.core.batch.SortedLongs;
import io.evenjoin.core.key.KeyGroups.Members;
import java.util.Arrays;

/**
 * Sorts the positions of one key's rows by their values in a band, in place. Rows with equal values keep their order.
 */
final class GroupSorter {
    private static final int MAX_INSERTED_ROWS = 16;

    private final Members members;
    private final long[] values;
    private final long inversion;
    private long[] sorted = new long[MAX_INSERTED_ROWS];

    /** @param inversion -1 to invert every value, which reverses the order, and otherwise 0 */
    GroupSorter(Members members, long[] values, long inversion) {
        this.members = members;
        this.values = values;
        this.inversion = inversion;
    }

    /**
     * Returns an array that starts with the group's values, ascending after their inversion. It is valid until the next
     * call.
     */
    long[] sort(int group) {
        if (members.rows(group) <= MAX_INSERTED_ROWS) {
            sortByInsertion(members.positions(), members.starts()[group], members.rows(group));
        } else {
            sortByLookup(members.positions(), members.starts()[group], members.rows(group));
        }
        return sorted;
    }

    private void sortByInsertion(int[] positions, int start, int rows) {
        for (int i = 0; i < rows; i++) {
            int row = positions[start + i];
            long value = values[row] ^ inversion;
            int at = i;
            for (; at > 0 && sorted[at - 1] > value; at--) {
                sorted[at] = sorted[at - 1];
                positions[start + at] = positions[start + at - 1];
            }
            sorted[at] = value;
            positions[start + at] = row;
        }
    }

    /** Sorts the values, which is fast for plain longs, and then looks up each row's index among them. */
    private void sortByLookup(int[] positions, int start, int rows) {
        int[] unsorted = Arrays.copyOfRange(positions, start, start + rows);
        if (sorted.length < rows) {
            sorted = new long[rows];
        }
        for (int i = 0; i < rows; i++) {
            sorted[i] = values[unsorted[i]] ^ inversion;
        }
        Arrays.sort(sorted, 0, rows);
        int[] ties = new int[rows];
        for (int row : unsorted) {
            int index = SortedLongs.below(sorted, rows, values[row] ^ inversion);
            positions[start + index + ties[index]++] = row;
        }
    }
}
