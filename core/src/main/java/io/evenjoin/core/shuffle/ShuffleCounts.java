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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The exact content of one round's shuffle, gathered on the driver from the mappers' reports. Everything after the
 * routing is planned from these counts. A mapper's first report stands, and its reruns are checked against it.
 */
public final class ShuffleCounts {
    private static final String ANYWHERE = "";

    /** With more partitions, Spark keeps only the average size of most of a mapper's blocks. */
    private static final int ACCURATELY_SIZED_PARTITIONS = 2000;

    /**
     * Spark limits a reader's bytes in flight by that average, and so might fetch all the large blocks of a span at once.
     * A span therefore ends once its blocks have this many bytes beyond {@link #SMALL_BLOCK_BYTES} each.
     */
    private static final long MAX_HIDDEN_BYTES = 16 << 20;

    private static final long SMALL_BLOCK_BYTES = 2 << 20;

    private final Routes routes;
    private final boolean located;
    private final BucketCounts buckets;
    private final Map<Integer, SubPartitionCounts> blocksByPartition = new HashMap<>();
    private final Map<Long, HotKeyValue> hotKeyValues = new HashMap<>();
    private final AtomicReferenceArray<MapperInput> mapperInputs;
    private final long[] checksumByMapper;
    private final long[] rowsRead = new long[2];
    private final long[] rowsDropped = new long[2];
    private final long[] rowsOfOtherKeys = new long[2];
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
        mapperInputs = new AtomicReferenceArray<>(mappers);
        checksumByMapper = new long[mappers];
    }

    public synchronized void add(String worker, MapReport report) {
        MapperInput input = new MapperInput(worker, report.rowsRead(), report.bytesRead());
        boolean first = mapperInputs.getAndSet(report.mapper(), input) == null;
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
        rowsOfOtherKeys[side.ordinal()] += sent.rowsOfOtherKeys();
        maxRowBytes[side.ordinal()] = Math.max(maxRowBytes[side.ordinal()], sent.maxRowBytes());
        bytesRouted[side.ordinal()] += sent.bytes();
        int firstHot = sent.partitionsBelow(routes.buckets());
        buckets.add(side, mapper, sent, firstHot);
        for (int i = firstHot; i < sent.partitions().length; i++) {
            int partition = sent.partitions()[i];
            BandStats band = sent.bandStats().get(partition);
            blocksByPartition
                    .computeIfAbsent(partition, SubPartitionCounts::new)
                    .add(
                            mapper,
                            sent.stats(i),
                            band == null ? null : band.thinned(sent.stats(i).rows(), mapperInputs.length()));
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
        return IntStream.range(0, mapperInputs.length())
                .mapToObj(mapperInputs::get)
                .collect(Collectors.toUnmodifiableList());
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

    public String location(int mapper) {
        return located ? mapperInputs.get(mapper).worker() : ANYWHERE;
    }

    public long rowsRead(Side side) {
        return rowsRead[side.ordinal()];
    }

    public long rowsDropped(Side side) {
        return rowsDropped[side.ordinal()];
    }

    /** Those of the dropped rows that are outside the {@link Routes#keys}. */
    public long rowsOfOtherKeys(Side side) {
        return rowsOfOtherKeys[side.ordinal()];
    }

    public long rowsRouted(Side side) {
        return rowsRead(side) - rowsDropped(side);
    }

    public long bytesRouted() {
        return Arrays.stream(bytesRouted).sum();
    }

    public double meanRowBytes(Side side) {
        return (double) bytesRouted[side.ordinal()] / (double) Math.max(1, rowsRouted(side));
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
        return blocks(new Span(partition, 0, mapperInputs.length()));
    }

    /** Returns the blocks of a span. It returns none for a bucket, of which only sums are kept. */
    public List<ShuffleBlock> blocks(Span span) {
        SubPartitionCounts all = blocksByPartition.get(span.partition());
        return all == null ? List.of() : all.blocks(span.fromMapper(), span.toMapper());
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
                                mapperInputs.get(block.id().mapper()).worker().equals(worker))
                        .mapToLong(block -> block.stats().bytes())
                        .sum();
    }

    public List<ShuffleBlock> blocks(Routes.SubPartitions subPartitions) {
        return new ConcatenatedBlocks(IntStream.range(0, subPartitions.count())
                .mapToObj(index -> blocks(subPartitions.firstPartition() + index))
                .toList());
    }

    /** Returns a fetch of exactly these blocks, in few spans. */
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
        List<ShuffleBlock> sorted = new ArrayList<>(blocks);
        sorted.sort(Comparator.comparingLong(block ->
                (long) block.id().partition() << Integer.SIZE | block.id().mapper()));
        long maxHidden = routes.partitions() > ACCURATELY_SIZED_PARTITIONS ? MAX_HIDDEN_BYTES : Long.MAX_VALUE;
        List<Span> spans = new ArrayList<>();
        for (int to = 0; to < sorted.size(); ) {
            ShuffleBlock.Id first = sorted.get(to).id();
            long hidden = 0;
            do {
                hidden += Math.max(0, sorted.get(to++).stats().bytes() - SMALL_BLOCK_BYTES);
            } while (to < sorted.size()
                    && hidden < maxHidden
                    && areAdjacent(sorted.get(to - 1).id(), sorted.get(to).id()));
            spans.add(new Span(
                    first.partition(), first.mapper(), sorted.get(to - 1).id().mapper() + 1));
        }
        return spans;
    }

    private boolean areAdjacent(ShuffleBlock.Id first, ShuffleBlock.Id second) {
        SubPartitionCounts all = blocksByPartition.get(first.partition());
        return first.partition() == second.partition()
                && (first.mapper() + 1 == second.mapper()
                        || all.blocksBefore(first.mapper()) + 1 == all.blocksBefore(second.mapper()));
    }
}
