package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.result.Pairs;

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
            if (positions[i] != Pairs.PADDING) {
                return false;
            }
        }
        return true;
    }

    long bytesIn(BytesColumn column) {
        long bytes = 0;
        for (int i = from; i < to; i++) {
            bytes += positions[i] == Pairs.PADDING ? 0 : column.length(positions[i]);
        }
        return bytes;
    }
}
