package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.PartnerRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collects pairs of stored rows as numbers, and emits many at a time, for which it decodes only those rows. Even one row
 * costs each column a whole page, so it keeps the values that the join has decoded, while they are few.
 */
final class FurtherPairs {
    private final Side side;
    private final StoredRows stored;
    private final PartnerRows partners;
    private final int maxPairs;
    private final Consumer<OutputBatch> output;
    private final BitSet allRows = new BitSet();
    private final List<Integer> tested;
    private final Gatherer gatherer = new Gatherer();

    /** The tested columns of each row that is still to be emitted. Null if they have become too large. */
    private BatchBuilder testedValues;

    private int[] rows = {};
    private int[] ids = {};
    private int count;
    private int rowCount;
    private int lastRow = -1;
    private boolean hasEmitted;

    FurtherPairs(
            Side side,
            StoredRows stored,
            List<Integer> tested,
            PartnerRows partners,
            int maxPairs,
            Consumer<OutputBatch> output) {
        this.side = side;
        this.stored = stored;
        this.tested = tested;
        this.partners = partners;
        this.maxPairs = maxPairs;
        this.output = output;
    }

    /** Two numbers for each pair, and one byte of tested values with room to grow. */
    static long memoryBytes(int maxPairs) {
        return 2L * (Integer.BYTES + 1) * maxPairs;
    }

    /**
     * The rows must come in ascending order.
     *
     * @param batch has the row's tested columns at {@code positions[index]}
     */
    void add(int row, int id, Batch batch, int[] positions, int index) {
        if (row < lastRow) {
            throw new IllegalArgumentException("Row " + row + " came after row " + lastRow);
        }
        if (count == maxPairs) {
            emit();
        } else if (count == rows.length) {
            rows = Arrays.copyOf(rows, Math.min(maxPairs, 2 * count + 64));
            ids = Arrays.copyOf(ids, rows.length);
        }
        if (count == 0) {
            testedValues = new BatchBuilder(batch.columnTypes(), 0);
        }
        if (testedValues != null && (count == 0 || row > lastRow)) {
            testedValues.gather(batch, positions, index, index + 1);
            testedValues = testedValues.sizeBytes() <= maxPairs ? testedValues : null;
        }
        if (row > lastRow) {
            allRows.set(row);
            rowCount++;
            lastRow = row;
        }
        rows[count] = row;
        ids[count++] = id;
    }

    /**
     * Adds each row's first pair before its others, if all are still here and there is room.
     *
     * @param firstPartner is called once for each row that it takes
     */
    void takeFirstPairs(IntUnaryOperator firstPartner) {
        if (hasEmitted || count + rowCount > maxPairs) {
            return;
        }
        rows = Arrays.copyOf(rows, count + rowCount);
        ids = Arrays.copyOf(ids, rows.length);
        for (int from = count - 1, to = rows.length - 1; from >= 0; from--) {
            int row = rows[from];
            rows[to] = row;
            ids[to--] = ids[from];
            if (from == 0 || rows[from - 1] != row) {
                rows[to] = row;
                ids[to--] = firstPartner.applyAsInt(row);
            }
        }
        count = rows.length;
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
        for (Iterator<Batch> batches = read(wanted); batches.hasNext(); ) {
            Batch batch = batches.next();
            int from = done;
            done = replaceByPositions(from, batch.rows());
            partners.pair(side, batch, rows, ids, from, done, output);
        }
        CountCheck.require(count - done, "pairs' rows were not read again");
        count = 0;
    }

    private Iterator<Batch> read(BitSet wanted) {
        if (testedValues == null) {
            return stored.read(wanted);
        }
        List<Integer> others = IntStream.range(0, stored.places().size())
                .boxed()
                .filter(column -> !tested.contains(column))
                .toList();
        List<Integer> places = Stream.concat(others.stream(), tested.stream()).toList();
        Iterator<Batch> ofOthers = stored.read(others, wanted);
        Batch known = testedValues.build();
        int[] inOrder = IntStream.range(0, wanted.cardinality()).toArray();
        return new Iterator<>() {
            private int done;

            @Override
            public boolean hasNext() {
                return ofOthers.hasNext();
            }

            @Override
            public Batch next() {
                Batch batch = ofOthers.next();
                int from = done;
                done += batch.rows();
                return batch.plus(gatherer.gather(known, inOrder, from, done).columns())
                        .placedAt(places);
            }
        };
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
