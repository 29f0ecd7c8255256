package io.evenjoin.core.simulation;

import static io.evenjoin.core.batch.Side.LEFT;
import static io.evenjoin.core.batch.Side.RIGHT;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A simulated cluster of one-core workers that moves no rows: mappers and tiles report the counts that they would have.
 * The driver's side is all real, so it can be tried at a size that no test could hold. Every row of a key that has
 * partners finds one.
 */
final class CountingCluster implements Stages {
    private static final long MAX_MAPPER_ROWS = 16_000_000;

    final RowAccounting accounting;
    final Traffic traffic = new Traffic();
    private final JoinSpec spec;
    private final TableCounts tables;
    private final Both<Integer> mappers;
    private final Scheduler scheduler;
    private final Map<Integer, List<KeyCount>> deferredByBucket = new HashMap<>();
    private Map<Integer, List<KeyCount>> keysByBucket;
    private ShuffleCounts counts;
    private long refetchedBytes;

    /** A task writes one file for each 2^31 rows or part of that. Its files of over 512 MB are left out. */
    long files;

    CountingCluster(JoinSpec spec, TableCounts tables) {
        this(spec, tables, new Random(1).doubles(spec.tuning().cores(), 0.5, 1).toArray(), Scheduler.Cap.LOWEST);
    }

    /** @param speeds of each worker, which all have the same number of cores */
    CountingCluster(JoinSpec spec, TableCounts tables, double[] speeds, Scheduler.Cap cap) {
        this.spec = spec;
        this.tables = tables;
        int cores = spec.tuning().cores();
        accounting = new RowAccounting(spec);
        mappers = tables.rows().map(rows -> (int) (1 + rows / cores / MAX_MAPPER_ROWS) * cores);
        scheduler = new Scheduler(speeds, cores / speeds.length, cap, accounting.loads());
    }

    CountingCluster run() {
        Planner planner = new Planner(spec, Both.of(side -> (double) CountingMapper.ROW_BYTES));
        Rounds.run(planner, tables.profile(mappers), this, accounting);
        return this;
    }

    double sentRatio() {
        return accounting.sentRatio(refetchedBytes);
    }

    double loadRatio() {
        return scheduler.loadRatio();
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        Map<Long, KeyCount> cold = tables.keys().stream().collect(toMap(KeyCount::hash, key -> key));
        List<KeyCount> hot = routes.hotRoutes().stream()
                .map(route -> cold.remove(route.hash()))
                .toList();
        keysByBucket = cold.values().stream().collect(groupingBy(key -> Key.reduce(key.hash(), routes.buckets())));
        Both<long[]> bucketRows = Both.of(side -> bucketRows(side, routes.buckets()));
        List<TaskCost> costs = new ArrayList<>();
        for (Side side : Side.values()) {
            costs.addAll(Collections.nCopies(
                    mappers.on(side), new TaskCost(tables.rows().on(side) / mappers.on(side), 0, List.of())));
        }
        counts = new ShuffleCounts(routes, costs.size());
        scheduler.run(costs, (index, worker) -> {
            Side side = index < mappers.left() ? LEFT : RIGHT;
            CountingMapper mapper = new CountingMapper(index, spec.band().exists());
            long read = 0;
            for (int key = 0; key < hot.size(); key++) {
                long rows = evenPart(hot.get(key).rows(side), mappers.on(side), index);
                mapper.route(routes.hotRoutes().get(key), side, rows);
                read += rows;
            }
            for (int bucket = 0; bucket < routes.buckets(); bucket++) {
                long rows = evenPart(bucketRows.on(side)[bucket], mappers.on(side), index);
                mapper.put(side, bucket, rows);
                read += rows;
            }
            counts.add(worker, mapper.report(new Both<>(side.of(read, 0L), side.of(0L, read))));
            return (double) read;
        });
        return counts;
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        Map<Long, Routes.HotRoute> byHash = routes.hotRoutes().stream().collect(toMap(Routes.HotRoute::hash, it -> it));
        ShuffleCounts next = new ShuffleCounts(routes, sources.size());
        scheduler.run(sources.stream().map(Source::cost).toList(), (index, worker) -> {
            Fetch fetch = sources.get(index).fetch();
            CountingMapper mapper = new CountingMapper(index, spec.band().exists());
            for (KeyCount key : keysIn(fetch)) {
                for (Side side : Side.values()) {
                    mapper.route(byHash.get(key.hash()), side, key.rows(side));
                }
            }
            if (!sources.get(index).cost().locations().contains(worker)) {
                traffic.add(worker, fetch.spans().size(), locations(fetch));
                refetchedBytes += fetch.bytes();
            }
            next.add(worker, mapper.report(fetch.expected().map(RowStats::rows)));
            return (double) fetch.rows();
        });
        counts = next;
        return counts;
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        Finished[] finished = new Finished[tasks.size()];
        scheduler.run(tasks.stream().map(Task::cost).toList(), (index, worker) -> {
            Task task = tasks.get(index);
            List<Fetch> fetches = task.units().stream().map(WorkUnit::fetch).toList();
            traffic.add(
                    worker,
                    fetches.stream().mapToInt(fetch -> fetch.spans().size()).sum(),
                    fetches.stream().flatMap(fetch -> locations(fetch).stream()).toList());
            finished[index] = new Finished(
                    worker,
                    task.units().stream()
                            .map(tile -> tile instanceof WorkUnit.Bucket bucket ? outcome(bucket) : outcome(tile))
                            .toList());
            files += (long) Math.ceil(task.cost().pairs() / Integer.MAX_VALUE);
            return task.cost().load();
        });
        return List.of(finished);
    }

