package io.evenjoin.core.profile;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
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
                filled.stream()
                        .flatMapToLong(part -> Arrays.stream(part.hashes))
                        .toArray(),
                IntStream.range(0, filled.isEmpty() ? 0 : filled.get(0).values.length)
                        .mapToObj(bound -> filled.stream()
                                .flatMapToLong(part -> Arrays.stream(part.values[bound]))
                                .toArray())
                        .toArray(long[][]::new));
    }

    private static long[] gather(long[] all, int[] rows) {
        return Arrays.stream(rows).mapToLong(row -> all[row]).toArray();
    }
}
