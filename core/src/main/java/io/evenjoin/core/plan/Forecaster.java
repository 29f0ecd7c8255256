package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.task.TaskLimits;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;

/**
 * Makes the {@link Forecast} of a join from its profile and one more pass over the keys, which counts the frequent keys
 * exactly.
 */
public record Forecaster(Planner planner, Profile profile) {
    private static final int SAMPLED_ROWS = 1 << 17;
    private static final int MAX_COUNTED_KEYS = 1 << 14;

    /** Returns the keys that the second pass must count. */
    public ExactKeyCounts.Request request() {
        return new ExactKeyCounts.Request(planner.spec().hash(), frequentKeys(), oneIn());
    }

    public Forecast forecast(ExactKeyCounts exactCounts, int workers) {
        JoinSpec spec = planner.spec();
        Routes routes = planner.firstRound(profile);
        long rows = profile.rows().left() + profile.rows().right();
        double pairs = exactCounts.chosen().values().stream()
                .mapToDouble(planner::pairs)
                .sum();
        TaskLimits limits = TaskLimits.of(spec, routes.buckets(), rows, pairs);
        List<HotKey> hotKeys = exactCounts.chosen().values().stream()
                .filter(key -> limits.isHot((double) (key.leftRows() + key.rightRows()), planner.pairs(key)))
                .map(key -> describe(key, exactCounts.labels().get(key.hash()), limits))
                .sorted(HotKey.HEAVIEST_FIRST)
                .toList();
        BigInteger padded =
                BigInteger.valueOf(padding(Side.LEFT, exactCounts.nullKeys().left())
                        + padding(Side.RIGHT, exactCounts.nullKeys().right()));
        BigInteger counted = padded.add(resultRows(exactCounts.chosen().values()));
        BigInteger sampled = resultRows(exactCounts.others().values());
        return new Forecast(
                profile.rows().left(),
                profile.rows().right(),
                exactCounts.nullKeys().left(),
                exactCounts.nullKeys().right(),
                hotKeys,
                routes.buckets(),
                workers,
                pairs(exactCounts.chosen().values())
                        .add(pairs(exactCounts.others().values()).multiply(BigInteger.valueOf(oneIn()))),
                (spec.conditional() ? padded : counted.add(sampled)).max(keptRows()),
                counted.add(sampled.multiply(BigInteger.valueOf(oneIn()))));
    }

    private long oneIn() {
        return Long.highestOneBit(
                Math.max(1, (profile.rows().left() + profile.rows().right()) / SAMPLED_ROWS));
    }

    /** Returns a lower bound on the result: an outer join has each row of its outer side at least once. */
    private BigInteger keptRows() {
        Both<Long> kept = Both.of(side -> padding(side, profile.rows().on(side)));
        return BigInteger.valueOf(planner.spec().type().emitsPairs() ? Math.max(kept.left(), kept.right()) : 0);
    }

    private long[] frequentKeys() {
        return profile.keys().stream()
                .sorted(planner.heaviestFirst())
                .limit(MAX_COUNTED_KEYS)
                .mapToLong(KeyCount::hash)
                .toArray();
    }

    private HotKey describe(KeyCount key, String label, TaskLimits limits) {
        Grid grid = planner.grid(key, limits);
        KeyPath path = grid.path(key);
        return new HotKey(
                label,
                key.hash(),
                key.leftRows(),
                key.rightRows(),
                path,
                path == KeyPath.HOT_IN_ONE,
                grid.leftChunks(),
                grid.rightChunks(),
                1);
    }

    private static BigInteger pairs(Collection<KeyCount> keys) {
        return keys.stream()
                .map(key -> BigInteger.valueOf(key.leftRows()).multiply(BigInteger.valueOf(key.rightRows())))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private BigInteger resultRows(Collection<KeyCount> keys) {
        return keys.stream().map(this::resultRows).reduce(BigInteger.ZERO, BigInteger::add);
    }

    private BigInteger resultRows(KeyCount key) {
        JoinType type = planner.spec().type();
        if (key.leftRows() == 0 || key.rightRows() == 0) {
            return BigInteger.valueOf(padding(Side.LEFT, key.leftRows()) + padding(Side.RIGHT, key.rightRows()));
        }
        long unpaired = type.unpaired(Side.LEFT) == JoinType.Unpaired.MATCHED ? 1 : 0;
        long partners = planner.spec().band().asOf() ? 1 : key.rightRows();
        long perLeftRow = type.emitsPairs() ? partners : unpaired;
        return BigInteger.valueOf(key.leftRows()).multiply(BigInteger.valueOf(perLeftRow));
    }

    private long padding(Side side, long unmatchedRows) {
        return planner.spec().type().keepsUnmatched(side) ? unmatchedRows : 0;
    }
}
