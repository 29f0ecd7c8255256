package io.evenjoin.core.profile;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All the rows that the profile has read of the keys with the lowest hashes. Both sides sample the same keys in this
 * way, so their samples show how many rows have a partner.
 *
 * @param limit the rows' hashes are below this
 * @param seenRows how many rows were read to find them
 */
public record LowKeys(BandRows rows, long limit, long seenRows) implements Serializable {
    public static final LowKeys NONE = new LowKeys(BandRows.NONE, Long.MAX_VALUE, 0);

    public BandRows below(long hash) {
        int[] positions = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < positions.length; row++) {
            positions[count] = row;
            count += rows.hashes()[row] < hash ? 1 : 0;
        }
        return count == positions.length ? rows : rows.at(Arrays.copyOf(positions, count));
    }

    static LowKeys merge(List<LowKeys> parts) {
        long limit = parts.stream().mapToLong(LowKeys::limit).min().orElse(Long.MAX_VALUE);
        return new LowKeys(
                BandRows.concat(parts.stream().map(part -> part.below(limit)).toList()),
                limit,
                parts.stream().mapToLong(LowKeys::seenRows).sum());
    }

    /** Samples one task's rows. Whenever it is full, it lowers the limit to the median of its hashes. */
    static final class Sampler {
        private final List<Integer> bandColumns;
        private final long[] hashes;
        private final long[][] values;
        private int count;
        private long limit = Long.MAX_VALUE;
        private long seenRows;

        Sampler(List<Integer> bandColumns, int mostRows) {
            this.bandColumns = bandColumns;
            hashes = new long[mostRows];
            values = new long[bandColumns.size()][mostRows];
        }

        void add(Batch batch, long[] ofRows, boolean[] unmatchable) {
            for (int row = 0; row < batch.rows(); row++) {
                if (ofRows[row] < limit && (unmatchable == null || !unmatchable[row])) {
                    keep(batch, row, ofRows[row]);
                }
            }
            seenRows += batch.rows();
        }

        LowKeys sample() {
            return new LowKeys(
                    new BandRows(hashes, values).at(IntStream.range(0, count).toArray()), limit, seenRows);
        }

        private void keep(Batch batch, int row, long hash) {
            for (int bound = 0; bound < values.length; bound++) {
                values[bound][count] = ((LongColumn) batch.column(bandColumns.get(bound))).values()[row];
            }
            hashes[count++] = hash;
            if (count == hashes.length) {
                halve();
            }
        }

        private void halve() {
            long[] sorted = hashes.clone();
            Arrays.sort(sorted);
            limit = sorted[count / 2];
            count = 0;
            for (int row = 0; row < hashes.length; row++) {
                for (long[] ofBound : values) {
                    ofBound[count] = ofBound[row];
                }
                hashes[count] = hashes[row];
                count += hashes[row] < limit ? 1 : 0;
            }
        }
    }
}
