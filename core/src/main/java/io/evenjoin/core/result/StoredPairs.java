package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Result rows of which one side is still in its files. Each of those rows occurs at most once, beside one partner or
 * beside padding. So a writer can take the side's column chunks as they are, or without the absent rows, and write the
 * partners in the same order. Only a sink whose {@link CopyPolicy} has asked for this gets it.
 *
 * @param present the stored rows that occur
 * @param partnerOf for each of those, an id among the {@code partners}, or {@link RowPairs#PADDING}. It is negative for the others.
 */
public record StoredPairs(
        Side side,
        StoredRows stored,
        BitSet present,
        PartnerRows partners,
        int[] partnerOf,
        double bytes,
        Borrowed borrowed)
        implements OutputBatch {
    /**
     * Columns that count as the other side's, but have the values of stored ones.
     *
     * @param columns for each, the stored column
     * @param addition adds them to pairs that have been listed
     */
    public record Borrowed(Map<Integer, Integer> columns, UnaryOperator<RowPairs> addition) {
        static final Borrowed NONE = new Borrowed(Map.of(), UnaryOperator.identity());
    }

    public StoredPairs(
            Side side, StoredRows stored, BitSet present, PartnerRows partners, int[] partnerOf, double bytes) {
        this(side, stored, present, partners, partnerOf, bytes, Borrowed.NONE);
    }

    /** Returns rows that are all beside padding. */
    public static StoredPairs padded(JoinSpec spec, Side side, StoredRows stored, BitSet present, double bytes) {
        Batch noRows = Batch.ofNulls(spec.columnTypes().on(side.other()), 0);
        int[] partnerOf = new int[Math.toIntExact(stored.rows())];
        Arrays.fill(partnerOf, RowPairs.PADDING);
        PartnerRows none = new PartnerRows(
                (ids, from, to) -> noRows, id -> 0, spec.tuning().batchRows(), 0);
        return new StoredPairs(side, stored, present, none, partnerOf, bytes);
    }

    /** Whether a task has room for the notes on so many rows. */
    public static boolean fit(long rows, Tuning tuning) {
        return rows * Integer.BYTES <= Math.min(Integer.MAX_VALUE, tuning.taskMemoryBytes() / 8);
    }

    /** The memory of those notes. */
    public static long memoryBytes(long rows) {
        return (Integer.BYTES + 1) * rows;
    }

    public StoredPairs with(StoredRows sameRows) {
        return new StoredPairs(side, sameRows, present, partners, partnerOf, bytes, borrowed);
    }

    public StoredPairs with(Borrowed others) {
        return new StoredPairs(side, stored, present, partners, partnerOf, bytes, others);
    }

    /** Returns the same pairs with the rows numbered as in their files, where those that a filter has removed are absent. */
    public StoredPairs inFiles() {
        BitSet passing = stored.passing();
        if (passing == null) {
            return this;
        }
        int[] spread = new int[Math.toIntExact(stored.files().rows())];
        Arrays.fill(spread, RowPairs.PADDING);
        for (int row = passing.nextSetBit(0), next = 0; row >= 0; row = passing.nextSetBit(row + 1)) {
            spread[row] = partnerOf[next++];
        }
        StoredRows all = new StoredRows(stored.files(), stored.places(), stored.reader());
        return new StoredPairs(side, all, stored.inFiles(present), partners, spread, bytes, borrowed);
    }

    /** Whether none of the rows {@code [from, to)} has a partner. */
    public boolean arePadded(int from, int to) {
        int signs = -1;
        for (int row = from; row < to; row++) {
            signs &= partnerOf[row];
        }
        return signs < 0;
    }

    /** Decodes some of the rows after all, and lists their pairs. */
    public void expand(BitSet rows, Consumer<? super RowPairs> lists) {
        if (rows.isEmpty()) {
            return;
        }
        int[] positions = {};
        int[] ids = {};
        int next = 0;
        long missing = rows.cardinality();
        for (Iterator<Batch> batches = stored.read(rows); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (ids.length < batch.rows()) {
                ids = new int[2 * batch.rows()];
                positions = IntStream.range(0, ids.length).toArray();
            }
            for (int position = 0; position < batch.rows(); position++) {
                next = rows.nextSetBit(next);
                ids[position] = partnerOf[next++];
            }
            partners.pair(
                    side,
                    batch,
                    positions,
                    ids,
                    0,
                    batch.rows(),
                    pairs -> lists.accept(borrowed.addition().apply(pairs)));
            missing -= batch.rows();
        }
        CountCheck.require(missing, "rows were not read again");
    }

    @Override
    public long rows() {
        return present.cardinality();
    }

    @Override
    public Batch batch(Side any) {
        throw new UnsupportedOperationException("Stored pairs are in no single batch");
    }

    @Override
    public OutputBatch withBatch(Side any, Batch batch) {
        throw new UnsupportedOperationException("Stored pairs are in no single batch");
    }
}
