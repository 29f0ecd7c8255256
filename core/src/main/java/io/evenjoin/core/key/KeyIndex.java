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

    private int cellOf(long hash) {
        int mask = cells.length - 1;
        int cell = (int) hash & mask;
        while (cells[cell] != 0 && hashes[cells[cell] - 1] != hash) {
            cell = (cell + 1) & mask;
        }
        return cell;
    }
}
