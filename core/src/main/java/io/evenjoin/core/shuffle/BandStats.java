package io.evenjoin.core.shuffle;

import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.Arrays;

/**
 * Statistics of the band values in one shuffle block; every array is indexed by bound. The extremes are exact, and
 * decide which tiles exist. The sample only decides their sizes.
 */
public record BandStats(long[] least, long[] greatest, long[][] sample) implements Serializable {
    /** The statistics of every block in a join without a band. */
    public static final BandStats NONE = new BandStats(new long[0], new long[0], new long[0][]);

    /** The driver keeps one sampled row of a block for as many rows as the shuffle has mappers, divided by this. */
    private static final int MAPPERS_PER_SKIPPED_ROW = 32;

    /**
     * Returns what the driver keeps of a block's statistics. Beyond a thousand mappers that is a shorter sample, since a
     * key then has many blocks.
     */
    BandStats thinned(long rows, int mappers) {
        long size = Builder.MIN_SAMPLE + rows / Math.max(1, mappers / MAPPERS_PER_SKIPPED_ROW);
        return sample.length == 0 || sample[0].length <= size ? this : withSample((int) size);
    }

    private BandStats withSample(int size) {
        return new BandStats(
                least,
                greatest,
                Arrays.stream(sample).map(values -> Arrays.copyOf(values, size)).toArray(long[][]::new));
    }

    static final class Builder {
        private static final int MAX_SAMPLE = 64;
        private static final int MIN_SAMPLE = 4;

        /** The sample grows with the block, because the driver holds every block's sample and small blocks are many. */
        private static final int ROWS_PER_SAMPLE = 32;

        private final long[] least;
        private final long[] greatest;
        private final long[][] sample;
        private long rows;

        Builder(int bounds) {
            least = new long[bounds];
            greatest = new long[bounds];
            sample = new long[bounds][MAX_SAMPLE];
            Arrays.fill(least, Long.MAX_VALUE);
            Arrays.fill(greatest, Long.MIN_VALUE);
        }

        /** Adds a row. The reservoir is kept in shuffled order, so that any prefix of it is a uniform sample too. */
        void add(long[][] valuesByBound, int row) {
            long index = Long.remainderUnsigned(Key.mix(valuesByBound[0][row] + Key.mix(rows)), rows + 1);
            for (int bound = 0; bound < sample.length; bound++) {
                long value = valuesByBound[bound][row];
                least[bound] = Math.min(least[bound], value);
                greatest[bound] = Math.max(greatest[bound], value);
                if (rows < MAX_SAMPLE) {
                    sample[bound][(int) rows] = sample[bound][(int) index];
                }
                if (index < MAX_SAMPLE) {
                    sample[bound][(int) index] = value;
                }
            }
            rows++;
        }

        BandStats build() {
            int size = (int) Math.min(rows, Math.min(MAX_SAMPLE, MIN_SAMPLE + rows / ROWS_PER_SAMPLE));
            return new BandStats(least, greatest, sample).withSample(size);
        }
    }
}
