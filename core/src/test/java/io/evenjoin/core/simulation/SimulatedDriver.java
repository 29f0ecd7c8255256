package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.WorkUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.lang3.SerializationUtils;
import org.roaringbitmap.RoaringBitmap;

/**
 * The driver's real side of a full join of wide rows, with mappers and tasks that only report counts. The right table has
 * nine tenths of the rows, and its key number i has 1% / i of those, and three partners. The profile is exact. Spark's own
 * work for each task is left out.
 */
final class SimulatedDriver implements Stages {
    private static final int ROW_BYTES = 250;
    private static final int FREQUENT_KEYS = 20_000;
    private static final int REPORTS_PER_SAMPLE = 100;

    private final JoinSpec spec;
    private final TableCounts tables;

    /** The worker on which each scan task runs. */
    IntFunction<String> scanWorker;

    /** Runs where the driver holds most. Its time is not counted. */
    Runnable atPeak = () -> {};

    List<Source> sources = List.of();
    List<Task> tasks = List.of();
    ShuffleCounts counts;
    long blocks;
    long reportBytes;

    /** The time for adding up reports, which passes while other mappers run. */
    long addingNanos;

    /** The time between and after the stages, in which the cluster waits. */
    long planningNanos;

    private long stageEnd;

    SimulatedDriver(int hosts, int executorsEach, int coresEach, double bytes, boolean fixedOrder) {
        int workers = hosts * executorsEach;
        int cores = workers * coresEach;
        Tuning tuning = new Tuning(
                        cores,
                        2L << 30,
                        4096,
                        4096,
                        64,
                        4,
                        Tuning.usualMaxBuckets(cores),
                        fixedOrder,
                        workers,
                        Long.MAX_VALUE)
                .with(HostShuffle.of(HostShuffle.Mode.AUTO, hosts, cores));
        spec = new Job(JoinType.FULL, Condition.NONE, false, tuning, null).spec();
        long tenth = (long) (bytes / ROW_BYTES / 10);
        tables = new TableCounts(
                new Both<>(tenth, 9 * tenth),
                IntStream.rangeClosed(1, FREQUENT_KEYS)
                        .mapToObj(i -> new KeyCount(Key.mix(i), 3, 9 * tenth / 100 / i))
                        .toList());
        scanWorker = mapper -> mapper % workers + "@host" + mapper % hosts;
    }

    SimulatedDriver run() {
        stageEnd = System.nanoTime();
        Rounds.run(
                new Planner(spec, Both.of(side -> (double) ROW_BYTES)),
                new Profile(tables.rows(), new Both<>(0L, 0L), tables.keys()),
                this,
                new RowAccounting(spec));
        beginStage();
        return this;
    }

    long blocksPerCore() {
        return blocks / spec.tuning().cores();
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        beginStage();
        Both<Integer> scans = tables.rows()
                .map(rows -> ScanTasks.count(new Volume(1, ROW_BYTES).times((double) rows), 1, spec.tuning()));
        counts = new ShuffleCounts(
                routes, scans.left() + scans.right(), !spec.tuning().fixedOrder());
        EvenMappers mappers = new EvenMappers(tables, ROW_BYTES, routes, 0, 1);
        for (int mapper = 0; mapper < scans.left() + scans.right(); mapper++) {
            Side side = mapper < scans.left() ? Side.LEFT : Side.RIGHT;
            MapReport report = mappers.report(
                    mapper, Both.of(each -> each == side ? tables.rows().on(side) / scans.on(side) : 0));
            add(scanWorker.apply(mapper), withoutDropped(report));
        }
        return endStage(counts);
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> ofMappers) {
        beginStage();
        if (routes.round() != 1) {
            throw new AssertionError("A second round is not simulated");
        }
        sources = ofMappers;
        int ranges = counts.routes().buckets();
        counts = new ShuffleCounts(routes, sources.size(), !spec.tuning().fixedOrder());
        Map<Integer, EvenMappers> byRange = new HashMap<>();
        for (int mapper = 0; mapper < sources.size(); mapper++) {
            Source source = sources.get(mapper);
            EvenMappers mappers = byRange.computeIfAbsent(
                    source.fetch().spans().get(0).partition(),
                    range -> new EvenMappers(tables, ROW_BYTES, routes, range, ranges));
            add(
                    source.cost().locations().get(0),
                    mappers.report(mapper, source.fetch().expected().map(RowStats::rows)));
        }
        return endStage(counts);
    }

    @Override
    public List<Finished> join(String stage, List<Task> ofStage) {
        beginStage();
        tasks = ofStage;
        List<Finished> finished = new ArrayList<>();
        for (Task task : tasks) {
            finished.add(new Finished(
                    scanWorker.apply(finished.size()),
                    task.units().stream().map(this::outcome).toList()));
        }
        return endStage(finished);
    }

    private TileOutcome outcome(WorkUnit unit) {
        Both<Long> received = unit.fetch().expected().map(RowStats::rows);
        Map<ShuffleBlock.Id, RoaringBitmap> matched = new HashMap<>();
        for (Side side : Side.values()) {
            if (!unit.owns(side)) {
                counts.blocks(unit.fetch())
                        .on(side)
                        .forEach(block -> matched.put(block.id(), RoaringBitmap.bitmapOfRange(0, block.rows())));
            }
        }
        return new TileOutcome(
                unit instanceof WorkUnit.Chunks ? received.left() * received.right() : received.left(),
                Both.of(side -> new TileOutcome.Rows(received.on(side), 0, unit.owns(side) ? received.on(side) : 0, 0)),
                matched,
                List.of(),
                0,
                PackedRowCounts.NONE,
                0,
                0,
                TileOutcome.Remainder.NONE);
    }

    private static MapReport withoutDropped(MapReport report) {
        Both<MapReport.Sent> all = report.sent()
                .map(sent -> new MapReport.Sent(
                        sent.rowsRead() - sent.rowsDropped(), 0, ROW_BYTES, sent.partitions(), sent.stats(), Map.of()));
        return new MapReport(report.mapper(), report.bytesRead(), all, report.hotKeyValues(), Map.of());
    }

    private void add(String worker, MapReport report) {
        BitSet partitions = new BitSet(counts.routes().partitions());
        for (Side side : Side.values()) {
            for (int partition : report.sent().on(side).partitions()) {
                partitions.set(partition);
            }
        }
        blocks += partitions.cardinality();
        if (report.mapper() % REPORTS_PER_SAMPLE == 0) {
            reportBytes += (long) REPORTS_PER_SAMPLE * SerializationUtils.serialize(report).length;
        }
        long start = System.nanoTime();
        counts.add(worker, report);
        addingNanos += System.nanoTime() - start;
    }

    private void beginStage() {
        planningNanos += System.nanoTime() - stageEnd;
    }

    private <T> T endStage(T result) {
        atPeak.run();
        stageEnd = System.nanoTime();
        return result;
    }
}
