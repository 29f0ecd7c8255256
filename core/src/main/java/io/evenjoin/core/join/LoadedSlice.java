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

    boolean isMatched(int position) {
        return matched.get(firstRow + position);
    }
}
