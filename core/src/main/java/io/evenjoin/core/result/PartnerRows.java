package io.evenjoin.core.result;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.DistinctRows;
import io.evenjoin.core.batch.Side;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Turns partners that were noted as ids into batches of bounded size, when their time comes. For use in one task. */
public final class PartnerRows {
    @FunctionalInterface
    public interface Source {
        /** Returns the rows with the ids at {@code ids[from .. to)}, as a batch that is valid until the next call. */
        Batch gather(int[] ids, int from, int to);

        /** Returns a source whose batches may lack all but these columns. */
        default Source only(List<Integer> columns) {
            return this;
        }
    }

    private final Source source;
    private final IntUnaryOperator rowBytes;
    private final long batchBytes;
    private final DistinctRows distinct = new DistinctRows();
    private final int[] positions;
    private final int[] someRows;
    private final int[] somePartners;
    private Batch batch;

    public PartnerRows(Source source, IntUnaryOperator rowBytes, int batchRows, long batchBytes) {
        this.source = source;
        this.rowBytes = rowBytes;
        this.batchBytes = batchBytes;
        positions = new int[batchRows];
        someRows = new int[batchRows];
        somePartners = new int[batchRows];
    }

    /** Returns the same partners in batches that may lack all but these columns. */
    public PartnerRows only(List<Integer> columns) {
        return new PartnerRows(source.only(columns), rowBytes, positions.length, batchBytes);
    }

    /**
     * Gathers the partners of the first of {@code ids[from .. to)}, and returns how many of those it has taken. That is at
     * least one. An id may be {@link RowPairs#PADDING}.
     */
    public int gather(int[] ids, int from, int to, long maxBytes) {
        int most = Math.min(to - from, positions.length);
        int matched = listMatched(ids, from, most);
        int fitting = countFitting(distinct.find(somePartners, 0, matched), Math.min(batchBytes, maxBytes));
        batch = source.gather(distinct.rows(), 0, fitting);
        return place(most, matched, fitting);
    }

    /** Only padding is negative, and a branch on it could not be predicted. */
    private int listMatched(int[] ids, int from, int count) {
        int matched = 0;
        for (int i = 0; i < count; i++) {
            int id = ids[from + i];
            someRows[matched] = i;
            somePartners[matched] = id;
            matched += ~id >>> (Integer.SIZE - 1);
        }
        return matched;
    }

    private int countFitting(int found, long maxBytes) {
        int fitting = 0;
        for (long room = maxBytes; fitting < found && room >= 0; fitting++) {
            room -= rowBytes.applyAsInt(distinct.rows()[fitting]);
        }
        return fitting;
    }

    /** Sets the positions up to the first whose partner did not fit, and returns their number. */
    private int place(int most, int matched, int fitting) {
        Arrays.fill(positions, 0, most, RowPairs.PADDING);
        int[] order = distinct.order();
        for (int i = 0; i < matched; i++) {
            if (order[i] >= fitting) {
                return someRows[i];
            }
            positions[someRows[i]] = order[i];
        }
        return most;
    }

    /** The partners that were gathered last. A partner of several rows is nearly always in it only once. */
    public Batch batch() {
        return batch;
    }

    /** For each id that was taken, its position in the {@link #batch}, or {@link RowPairs#PADDING}. */
    public int[] positions() {
        return positions;
    }

    /** Lists the pairs of the rows at {@code rows[from .. to)} of a side's batch with {@code ids[from .. to)}. */
    public void pair(Side side, Batch own, int[] rows, int[] ids, int from, int to, Consumer<? super RowPairs> lists) {
        for (int first = from, taken; first < to; first += taken) {
            taken = gather(ids, first, to, batchBytes);
            for (boolean padded : new boolean[] {false, true}) {
                int count = 0;
                for (int i = 0; i < taken; i++) {
                    someRows[count] = rows[first + i];
                    somePartners[count] = positions[i];
                    count += (positions[i] == RowPairs.PADDING) == padded ? 1 : 0;
                }
                if (count > 0) {
                    lists.accept(RowPairs.of(side, own, someRows, batch, somePartners, count));
                }
            }
        }
    }
}
