package io.evenjoin.core.size;

import static io.evenjoin.core.report.Units.bytes;
import static io.evenjoin.core.report.Units.count;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;

/**
 * The most rows and bytes that a result may store. A refusal in advance rests on a forecast's lower bound, never on its
 * estimate.
 */
public record ResultLimit(long maxRows, long maxBytes) {
    /** The factor by which the profile's estimates may fall short. */
    private static final double MARGIN = 4;

    public static ResultLimit ofRows(long maxRows) {
        return new ResultLimit(maxRows, Long.MAX_VALUE);
    }

    public static ResultLimit ofFreeSpace(long bytes) {
        return new ResultLimit(Long.MAX_VALUE, bytes);
    }

    public boolean limitsRows() {
        return maxRows < Long.MAX_VALUE;
    }

    /**
     * Whether a forecast might show that the result is over the limit. A forecast does not tell how many rows a packed
     * result stores, and the profile does not tell what passes a condition.
     */
    public boolean isThreatenedBy(Planner planner, Profile profile, int maxSideRows) {
        JoinSpec spec = planner.spec();
        if (spec.packing().exists()) {
            return false;
        }
        List<KeyCount> keys = spec.conditional() || !spec.type().emitsPairs() ? List.of() : profile.keys();
        double rows = 0;
        double bytes = 0;
        for (KeyCount key : keys) {
            rows += MARGIN * spec.pairs(key.leftRows(), key.rightRows());
            bytes += MARGIN * ResultSizeEstimator.roughBytes(key, planner.rowBytes(), maxSideRows);
        }
        for (Side side : Side.values()) {
            rows += spec.type().tracksMatches(side) ? profile.rows().on(side).doubleValue() : 0;
        }
        return rows > (double) maxRows || bytes > (double) maxBytes;
    }

    /**
     * Whether a forecast might show that for a join with a condition, once its rows are routed. By then a narrow band
     * is known to have few pairs.
     *
     * @param candidates the candidate pairs of the hot keys' tiles
     */
    public boolean isThreatenedBy(Planner planner, double candidates) {
        double pairs = candidates * planner.spec().band().keptShare();
        // Only the rows of one side are repeated. They compress to under half, and the lower bound is half of that.
        double bytes =
                pairs * Math.max(planner.rowBytes().left(), planner.rowBytes().right()) / 4;
        JoinSpec spec = planner.spec();
        return spec.conditional()
                && spec.type().emitsPairs()
                && (pairs > (double) maxRows || bytes > (double) maxBytes);
    }

    /** Whether the result is expected to be over the limit. That is no ground for a refusal. */
    public boolean isLikelyBreachedBy(SizeForecast forecast) {
        return forecast.estimatedBytes() > (double) maxBytes
                || forecast.estimatedRows().compareTo(BigInteger.valueOf(maxRows)) > 0;
    }

    /** Says how the result is certain to be over the limit, if it is. */
    public Optional<String> breachIn(SizeForecast forecast) {
        BigInteger rows = forecast.leastRows();
        if (forecast.leastBytes() > (double) maxBytes) {
            return Optional.of("The result would have at least %s rows and take about %s, but only %s are free."
                    .formatted(count(rows), bytes(forecast.estimatedBytes()), bytes((double) maxBytes)));
        }
        if (rows.compareTo(BigInteger.valueOf(maxRows)) > 0) {
            return Optional.of("The result would have at least %s rows, and the limit is %s."
                    .formatted(count(rows), count(maxRows)));
        }
        return Optional.empty();
    }
}
