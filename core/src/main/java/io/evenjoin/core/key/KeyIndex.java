package io.evenjoin.core.key;

import java.io.Serializable;

/**
 * A hash set that finds a key among a few chosen ones by its routing hash. It is kept sparse, because nearly every
 * look-up misses.
 */
public final class KeyIndex implements Serializable {
    public static final int ABSENT = -1;

    private static final long serialVersionUID = 1;
    private static final int CELLS_PER_KEY = 16;

    private final long[] hashes;
    /** One more than a key's index, or zero where there is none. */
    private final int[] cells;

    public KeyIndex(long[] hashes) {
        this.hashes = hashes.clone();
        cells = new int[Integer.highestOneBit(Math.max(1, hashes.length)) * CELLS_PER_KEY];
        for (int index = 0; index < hashes.length; index++) {
            cells[cellOf(hashes[index])] = index + 1;
        }
    }

    /** Returns the index of this hash among those given, or {@link #ABSENT}. */
    public int indexOf(long hash) {
        return cells[cellOf(hash)] - 1;
    }

    /**
     * Lists the positions of those of {@code others[0 .. count)} that may be in the set, and returns their number. It
     * has no branch to mispredict.
     */
    public int listCandidates(long[] others, int count, int[] positions) {
        int[] table = cells;
        int listed = 0;
        for (int i = 0; i < count; i++) {
            positions[listed] = i;
            listed += -table[(int) others[i] & (table.length - 1)] >>> (Integer.SIZE - 1);
        }
        return listed;
    }

    private int cellOf(long hash) {
        int mask = cells.length - 1;
        int cell = (int) hash & mask;
        while (cells[cell] != 0 && hashes[cells[cell] - 1] != hash) {
            cell = (cell + 1) & mask;
        }
        return cell;
    }
}
