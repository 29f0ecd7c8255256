package io.evenjoin.core.filter;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.KeysFirstReport;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * How a join learns which rows have no partner.
 *
 * @param tested the sides whose rows are routed only if they may have one
 * @param keptShares the estimated part of each side's rows that is routed
 * @param cellBits see {@link KeyedRows}
 * @param parts how many tasks build a part of each side's {@link KeyFilter}
 * @param partWords the size of one such part
 * @param onDriver whether the entries are so few that the driver builds the filters, which saves a stage
 */
public record KeysFirstPlan(
        Form form,
        Both<Boolean> tested,
        Both<Double> keptShares,
        int cellBits,
        int parts,
        Both<Integer> partWords,
        boolean onDriver)
        implements Serializable {
    /** A key is frequent if it has more than one of this many of a side's rows. */
    public static final int FREQUENT_ONE_IN = 4096;

    private static final int MAX_REDUCTION = 256;
    private static final int BUCKETS_PER_CORE = 4;

    public enum Form {
        /** Every worker gets the whole filters. */
        FILTER,

        /** The filters' parts stay where they are built, and each scan task gets its {@link PartnerBits}. */
        BITS
    }

    /** Whether the side's keys are read beforehand. */
    public boolean lists(Side side) {
        return form == Form.BITS || tested.on(side.other());
    }

    /** Whether some rejected rows are padded. */
    public boolean pads(JoinType type) {
        return Stream.of(Side.values()).anyMatch(side -> tested.on(side) && type.keepsUnmatched(side));
    }

    /**
     * Estimates the profile of the rows that are routed. The sample may have missed the one row group that has the
     * partners of all other rows. So the estimate is never too low for the buckets that an even load needs.
     *
     * @param filters null for a side whose filter the driver does not have
     */
    public Profile kept(Profile all, Both<KeyFilter> filters, Tuning tuning) {
        List<KeyCount> keys = all.keys().stream()
                .map(key -> new KeyCount(key.hash(), kept(key, Side.LEFT, filters), kept(key, Side.RIGHT, filters)))
                .filter(key -> key.leftRows() + key.rightRows() > 0)
                .toList();
        Both<Long> rows = Both.of(side -> {
            long ofSide = all.rows().on(side);
            long rejected = frequentRows(all.keys(), side, ofSide) - frequentRows(keys, side, ofSide);
            long least = leastRoutedRows(ofSide, tuning);
            return Math.max(least, Math.round(keptShares.on(side) * (double) ofSide) - rejected);
        });
        return new Profile(rows, all.unseenRows(), keys, all.band());
    }

    /** The lowest estimate of a side's routed rows that still gives the buckets that an even load needs. */
    public static long leastRoutedRows(long ofSide, Tuning tuning) {
        long rowsOfAllBuckets =
                (long) tuning.cores() * tuning.minTaskRows() * (tuning.workers() == 1 ? 1 : BUCKETS_PER_CORE);
        return Math.min(ofSide, Math.max(ofSide / MAX_REDUCTION, rowsOfAllBuckets));
    }

    public KeysFirstReport report(Both<Long> rejectedRows) {
        return new KeysFirstReport(form.name().toLowerCase(Locale.ROOT), rejectedRows.left(), rejectedRows.right());
    }

    public KeysFirstReport forecast(Profile profile) {
        return report(Both.of(side ->
                Math.round((1 - keptShares.on(side)) * (double) profile.rows().on(side))));
    }

    /** The rows of the keys that are too few and too large for a sample of keys to stand for them. */
    public static long frequentRows(List<KeyCount> keys, Side side, long allRows) {
        long sum = 0;
        for (KeyCount key : keys) {
            sum += key.rows(side) > allRows / FREQUENT_ONE_IN ? key.rows(side) : 0;
        }
        return Math.min(allRows, sum);
    }

    private long kept(KeyCount key, Side side, Both<KeyFilter> filters) {
        KeyFilter other = filters.on(side.other());
        return other == null || cellBits != KeyedRows.NO_CELLS || other.mayHave(key.hash()) ? key.rows(side) : 0;
    }
}