    private long[] bucketRows(Side side, int buckets) {
        long cold = tables.rows().on(side) - rows(tables.keys(), side);
        return IntStream.range(0, buckets)
                .mapToLong(bucket ->
                        evenPart(cold, buckets, bucket) + rows(keysByBucket.getOrDefault(bucket, List.of()), side))
                .toArray();
    }

    /** A cold row has one partner. */
    private TileOutcome outcome(WorkUnit.Bucket bucket) {
        int partition = bucket.fetch().spans().get(0).partition();
        List<KeyCount> keys = keysByBucket.getOrDefault(partition, List.of());
        List<KeyCount> heavy = keys.stream()
                .filter(key -> pairs(key) > bucket.budget().keyOutput().rows())
                .toList();
        deferredByBucket.put(partition, heavy);
        Both<Long> received = bucket.fetch().expected().map(RowStats::rows);
        double keptPairs = keys.stream()
                .filter(key -> !heavy.contains(key))
                .mapToDouble(this::pairs)
                .sum();
        return new TileOutcome(
                received.left() - rows(keys, LEFT) + (long) keptPairs,
                Both.of(side -> new TileOutcome.Rows(
                        received.on(side), 0, received.on(side) - rows(heavy, side), rows(heavy, side))),
                Map.of(),
                heavy,
                0,
                PackedRowCounts.NONE,
                0,
                0,
                TileOutcome.Remainder.NONE);
    }

    private TileOutcome outcome(WorkUnit tile) {
        Both<Long> received = tile.fetch().expected().map(RowStats::rows);
        Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
        if (!tile.owns(LEFT) || !tile.owns(RIGHT)) {
            Map<Long, RoaringBitmap> byRows = new HashMap<>();
            blocks(tile.fetch())
                    .forEach(block -> matched.put(
                            block.id(),
                            byRows.computeIfAbsent(block.rows(), rows -> RoaringBitmap.bitmapOfRange(0, rows))));
        }
        return new TileOutcome(
                spec.band().exists()
                        ? CountingMapper.pairsInWindow(blocks(tile.fetch()))
                        : received.left() * received.right(),
                Both.of(side -> new TileOutcome.Rows(received.on(side), 0, tile.owns(side) ? received.on(side) : 0, 0)),
                matched,
                List.of(),
                0,
                new PackedRowCounts(
                        tile instanceof WorkUnit.Packed ? tile.fetch().rows() : 0, BigInteger.ZERO),
                0,
                0,
                TileOutcome.Remainder.NONE);
    }

    private List<KeyCount> keysIn(Fetch fetch) {
        int partition = fetch.spans().get(0).partition();
        if (partition < counts.routes().buckets()) {
            return deferredByBucket.get(partition);
        }
        Both<Long> rows = fetch.expected().map(RowStats::rows);
        return counts.routes().hotRoutes().stream()
                .dropWhile(route -> route.subPartitions().right().firstPartition()
                                + route.subPartitions().right().count()
                        <= partition)
                .limit(1)
                .map(route -> new KeyCount(route.hash(), rows.left(), rows.right()))
                .toList();
    }

    private List<String> locations(Fetch fetch) {
        return fetch.spans().get(0).partition() < counts.routes().buckets()
                ? counts.mapperInputs().stream()
                        .map(ShuffleCounts.MapperInput::worker)
                        .toList()
                : blocks(fetch).stream().map(counts::location).toList();
    }

    private List<ShuffleBlock> blocks(Fetch fetch) {
        return fetch.spans().stream()
                .flatMap(span -> counts.blocks(span).stream())
                .toList();
    }

    private double pairs(KeyCount key) {
        return spec.pairs(key.leftRows(), key.rightRows());
    }

    private static long rows(List<KeyCount> keys, Side side) {
        return keys.stream().mapToLong(key -> key.rows(side)).sum();
    }

    private static long evenPart(long total, int parts, int part) {
        return (total + part % parts) / parts;
    }
}
