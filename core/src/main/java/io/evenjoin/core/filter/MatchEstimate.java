package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.BandRows;
import io.evenjoin.core.profile.LowKeys;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.Band;
import java.util.Arrays;

/**
 * What a {@link PartnerTest} would keep, found by trying it on the profile's {@link LowKeys}. Where the sample says
 * nothing, as of frequent keys, the rows count as kept.
 *
 * @param cellBits see {@link KeyedRows}
 */
public record MatchEstimate(int cellBits, Both<Double> keptShares) {
    /** With fewer cells than this over most of the rows, they reject too little for their second entries. */
    private static final int MIN_CELLS = 4;

    private static final int MAX_TIMED_ROWS = 1024;

    public static MatchEstimate of(Band band, Profile profile) {
        int cellBits = band.bounds().size() == 2 ? cellBits(profile.band()) : KeyedRows.NO_CELLS;
        Both<LowKeys> samples = profile.lowKeys();
        long limit = Math.min(samples.left().limit(), samples.right().limit());
        Both<KeyedRows> rows = samples.map(sample -> new KeyedRows(cellBits).load(sample.below(limit)));
        return new MatchEstimate(cellBits, Both.of(side -> {
            long all = Math.max(1, profile.rows().on(side));
            double frequent = (double) KeysFirstPlan.frequentRows(profile.keys(), side, all) / (double) all;
            double unseen = (double) profile.rows().on(side.other())
                    / (double) Math.max(1, samples.on(side.other()).seenRows());
            return frequent + (1 - frequent) * keptShare(band, side, rows, Math.max(1, unseen));
        }));
    }

    /** Chooses the narrowest cells of which no sampled row covers more than two. */
    private static int cellBits(Both<BandRows> sample) {
        double longest = 0;
        double spread = 0;
        for (Side side : Side.values()) {
            BandRows rows = sample.on(side).thinnedTo(MAX_TIMED_ROWS);
            if (rows.size() == 0) {
                return KeyedRows.NO_CELLS;
            }
            long[] times = rows.values()[0].clone();
            for (int row = 0; row < times.length; row++) {
                longest = Math.max(longest, Math.abs((double) times[row] - (double) rows.values()[1][row]));
            }
            Arrays.sort(times);
            spread = Math.max(spread, (double) times[times.length * 9 / 10] - (double) times[times.length / 10]);
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros((long) longest);
        return spread >= Math.scalb((double) MIN_CELLS, bits) ? bits : KeyedRows.NO_CELLS;
    }

    /**
     * @param rowsPerSeen how many rows the other side has for each that the profile read. A key that it saw once stands
     *     for that many.
     */
    private static double keptShare(Band band, Side side, Both<KeyedRows> rows, double rowsPerSeen) {
        KeyedRows own = rows.on(side);
        KeyedRows others = rows.on(side.other());
        Reach reach = new Reach(band, side.other());
        reach.add(others);
        KeyFilter seen = KeyFilter.ofWords(others.count + 1);
        KeyFilter seenTwice = KeyFilter.ofWords(others.count + 1);
        for (int row = 0; row < others.count; row++) {
            KeyFilter filter = seen.mayHave(others.firstEntries[row]) ? seenTwice : seen;
            filter.add(others.firstEntries[row]);
            filter.add(others.lastEntries[row]);
            seen.add(others.lastEntries[row]);
        }
        Both<Reach> reaches = Both.of(each -> each == side ? null : reach);
        int[] kept = new int[own.count];
        int once = new PartnerTest(side, new FilteredEntries(null, seen), reaches).selectKept(own, kept);
        int twice = new PartnerTest(side, new FilteredEntries(null, seenTwice), reaches).selectKept(own, kept);
        return Math.min(1, (twice + Math.max(0, once - twice) * rowsPerSeen + 1) / (own.count + 1));
    }
}
