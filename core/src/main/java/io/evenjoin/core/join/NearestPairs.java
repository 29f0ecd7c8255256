package io.evenjoin.core.join;

import static io.evenjoin.core.join.NearestPartners.NONE;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.MatchedRows.LoadedSlice;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The pairs of one left slice in an as-of join. Nearly always the right side is one slice. If it is several, each
 * offers its {@link NearestPartners}, and no pair is emitted until all have.
 *
 * <pre>
 *   left row          a   b   c
 *   right slice 0     4   -   6        the times of the partners that each slice offers
 *   right slice 1     5   2   6        c is tied, so slice 0 is loaded again to compare the two rows
 *   winning slice     1   1   0 or 1
 * </pre>
 */
final class NearestPairs {
    private final JoinSpec spec;
    private final LoadedSlice left;
    private final IntFunction<Batch> rightSlices;
    private final Band.Bound first;
    // By left row: its nearest partner so far.
    private final int[] slices;
    private final int[] partners;
    private final long[] values;
    private int offers;

    /** @param rightSlices loads a right slice by its number */
    NearestPairs(JoinSpec spec, LoadedSlice left, IntFunction<Batch> rightSlices) {
        this.spec = spec;
        this.left = left;
        this.rightSlices = rightSlices;
        first = spec.band().bounds().get(0);
        slices = new int[left.batch().rows()];
        partners = new int[slices.length];
        values = new long[slices.length];
        Arrays.fill(slices, NONE);
    }

    /** Takes those partners from the next right slice that are nearer than any before. */
    void offer(int[] offered) {
        int slice = offers++;
        Batch batch = rightSlices.apply(slice);
        long[] offeredValues = first.values(Side.RIGHT, batch);
        BitSet tied = new BitSet();
        for (int row = 0; row < slices.length; row++) {
            if (offered[row] != NONE) {
                long value = offeredValues[offered[row]];
                if (slices[row] != NONE && value == values[row]) {
                    tied.set(row);
                } else if (slices[row] == NONE || first.holds(Side.RIGHT, values[row], value)) {
                    slices[row] = slice;
                    partners[row] = offered[row];
                    values[row] = value;
                }
            }
        }
        for (int earlier : tied.stream().map(row -> slices[row]).distinct().toArray()) {
            Batch rivals = rightSlices.apply(earlier);
            tied.stream()
                    .filter(row -> slices[row] == earlier
                            && spec.band().ties().compare(batch, offered[row], rivals, partners[row]) < 0)
                    .forEach(row -> {
                        slices[row] = slice;
                        partners[row] = offered[row];
                    });
        }
    }

    boolean hasPartnerNearerThan(int row, long value) {
        return slices[row] != NONE && (first.lesser() == Side.RIGHT ? values[row] > value : values[row] < value);
    }

    /** Forgets a left row's partner. */
    void drop(int row) {
        slices[row] = NONE;
    }

    /** Returns how many left rows have a partner. */
    int count() {
        int count = 0;
        for (int slice : slices) {
            count += slice == NONE ? 0 : 1;
        }
        return count;
    }

    /** Marks the partners among all the right rows, in which each slice starts at its {@code firstRows}. */
    void markPartners(BitSet rightRows, int[] firstRows) {
        for (int row = 0; row < slices.length; row++) {
            if (slices[row] != NONE) {
                rightRows.set(firstRows[slices[row]] + partners[row]);
            }
        }
    }

    /**
     * Emits the pairs, and marks their left rows as matched.
     *
     * @param order all the left positions, key by key, in which order they compress best
     */
    OutputBatches pairs(int[] order) {
        return OutputBatches.ofEach(IntStream.range(0, offers).boxed().toList(), slice -> pairs(slice, order));
    }

    private OutputBatches pairs(int slice, int[] order) {
        int[] leftRows = new int[Math.min(spec.tuning().batchRows(), slices.length)];
        int[] rightRows = new int[leftRows.length];
        int[] done = {0};
        return () -> {
            int listed = 0;
            int index = done[0];
            for (; index < slices.length && listed < leftRows.length; index++) {
                leftRows[listed] = order[index];
                rightRows[listed] = partners[order[index]];
                listed += slices[order[index]] == slice ? 1 : 0;
            }
            done[0] = index;
            left.mark(leftRows, 0, listed);
            return listed == 0
                    ? null
                    : new RowPairs(left.batch(), leftRows, rightSlices.apply(slice), rightRows, listed);
        };
    }
}
