package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.spark.rows.RowBatcher;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The kept rows whose late columns have not been read yet. They are those of one batch, or of many consecutive batches if
 * few rows are kept. In that case it copies them, since each batch overwrites the one before.
 */
final class Selection {
    /** It goes on to further batches if the first one keeps at most one row in this many, or a single row. */
    private static final int MIN_SPARSENESS = 16;

    /** Keeps the positions within an int. */
    private static final int MAX_EARLIER_ROWS = 1 << 30;

    private final int batchRows;
    private final int[] inBatch;
    private final int[] inAll;
    private final int[] inCopy;
    private final Gatherer gatherer = new Gatherer();
    private BatchBuilder copy;
    private Batch batch;
    private int count;
    private boolean isCopied;

    /** The position in {@link #inAll} of the latest batch's first row. */
    private int batchStart;

    Selection(int batchRows) {
        this.batchRows = batchRows;
        inBatch = new int[batchRows];
        inAll = new int[2 * batchRows];
        inCopy = IntStream.range(0, inAll.length).toArray();
    }

    void clear() {
        count = 0;
        batchStart = 0;
        isCopied = false;
    }

    /** @param selector fills the start of an array with the batch's kept rows, and returns their number */
    void add(Batch next, ToIntFunction<int[]> selector) {
        batch = next;
        int kept = selector.applyAsInt(inBatch);
        count += kept;
        if (isCopied) {
            copyLatest(kept);
        }
    }

    /** Returns whether another batch is to be added. If so, the latest one is no longer needed. */
    boolean prepareForMore() {
        if (isCopied ? isFull() : count == 0 || count > Math.max(1, batch.rows() / MIN_SPARSENESS)) {
            return false;
        }
        if (!isCopied) {
            copy = copy == null ? new BatchBuilder(batch.columnTypes(), 0) : copy;
            copy.clear();
            copyLatest(count);
            isCopied = true;
        }
        batchStart += batch.rows();
        return true;
    }

    int count() {
        return count;
    }

    /** The rows' positions, counted from the latest batch's first row. Those of earlier batches are negative. */
    int[] positions() {
        for (int i = 0; batchStart > 0 && i < count; i++) {
            inAll[i] -= batchStart;
        }
        batchStart = 0;
        return isCopied ? inAll : inBatch;
    }

    /** Returns the kept rows {@code [from, to)}, as a batch that is valid until the next call. */
    Batch rows(int from, int to) {
        if (isCopied) {
            return gatherer.gather(copy.build(), inCopy, from, to);
        }
        return to - from == batch.rows() ? batch : gatherer.gather(batch, inBatch, from, to);
    }

    private boolean isFull() {
        return count > Math.max(1, batchRows / 2)
                || copy.sizeBytes() > RowBatcher.MAX_BATCH_BYTES / MIN_SPARSENESS
                || batchStart > MAX_EARLIER_ROWS;
    }

    private void copyLatest(int kept) {
        copy.gather(batch, inBatch, 0, kept);
        for (int i = 0; i < kept; i++) {
            inAll[count - kept + i] = batchStart + inBatch[i];
        }
    }
}
