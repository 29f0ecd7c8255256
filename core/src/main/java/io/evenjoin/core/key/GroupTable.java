package io.evenjoin.core.key;

/**
 * An open-addressing hash table that gives each distinct hash a group id, in order of arrival. A cell is one word, the
 * hash's upper half above the id plus one, so a look-up touches one cache line.
 */
final class GroupTable {
    static final int NO_ROW = -1;

    private static final long UPPER_HALF = 0xFFFFFFFF00000000L;

    private final long[] cells;
    private final int[] firstRows;
    private int groups;

    GroupTable(int rows) {
        cells = new long[Integer.highestOneBit(rows + 1) * 4];
        firstRows = new int[rows + 1];
    }

    int groups() {
        return groups;
    }

    /** Returns each row's group, making new ones as needed. */
    int[] insert(long[] hashes, int rows) {
        int[] result = new int[rows];
        for (int row = 0; row < rows; row++) {
            int cell = cellOf(hashes[row]);
            if (cells[cell] == 0) {
                firstRows[groups++] = row;
                cells[cell] = (hashes[row] & UPPER_HALF) | groups;
            }
            result[row] = (int) cells[cell] - 1;
        }
        firstRows[groups] = NO_ROW;
        return result;
    }

    /** Begins a group that has no cell, since {@link Collisions} finds it. */
    int newGroup(int firstRow) {
        firstRows[groups++] = firstRow;
        firstRows[groups] = NO_ROW;
        return groups - 1;
    }

    /** Begins a group for a key that is known to be new. Returns false if another key has its cell. */
    boolean insertNew(long hash, int row) {
        newGroup(row);
        int cell = cellOf(hash);
        if (cells[cell] != 0) {
            return false;
        }
        cells[cell] = (hash & UPPER_HALF) | groups;
        return true;
    }

    /** Returns each row's group, or {@link #groups} if it has none. */
    int[] find(long[] hashes, int rows) {
        int[] result = new int[rows];
        for (int row = 0; row < rows; row++) {
            int number = (int) cells[cellOf(hashes[row])];
            result[row] = number == 0 ? groups : number - 1;
        }
        return result;
    }

    /** Returns each group's first row, in whichever call to {@link #insert} that was. */
    int[] firstRows() {
        return firstRows;
    }

    /** Returns the first row of each of these groups, or {@link #NO_ROW}. */
    int[] firstRowOfEach(int[] ofRows) {
        int[] result = new int[ofRows.length];
        for (int row = 0; row < ofRows.length; row++) {
            result[row] = firstRows[ofRows[row]];
        }
        return result;
    }

    private int cellOf(long hash) {
        int mask = cells.length - 1;
        int cell = (int) hash & mask;
        while (cells[cell] != 0 && ((cells[cell] ^ hash) & UPPER_HALF) != 0) {
            cell = (cell + 1) & mask;
        }
        return cell;
    }
}
