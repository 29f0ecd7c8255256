package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.MapReport.Sent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rows and bytes that the mappers put in each bucket. They are kept for ranges of mappers, so that a bucket that is
 * too large for one task can be fetched in parts. A range is a single mapper, unless that would take too much of the
 * driver's memory. Round 0 has so few buckets that it never does.
 */
public final class BucketCounts {
    /** The most statistics that are kept for ranges. Each takes 24 bytes. */
    private static final int MAX_RANGE_STATS = 2 << 20;

    /** A key becomes hot if it has at least this fraction of an oversized bucket's bytes. */
    private static final double DOMINANT_PART = 1.0 / 16;

    private final Routes routes;
    private final int mappers;
    private final int rangeMappers;
    private final Both<RowStats[]> totals;
    /**
     * The statistics by range of mappers, then by bucket as in {@link MapReport.Sent}; null for a range that has not
     * read that side.
     */
    private final Both<long[][]> byRange;

    private final Map<Integer, Map<Long, Long>> dominantKeys = new HashMap<>();

    BucketCounts(Routes routes, int mappers) {
        this.routes = routes;
        this.mappers = mappers;
        rangeMappers = routes.round() == 0 ? 1 : (int) ((long) mappers * routes.buckets() / MAX_RANGE_STATS + 1);
        totals = Both.of(
                side -> Collections.nCopies(routes.buckets(), RowStats.NONE).toArray(RowStats[]::new));
        byRange = Both.of(side -> new long[mappers / rangeMappers + 1][]);
    }

    void add(Side side, int mapper, int bucket, RowStats stats) {
        totals.on(side)[bucket] = totals.on(side)[bucket].plus(stats);
        int range = mapper / rangeMappers;
        if (byRange.on(side)[range] == null) {
            byRange.on(side)[range] = new long[routes.buckets() * Sent.STATS_WORDS];
        }
        stats.addTo(byRange.on(side)[range], bucket);
    }

    void addDominantKey(long hash, long bytes) {
        dominantKeys
                .computeIfAbsent(Routes.bucketOf(hash, routes.round(), routes.buckets()), any -> new TreeMap<>())
                .merge(hash, bytes, Long::sum);
    }

    public Fetch whole(int bucket) {
        return fetch(bucket, 0, mappers, totals.map(stats -> stats[bucket]));
    }

    /** Divides a bucket into parts of at most this size, or of one range. Each begins with a range that has rows. */
    public List<Fetch> parts(int bucket, Volume most) {
        return parts(
                bucket,
                IntStream.iterate(0, from -> from < mappers, from -> from + rangeMappers)
                        .boxed()
                        .toList(),
                most);
    }

    /** Like {@link #parts(int, Volume)}, for only the ranges that begin at these mappers. */
    public List<Fetch> parts(int bucket, List<Integer> firstMappers, Volume most) {
        List<Fetch> parts = new ArrayList<>();
        for (int from : firstMappers) {
            Fetch range = range(bucket, from);
            if (range.rows() > 0) {
                int last = parts.size() - 1;
                boolean fits = last >= 0
                        && !parts.get(last).volume().plus(range.volume()).exceeds(most);
                parts.add(fits ? joined(parts.remove(last), range) : range);
            }
        }
        return parts;
    }

    /** Returns the keys that are known to have a large part of the bucket, each with an upper bound on its rows. */
    public List<KeyCount> dominantKeys(int bucket) {
        Fetch all = whole(bucket);
        return dominantKeys.getOrDefault(bucket, Map.of()).entrySet().stream()
                .filter(key -> key.getValue() >= DOMINANT_PART * (double) all.bytes())
                .map(key -> new KeyCount(
                        key.getKey(),
                        all.expected().left().rows(),
                        all.expected().right().rows()))
                .toList();
    }

    private Fetch range(int bucket, int fromMapper) {
        Both<RowStats> stats = byRange.map(ranges -> ranges[fromMapper / rangeMappers])
                .map(words -> words == null ? RowStats.NONE : RowStats.in(words, bucket));
        return fetch(bucket, fromMapper, Math.min(mappers, fromMapper + rangeMappers), stats);
    }

    private Fetch joined(Fetch first, Fetch second) {
        List<Span> spans = new ArrayList<>(first.spans());
        Span last = spans.get(spans.size() - 1);
        Span next = second.spans().get(0);
        if (last.toMapper() == next.fromMapper()) {
            spans.set(spans.size() - 1, new Span(last.partition(), last.fromMapper(), next.toMapper()));
        } else {
            spans.add(next);
        }
        Both<RowStats> stats =
                Both.of(side -> first.expected().on(side).plus(second.expected().on(side)));
        return new Fetch(routes.round(), spans, first.blocks() + second.blocks(), stats);
    }

    private Fetch fetch(int bucket, int fromMapper, int toMapper, Both<RowStats> expected) {
        return new Fetch(
                routes.round(), List.of(new Span(bucket, fromMapper, toMapper)), toMapper - fromMapper, expected);
    }
}
