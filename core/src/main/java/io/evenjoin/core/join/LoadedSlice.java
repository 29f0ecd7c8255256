package io.evenjoin.core.join;

import io.evenjoin.core.batch.Batch;
import java.util.BitSet;

/**
 * A slice of a {@link SpillableBuffer} that is loaded into memory.
 *
 * @param matched the whole buffer's matched rows, among which this batch starts at {@code firstRow}
 */
record LoadedSlice(Batch batch, BitSet matched, int firstRow) {
    void mark(int[] positions, int from, int to) {
        for (int i = from; i < to; i++) {
            if (i == from || positions[i] != positions[i - 1]) {
                matched.set(firstRow + positions[i]);
            }
        }
    }

    /** Marks many rows, which is quicker in words than in the set. */
    void markMany(int[] positions, int count) {
        long[] words = new long[(firstRow + batch.rows()) / Long.SIZE + 1];
        for (int i = 0, first = firstRow; i < count; i++) {
            int row = first + positions[i];
            words[row >>> 6] |= 1L << row;
        }
        matched.or(BitSet.valueOf(words));
    }

    boolean isMatched(int position) {
        return matched.get(firstRow + position);
    }
}
