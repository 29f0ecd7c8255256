package io.evenjoin.core.batch;

/**
 * Finds the distinct rows of one side of some pairs. A row's repeats are close together, so a small table without
 * collision handling finds nearly all; one that it misses counts as another row.
 *
 * <pre>
 *   listed   7 7 3 9 3 9     -->     rows    7 3 9
 *                                    order   0 0 1 2 1 2
 * </pre>
 */
public final class DistinctRows {
    private static final int SLOTS = 8192;

    /** By the low bits of a row, an index into {@code rows}. It may be stale, so it is checked. */
    private final char[] latest = new char[SLOTS];

    private int[] rows = {};
    private int[] order = {};

    /** Returns how many distinct rows {@code listed[from .. to)} has. */
    public int find(int[] listed, int from, int to) {
        if (rows.length < to - from) {
            rows = new int[Math.max(to - from, rows.length + rows.length / 2)];
            order = new int[rows.length];
        }
        char[] table = latest;
        int[] indexes = order;
        int[] found = rows;
        int count = 0;
        for (int i = from; i < to; i++) {
            int row = listed[i];
            int index = table[row & (SLOTS - 1)];
            if (index >= count || found[index] != row) {
                index = count++;
                table[row & (SLOTS - 1)] = (char) index;
                found[index] = row;
            }
            indexes[i - from] = index;
        }
        return count;
    }

    public int[] rows() {
        return rows;
    }

    /** For each listed row, its index in {@link #rows}. */
    public int[] order() {
        return order;
    }
}
