package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The exact content of one round's shuffle, gathered on the driver from the mappers' reports. Everything after the
 * routing is planned from these facts. A mapper's first report is the truth that its reruns are held to.
 */
public final class ShuffleCounts {
    private final Routes routes;
    private final BucketCounts buckets;
    private final Map<Integer, NavigableMap<Integer, ShuffleBlock>> parcelsBySlot = new HashMap<>();
    private final Map<Long, HotKeyValue> sightings = new HashMap<>();
    private final Reading[] readings;
    private final long[] rowsRead = new long[2];
    private final long[] rowsDropped = new long[2];
    private final long[] bytesRouted = new long[2];

    /** What a mapper read, and the worker that last ran it, which holds its parcels. */
    public record Reading(String worker, long rows, long bytes) {}

    public ShuffleCounts(Routes routes, int mappers) {
        this.routes = routes;
        buckets = new BucketCounts(routes, mappers);
        readings = new Reading[mappers];
    }

    public synchronized void add(String worker, MapReport report) {
        boolean first = readings[report.mapper()] == null;
        readings[report.mapper()] = new Reading(worker, report.rowsRead(), report.bytesRead());
        if (first) {
            report.sightings().forEach((hash, seen) -> sightings.merge(hash, seen, HotKeyValue::and));
            report.dominantKeys().forEach(buckets::addDominantKey);
            for (Side side : Side.values()) {
                add(side, report.mapper(), report.sent().on(side));
            }
        }
    }

    private void add(Side side, int mapper, MapReport.Sent sent) {
        rowsRead[side.ordinal()] += sent.rowsRead();
        rowsDropped[side.ordinal()] += sent.rowsDropped();
        for (int i = 0; i < sent.slots().length; i++) {
            int slot = sent.slots()[i];
            bytesRouted[side.ordinal()] += sent.tally(i).bytes();
            if (slot < routes.buckets()) {
                buckets.add(side, mapper, slot, sent.tally(i));
            } else {
                parcelsBySlot
                        .computeIfAbsent(slot, any -> new TreeMap<>())
                        .put(
                                mapper,
                                new ShuffleBlock(
                                        new ShuffleBlock.Id(slot, mapper),
                                        sent.tally(i),
                                        sent.spreads().getOrDefault(slot, BandStats.NONE)));
            }
        }
    }

    public Routes routes() {
        return routes;
    }

    public synchronized List<Reading> readings() {
        return List.of(readings);
    }

    public boolean isOnOneWorker() {
        return readings().stream().map(Reading::worker).distinct().count() == 1;
    }

    public String holder(ShuffleBlock parcel) {
        return holder(parcel.id().mapper());
    }

    public synchronized String holder(int mapper) {
        return readings[mapper].worker();
    }

    public long rowsRead(Side side) {
        return rowsRead[side.ordinal()];
    }

    public long rowsDropped(Side side) {
        return rowsDropped[side.ordinal()];
    }

    public long bytesRouted() {
        return Arrays.stream(bytesRouted).sum();
    }

    public double meanRowBytes(Side side) {
        return (double) bytesRouted[side.ordinal()] / (double) Math.max(1, rowsRead(side) - rowsDropped(side));
    }

    public String label(long hash) {
        return sightings.containsKey(hash) ? sightings.get(hash).label() : "";
    }

    /** Whether all the rows on a hot route, of both sides, are known to have the same key. */
    public boolean isOneKey(long hash) {
        return sightings.containsKey(hash) && sightings.get(hash).isOneKey();
    }

    public BucketCounts buckets() {
        return buckets;
    }

    public List<ShuffleBlock> parcels(int slot) {
        return parcels(new Span(slot, 0, readings.length));
    }

    /** None for a bucket, whose parcels are only summed up. */
    public List<ShuffleBlock> parcels(Span span) {
        return List.copyOf(parcelsBySlot
                .getOrDefault(span.slot(), Collections.emptyNavigableMap())
                .subMap(span.fromMapper(), span.toMapper())
                .values());
    }

    /** The parcels that were given to {@link #fetch}, which puts the left side's first. */
    public Both<List<ShuffleBlock>> parcels(Fetch fetch) {
        List<ShuffleBlock> all =
                fetch.spans().stream().flatMap(span -> parcels(span).stream()).toList();
        int left = 0;
        for (long rows = 0; rows < fetch.expected().left().rows(); left++) {
            rows += all.get(left).rows();
        }
        return new Both<>(all.subList(0, left), all.subList(left, all.size()));
    }

    /** The bytes that this worker must get from others. A bucket counts in full. */
    public long bytesSent(Fetch fetch, String worker) {
        return fetch.bytes()
                - fetch.spans().stream()
                        .flatMap(span -> parcels(span).stream())
                        .filter(parcel -> holder(parcel).equals(worker))
                        .mapToLong(parcel -> parcel.tally().bytes())
                        .sum();
    }

    public List<ShuffleBlock> parcels(Routes.Lanes lanes) {
        return IntStream.range(lanes.firstSlot(), lanes.firstSlot() + lanes.count())
                .boxed()
                .flatMap(slot -> parcels(slot).stream())
                .toList();
    }

    /** Fetches exactly these parcels, in as few spans as can be. */
    public Fetch fetch(Both<List<ShuffleBlock>> parcels) {
        List<Span> spans = new ArrayList<>(spans(parcels.left()));
        spans.addAll(spans(parcels.right()));
        return new Fetch(
                routes.round(),
                spans,
                parcels.left().size() + parcels.right().size(),
                parcels.map(ShuffleCounts::total));
    }

    public Fetch fetch(Side side, List<ShuffleBlock> parcels) {
        return fetch(Both.of(each -> each == side ? parcels : List.of()));
    }

    public static RowStats total(List<ShuffleBlock> parcels) {
        RowStats total = RowStats.NONE;
        for (ShuffleBlock parcel : parcels) {
            total = total.plus(parcel.tally());
        }
        return total;
    }

    private List<Span> spans(List<ShuffleBlock> parcels) {
        List<Span> spans = new ArrayList<>();
        parcels.stream()
                .map(ShuffleBlock::id)
                .sorted(Comparator.comparingInt(ShuffleBlock.Id::slot).thenComparingInt(ShuffleBlock.Id::mapper))
                .forEachOrdered(id -> {
                    int last = spans.size() - 1;
                    boolean adjacent = last >= 0
                            && spans.get(last).slot() == id.slot()
                            && parcelsBySlot.get(id.slot()).lowerKey(id.mapper()) + 1
                                    == spans.get(last).toMapper();
                    int from = adjacent ? spans.remove(last).fromMapper() : id.mapper();
                    spans.add(new Span(id.slot(), from, id.mapper() + 1));
                });
        return spans;
    }
}
