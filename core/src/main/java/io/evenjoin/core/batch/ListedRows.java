package io.evenjoin.core.batch;

import java.util.BitSet;
import java.util.List;

/** Keeps rows by their numbers, and so needs no column. */
public final class ListedRows implements RowSelector {
    private final BitSet wanted;
    private int nextWanted;
    private int nextRow;

    public ListedRows(BitSet wanted) {
        this.wanted = wanted;
        nextWanted = wanted.nextSetBit(0);
    }

    @Override
    public List<Integer> leadColumns() {
        return List.of();
    }

    @Override
    public int select(Batch lead, int[] kept) {
        int count = 0;
        for (; nextWanted >= 0 && nextWanted - nextRow < lead.rows(); nextWanted = wanted.nextSetBit(nextWanted + 1)) {
            kept[count++] = nextWanted - nextRow;
        }
        nextRow += lead.rows();
        return count;
    }
}
