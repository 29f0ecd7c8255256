package io.evenjoin.core.profile;

import java.io.Serializable;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A uniform sample of one side's rows in a join with a band: the hash of each one's key, and its values in the band.
 *
 * @param values by bound, then by row
 */
public record BandRows(long[] hashes, long[][] values) implements Serializable {
    public static final BandRows NONE = new BandRows(new long[0], new long[0][]);

    public int size() {
        return hashes.length;
    }

    /** Returns at most this many of the rows, evenly spaced. */
    public BandRows thinnedTo(int most) {
        int kept = Math.min(most, size());
        return at(IntStream.range(0, kept)
                .map(row -> (int) ((long) row * size() / kept))
                .toArray());
    }

    public BandRows at(int[] rows) {
        return new BandRows(
                gather(hashes, rows),
                Arrays.stream(values).map(ofBound -> gather(ofBound, rows)).toArray(long[][]::new));
    }

    static BandRows concat(List<BandRows> parts) {
        List<BandRows> filled = parts.stream().filter(part -> part.size() > 0).toList();
        return new BandRows(
                concat(filled, BandRows::hashes),
                IntStream.range(0, filled.isEmpty() ? 0 : filled.get(0).values.length)
                        .mapToObj(bound -> concat(filled, part -> part.values[bound]))
                        .toArray(long[][]::new));
    }

    private static long[] concat(List<BandRows> parts, Function<BandRows, long[]> column) {
        LongBuffer all =
                LongBuffer.allocate(parts.stream().mapToInt(BandRows::size).sum());
        parts.stream().map(column).forEach(all::put);
        return all.array();
    }

    private static long[] gather(long[] all, int[] rows) {
        long[] gathered = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            gathered[i] = all[rows[i]];
        }
        return gathered;
    }
}
