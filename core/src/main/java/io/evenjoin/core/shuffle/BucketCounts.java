package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.MapReport.Sent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rows and bytes that the mappers put in each bucket. They are kept for ranges of mappers, so that a bucket that is
 * too large for one task can be fetched in parts. A range is a single mapper, unless that would take too much of the
 * driver's memory. Round 0 has so few buckets that it never does.
 */
public final class BucketCounts {
    /** The most statistics that are kept for ranges, unless there are very many buckets. Each takes 24 bytes. */
    private static final int MAX_RANGE_STATS = 3 << 20;

    private static final long MIN_STATS_PER_BUCKET = 32;

    /** A key becomes hot if it has at least this fraction of an oversized bucket's bytes. */
    private static final double DOMINANT_PART = 1.0 / 16;

    private final Routes routes;
    private final int mappers;
    private final Both<BucketWindow> totals = Both.of(side -> new BucketWindow());
    private final Map<Integer, Map<Long, Long>> dominantKeys = new HashMap<>();

    /** The least power of two at which the statistics fit. It does not depend on the order of the reports. */
    private int rangeMappers = 1;

    private List<Both<BucketWindow>> byRange;
    private long rangeStats;

    BucketCounts(Routes routes, int mappers) {
        this.routes = routes;
        this.mappers = mappers;
        byRange = Stream.generate(() -> Both.of(side -> new BucketWindow()))
                .limit(mappers)
                .toList();
    }

    /** Adds the first {@code count} partitions of a report, which are its buckets. */
    void add(Side side, int mapper, Sent sent, int count) {
        totals.on(side).add(sent, count);
        BucketWindow range = byRange.get(mapper / rangeMappers).on(side);
        rangeStats -= range.size();
        range.add(sent, count);
        rangeStats += range.size();
        while (routes.round() > 0 && rangeStats > Math.max(MAX_RANGE_STATS, MIN_STATS_PER_BUCKET * routes.buckets())) {
            doubleRanges();
        }
    }

    private void doubleRanges() {
        List<Both<BucketWindow>> merged = new ArrayList<>();
        rangeStats = 0;
        for (int range = 0; range < byRange.size(); range += 2) {
            Both<BucketWindow> first = byRange.get(range);
            if (range + 1 < byRange.size()) {
                first.left().add(byRange.get(range + 1).left());
                first.right().add(byRange.get(range + 1).right());
            }
            rangeStats += (long) first.left().size() + first.right().size();
            merged.add(first);
        }
        byRange = merged;
        rangeMappers *= 2;
    }

    /** Frees the memory of the ranges. Each bucket then has only one part. */
    public void keepOnlyTotals() {
        byRange = List.of(totals);
        rangeMappers = Math.max(1, mappers);
    }

    void addDominantKey(long hash, long bytes) {
        dominantKeys
                .computeIfAbsent(Routes.bucketOf(hash, routes.round(), routes.buckets()), any -> new TreeMap<>())
                .merge(hash, bytes, Long::sum);
    }

    public Fetch whole(int bucket) {
        return fetch(bucket, 0, mappers, totals.map(all -> all.stats(bucket)));
    }

    /** Divides a bucket into parts of at most this size, or of one range. Each begins with a range that has rows. */
    public List<Fetch> parts(int bucket, Volume most) {
        List<Fetch> parts = new ArrayList<>();
        for (int from = 0; from < mappers; from += rangeMappers) {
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

    /**
     * Divides what these mappers of round 0 wrote into fetches of one bucket each, and of at most this size or one block.
     * Each block has a span of its own and the left ones come first, so a reader gets them in {@link StreamedFetch#ORDER}.
     */
    public List<Fetch> blocksInOrder(List<Integer> ofMappers, Volume most) {
        int[] ordered = ofMappers.stream()
                .sorted(Comparator.comparing(this::onlySide).thenComparingInt(mapper -> mapper))
                .mapToInt(mapper -> mapper)
                .toArray();
        List<Fetch> fetches = new ArrayList<>();
        for (int bucket = 0; bucket < routes.buckets(); bucket++) {
            for (int from = 0; from < ordered.length; ) {
                Fetch fetch = firstBlocks(bucket, ordered, from, most);
                if (fetch.rows() > 0) {
                    fetches.add(fetch);
                }
                from += fetch.blocks();
            }
        }
        return fetches;
    }

    private Side onlySide(int mapper) {
        Both<BucketWindow> written = byRange.get(mapper);
        if (rangeMappers > 1 || (written.left().size() > 0 && written.right().size() > 0)) {
            throw new IllegalStateException("The counts of mapper " + mapper + " are not those of one scan task");
        }
        return written.left().size() > 0 ? Side.LEFT : Side.RIGHT;
    }

    private Fetch firstBlocks(int bucket, int[] ordered, int from, Volume most) {
        RowStats left = RowStats.NONE;
        RowStats right = RowStats.NONE;
        int to = from;
        for (; to < ordered.length; to++) {
            RowStats moreLeft = left.plus(byRange.get(ordered[to]).left().stats(bucket));
            RowStats moreRight = right.plus(byRange.get(ordered[to]).right().stats(bucket));
            if (left.rows() + right.rows() > 0
                    && moreLeft.plus(moreRight).volume().exceeds(most)) {
                break;
            }
            left = moreLeft;
            right = moreRight;
        }
        return new Fetch(
                routes.round(), new SingleBlockSpans(bucket, ordered, from, to), to - from, new Both<>(left, right));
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
        Both<RowStats> stats = byRange.get(fromMapper / rangeMappers).map(range -> range.stats(bucket));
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
