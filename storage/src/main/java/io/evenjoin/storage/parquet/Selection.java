package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.result.RowPairs;

/** The rows of a batch at {@code positions[from .. to)}. */
record Selection(Batch batch, int[] positions, int from, int to) {
    int rows() {
        return to - from;
    }

    Selection first(int rows) {
        return new Selection(batch, positions, from, from + Math.min(rows, rows()));
    }

    Selection after(int rows) {
        return new Selection(batch, positions, from + rows, to);
    }

    boolean isAllPadding() {
        for (int i = from; i < to; i++) {
            if (positions[i] != RowPairs.PADDING) {
                return false;
            }
        }
        return true;
    }

    /**
     * The bytes of these rows in a column. Padding counts as the empty range at row 0, which needs no branch: a
     * misprediction would keep the cache misses from overlapping.
     */
    long bytesIn(BytesColumn column) {
        int[] offsets = column.offsets();
        long bytes = 0;
        for (int i = from; i < to; i++) {
            int position = positions[i];
            bytes += (long) offsets[position + 1] - offsets[position & ~(position >> 31)];
        }
        return bytes;
    }
}
