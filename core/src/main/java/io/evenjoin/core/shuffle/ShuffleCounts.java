package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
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
 * routing is planned from these counts. A mapper's first report stands, and its reruns are checked against it.
 */
public final class ShuffleCounts {
    private static final String ANYWHERE = "";

    private final Routes routes;
    private final boolean located;
    private final BucketCounts buckets;
    private final Map<Integer, NavigableMap<Integer, ShuffleBlock>> blocksByPartition = new HashMap<>();
    private final Map<Long, HotKeyValue> hotKeyValues = new HashMap<>();
    private final MapperInput[] mapperInputs;
    private final long[] checksumByMapper;
    private final long[] rowsRead = new long[2];
    private final long[] rowsDropped = new long[2];
    private final long[] bytesRouted = new long[2];
    private List<Volume> splits = List.of();
    private final long[] maxRowBytes = new long[2];
    private boolean rerunDiffered;

    /** What a mapper read, and the worker that last ran it, which has its shuffle blocks. */
    public record MapperInput(String worker, long rows, long bytes) {}

    public ShuffleCounts(Routes routes, int mappers) {
        this(routes, mappers, true);
    }

    /** @param located whether plans may depend on where the mappers ran, which differs from run to run */
    public ShuffleCounts(Routes routes, int mappers, boolean located) {
        this.located = located;
        this.routes = routes;
        buckets = new BucketCounts(routes, mappers);
        mapperInputs = new MapperInput[mappers];
        checksumByMapper = new long[mappers];
    }

    public synchronized void add(String worker, MapReport report) {
        boolean first = mapperInputs[report.mapper()] == null;
        mapperInputs[report.mapper()] = new MapperInput(worker, report.rowsRead(), report.bytesRead());
        rerunDiffered |= !first && checksumByMapper[report.mapper()] != report.checksum();
        if (first) {
            checksumByMapper[report.mapper()] = report.checksum();
            report.hotKeyValues().forEach((hash, seen) -> hotKeyValues.merge(hash, seen, HotKeyValue::and));
            report.dominantKeys().forEach(buckets::addDominantKey);
            for (Side side : Side.values()) {
                add(side, report.mapper(), report.sent().on(side));
            }
        }
    }

    private void add(Side side, int mapper, MapReport.Sent sent) {
        rowsRead[side.ordinal()] += sent.rowsRead();
        rowsDropped[side.ordinal()] += sent.rowsDropped();
        maxRowBytes[side.ordinal()] = Math.max(maxRowBytes[side.ordinal()], sent.maxRowBytes());
        for (int i = 0; i < sent.partitions().length; i++) {
            int partition = sent.partitions()[i];
            bytesRouted[side.ordinal()] += sent.stats(i).bytes();
            if (partition < routes.buckets()) {
                buckets.add(side, mapper, partition, sent.stats(i));
            } else {
                blocksByPartition
                        .computeIfAbsent(partition, any -> new TreeMap<>())
                        .put(
                                mapper,
                                new ShuffleBlock(
                                        new ShuffleBlock.Id(partition, mapper),
                                        sent.stats(i),
                                        sent.bandStats().getOrDefault(partition, BandStats.NONE)));
            }
        }
    }

    /** Whether a mapper's rerun wrote other blocks than those that were counted, so that fetching them would fail. */
    public synchronized boolean rerunDiffered() {
        return rerunDiffered;
    }

    public Routes routes() {
        return routes;
    }

    public synchronized List<MapperInput> mapperInputs() {
        return List.of(mapperInputs);
    }

    /** Notes what each mapper's split holds before its filter, as far as that is known. */
    public synchronized void scanned(List<Volume> byMapper) {
        splits = byMapper;
    }

    /** Like {@link #mapperInputs}, with the rows that a mapper has scanned and its filter has removed. */
    public synchronized List<MapperInput> mapperLoads() {
        List<MapperInput> loads = new ArrayList<>(mapperInputs());
        for (int mapper = 0; mapper < splits.size(); mapper++) {
            MapperInput kept = loads.get(mapper);
            Volume removed = splits.get(mapper).without((double) kept.rows());
            loads.set(
                    mapper,
                    new MapperInput(
                            kept.worker(), kept.rows() + (long) removed.rows(), kept.bytes() + (long) removed.bytes()));
        }
        return loads;
    }

    public boolean isOnOneWorker() {
        return located
                && mapperInputs().stream().map(MapperInput::worker).distinct().count() == 1;
    }

    public String location(ShuffleBlock block) {
        return location(block.id().mapper());
    }

