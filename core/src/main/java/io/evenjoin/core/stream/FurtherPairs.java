package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.PartnerRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.Consumer;

/** Collects pairs of stored rows as numbers, and emits many at a time, for which it decodes only those rows. */
final class FurtherPairs {
    private final Side side;
    private final StoredRows stored;
    private final PartnerRows partners;
    private final int maxPairs;
    private final Consumer<OutputBatch> output;
    private final BitSet allRows = new BitSet();
    private int[] rows = {};
    private int[] ids = {};
    private int count;
    private int rowCount;
    private int lastRow = -1;
    private boolean hasEmitted;

    FurtherPairs(Side side, StoredRows stored, PartnerRows partners, int maxPairs, Consumer<OutputBatch> output) {
        this.side = side;
        this.stored = stored;
        this.partners = partners;
        this.maxPairs = maxPairs;
        this.output = output;
    }

    /** The rows must come in ascending order. */
    void add(int row, int id) {
        if (row < lastRow) {
            throw new IllegalArgumentException("Row " + row + " came after row " + lastRow);
        }
        if (count == maxPairs) {
            emit();
        } else if (count == rows.length) {
            rows = Arrays.copyOf(rows, Math.min(maxPairs, 2 * count + 64));
            ids = Arrays.copyOf(ids, rows.length);
        }
        if (row > lastRow) {
            allRows.set(row);
            rowCount++;
            lastRow = row;
        }
        rows[count] = row;
        ids[count++] = id;
    }

    int rowCount() {
        return rowCount;
    }

    boolean hasEmitted() {
        return hasEmitted;
    }

    void emit() {
        if (count == 0) {
            return;
        }
        hasEmitted = true;
        BitSet wanted = (BitSet) allRows.clone();
        wanted.clear(0, rows[0]);
        int done = 0;
        for (Iterator<Batch> batches = stored.read(wanted); batches.hasNext(); ) {
            Batch batch = batches.next();
            int from = done;
            done = replaceByPositions(from, batch.rows());
            partners.pair(side, batch, rows, ids, from, done, output);
        }
        CountCheck.require(count - done, "pairs' rows were not read again");
        count = 0;
    }

    /** Gives the pairs of the next rows their positions in the batch that has just those, and returns where they end. */
    private int replaceByPositions(int from, int batchRows) {
        int next = from;
        for (int position = 0; position < batchRows; position++) {
            for (int row = rows[next]; next < count && rows[next] == row; next++) {
                rows[next] = position;
            }
        }
        return next;
    }
}
