package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.error.CountCheck;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Result rows of which one side is still in its files. Each of those rows occurs at most once, beside one partner or
 * beside padding. So a writer can copy the side's column chunks as they are, and write the partners in the same order.
 * Only a sink whose {@link CopyPolicy} has asked for this gets it.
 *
 * @param present the stored rows that occur
 * @param partnerOf for each of those, an id among the {@code partners}, or {@link RowPairs#PADDING}
 */
public record StoredPairs(
        Side side, StoredRows stored, BitSet present, PartnerRows partners, int[] partnerOf, double bytes)
        implements OutputBatch {

    public StoredPairs with(StoredRows sameRows) {
        return new StoredPairs(side, sameRows, present, partners, partnerOf, bytes);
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
            partners.pair(side, batch, positions, ids, 0, batch.rows(), lists);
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