    public synchronized String location(int mapper) {
        return located ? mapperInputs[mapper].worker() : ANYWHERE;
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

    /** Returns an upper bound on the size of a left and a right row together. */
    public long maxPairBytes() {
        return Arrays.stream(maxRowBytes).sum();
    }

    /** Describes a hot key of this round for the job's report. */
    public HotKey describe(KeyCount key, KeyPath path, boolean broadcast, Both<Integer> chunks) {
        String label = hotKeyValues.containsKey(key.hash())
                ? hotKeyValues.get(key.hash()).label()
                : "";
        return new HotKey(
                label,
                key.hash(),
                key.leftRows(),
                key.rightRows(),
                path,
                broadcast,
                chunks.left(),
                chunks.right(),
                routes.round());
    }

    /** Whether all the rows on a hot route, of both sides, are known to have the same key. */
    public boolean isOneKey(long hash) {
        return hotKeyValues.containsKey(hash) && hotKeyValues.get(hash).isOneKey();
    }

    /** Whether that holds for every hot route. */
    public boolean hasOneKeyOnEachRoute() {
        return hotKeyValues.values().stream().allMatch(HotKeyValue::isOneKey);
    }

    public BucketCounts buckets() {
        return buckets;
    }

    public List<ShuffleBlock> blocks(int partition) {
        return blocks(new Span(partition, 0, mapperInputs.length));
    }

    /** Returns the blocks of a span. It returns none for a bucket, of which only sums are kept. */
    public List<ShuffleBlock> blocks(Span span) {
        return List.copyOf(blocksByPartition
                .getOrDefault(span.partition(), Collections.emptyNavigableMap())
                .subMap(span.fromMapper(), span.toMapper())
                .values());
    }

    /** Returns the blocks that a fetch was made from. It relies on {@link #fetch} putting the left side's first. */
    public Both<List<ShuffleBlock>> blocks(Fetch fetch) {
        List<ShuffleBlock> all =
                fetch.spans().stream().flatMap(span -> blocks(span).stream()).toList();
        int left = 0;
        for (long rows = 0; rows < fetch.expected().left().rows(); left++) {
            rows += all.get(left).rows();
        }
        return new Both<>(all.subList(0, left), all.subList(left, all.size()));
    }

    /** Returns the bytes that this worker must fetch from others. A bucket counts in full. */
    public synchronized long bytesSent(Fetch fetch, String worker) {
        return fetch.bytes()
                - fetch.spans().stream()
                        .flatMap(span -> blocks(span).stream())
                        .filter(block ->
                                mapperInputs[block.id().mapper()].worker().equals(worker))
                        .mapToLong(block -> block.stats().bytes())
                        .sum();
    }

    public List<ShuffleBlock> blocks(Routes.SubPartitions subPartitions) {
        return IntStream.range(subPartitions.firstPartition(), subPartitions.firstPartition() + subPartitions.count())
                .boxed()
                .flatMap(partition -> blocks(partition).stream())
                .toList();
    }

    /** Returns a fetch of exactly these blocks, in as few spans as possible. */
    public Fetch fetch(Both<List<ShuffleBlock>> blocks) {
        List<Span> spans = new ArrayList<>(spans(blocks.left()));
        spans.addAll(spans(blocks.right()));
        return new Fetch(
                routes.round(), spans, blocks.left().size() + blocks.right().size(), blocks.map(ShuffleCounts::total));
    }

    public Fetch fetch(Side side, List<ShuffleBlock> blocks) {
        return fetch(Both.of(each -> each == side ? blocks : List.of()));
    }

    public static RowStats total(List<ShuffleBlock> blocks) {
        RowStats total = RowStats.NONE;
        for (ShuffleBlock block : blocks) {
            total = total.plus(block.stats());
        }
        return total;
    }

    private List<Span> spans(List<ShuffleBlock> blocks) {
        List<Span> spans = new ArrayList<>();
        blocks.stream()
                .map(ShuffleBlock::id)
                .sorted(Comparator.comparingInt(ShuffleBlock.Id::partition).thenComparingInt(ShuffleBlock.Id::mapper))
                .forEachOrdered(id -> {
                    int last = spans.size() - 1;
                    boolean adjacent = last >= 0
                            && spans.get(last).partition() == id.partition()
                            && blocksByPartition.get(id.partition()).lowerKey(id.mapper()) + 1
                                    == spans.get(last).toMapper();
                    int from = adjacent ? spans.remove(last).fromMapper() : id.mapper();
                    spans.add(new Span(id.partition(), from, id.mapper() + 1));
                });
        return spans;
    }
}
