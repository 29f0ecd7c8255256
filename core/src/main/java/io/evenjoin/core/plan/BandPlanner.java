package io.evenjoin.core.plan;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.profile.BandRows;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.TaskLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Plans the first round of a join with a band, from the profile's sample of band values. It estimates which part of a
 * key's pairs lies within the band, so that a key can be hot by its pairs, and it gives a large key ranges at once. A
 * key that it misjudges is range-partitioned in the next round, from what the mappers saw.
 *
 * <pre>
 *   a key with enough sampled rows on both sides     judged by its own rows, so that a burst is seen
 *   any other key                                    judged by the rows of all keys together
 * </pre>
 */
final class BandPlanner {
    private static final int MIN_OWN_ROWS = 32;
    private static final int MAX_COMMON_ROWS = 4096;

    /**
     * A shuffle block should have at least the smallest task's rows divided by this: by default, 64 rows. Every mapper
     * writes a block for each range. So a key of few rows gets few ranges, and its tiles divide those further by
     * mapper.
     */
    private static final int BLOCKS_PER_SMALLEST_TASK = 64;

    private static final int MAPPERS_PER_CORE = 2;

    private final JoinSpec spec;
    private final Estimate common;
    private final Map<Long, Estimate> ofKeys = new HashMap<>();

    /** @param selectivity the part of all pairs of the rows that lies within the band */
    private record Estimate(Both<BandRows> rows, double selectivity) {}

    BandPlanner(JoinSpec spec, Profile profile) {
        this.spec = spec;
        common = estimate(profile.band().map(rows -> rows.thinnedTo(MAX_COMMON_ROWS)));
        if (spec.band().exists()) {
            KeyIndex keys = new KeyIndex(
                    profile.keys().stream().mapToLong(KeyCount::hash).toArray());
            Both<Map<Long, BandRows>> own = profile.band().map(rows -> byKey(rows, keys));
            own.left().keySet().stream()
                    .filter(own.right()::containsKey)
                    .forEach(hash -> ofKeys.put(hash, estimate(own.map(byKey -> byKey.get(hash)))));
        }
    }

    /** Estimates the pairs that the key's tiles will examine. Without a band they follow from its counts. */
    double pairs(KeyCount key) {
        return pairs(key, spec.mostCandidates());
    }

    /** The same if no row of an as-of join found a partner. A bucket defers a key by that. */
    double worstPairs(KeyCount key) {
        return pairs(key, Double.POSITIVE_INFINITY);
    }

    private double pairs(KeyCount key, double mostCandidates) {
        if (spec.isPlainAsOf()) {
            return (double) key.leftRows();
        }
        return spec.band().exists() && spec.visitsPairs()
                ? (double) key.leftRows()
                        * Math.min((double) key.rightRows() * estimateOf(key).selectivity(), mostCandidates)
                : spec.pairs(key.leftRows(), key.rightRows());
    }

    /**
     * Returns the range boundaries of those keys that need several tiles and have the rows for several ranges, by hash.
     */
    Map<Long, Both<long[]>> boundaries(List<KeyCount> hotKeys, TaskLimits limits) {
        Map<Long, Both<long[]>> boundaries = new HashMap<>();
        for (KeyCount key : hotKeys) {
            Both<BandRows> rows = estimateOf(key).rows();
            boolean isOneTile =
                    key.leftRows() + key.rightRows() <= limits.taskRows() && pairs(key) <= limits.taskPairs();
            boolean hasRanges = mostRanges(key, Side.LEFT) > 1 || mostRanges(key, Side.RIGHT) > 1;
            if (isSampled(rows) && !isOneTile && hasRanges) {
                Both<BandSample> samples = Both.of(side -> sample(side, rows.on(side), (double) key.rows(side)));
                boundaries.put(
                        key.hash(),
                        BandSample.boundaries(
                                spec, samples, limits, Both.of(side -> mostRanges(key, side)), spec.mostCandidates()));
            }
        }
        return boundaries;
    }

    private int mostRanges(KeyCount key, Side side) {
        long mappers = (long) MAPPERS_PER_CORE * spec.tuning().cores();
        long blockRows = Math.max(1, spec.tuning().minTaskRows() / BLOCKS_PER_SMALLEST_TASK);
        long fanOut = spec.tuning().maxFanOut();
        return (int) Math.max(1, Math.min(key.rows(side) / mappers / blockRows, fanOut * fanOut));
    }

    private Estimate estimateOf(KeyCount key) {
        return ofKeys.getOrDefault(key.hash(), common);
    }

    private Estimate estimate(Both<BandRows> rows) {
        return new Estimate(
                rows,
                isSampled(rows)
                        ? sample(Side.LEFT, rows.left(), 1)
                                .pairs(sample(Side.RIGHT, rows.right(), 1), Double.POSITIVE_INFINITY)
                        : 0);
    }

    private BandSample sample(Side side, BandRows rows, double standsFor) {
        return new BandSample(spec.band(), side, rows.values(), standsFor / rows.size());
    }

    private static boolean isSampled(Both<BandRows> rows) {
        return rows.left().size() > 0 && rows.right().size() > 0;
    }

    private static Map<Long, BandRows> byKey(BandRows all, KeyIndex keys) {
        Map<Long, BandRows> byKey = new HashMap<>();
        IntStream.range(0, all.size())
                .filter(row -> keys.indexOf(all.hashes()[row]) != KeyIndex.ABSENT)
                .boxed()
                .collect(groupingBy(row -> all.hashes()[row]))
                .forEach((hash, rows) -> {
                    if (rows.size() >= MIN_OWN_ROWS) {
                        byKey.put(
                                hash, all.at(rows.stream().mapToInt(row -> row).toArray()));
                    }
                });
        return byKey;
    }
}
