package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.join.DeferredRows;
import io.evenjoin.core.join.SemiJoinReduction;
import io.evenjoin.core.join.SpillableBuffer;
import io.evenjoin.core.join.TaskResources;
import io.evenjoin.core.join.TileJoin;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.round.LazyStages;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.StreamedFetch;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.core.task.WorkUnit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A simulated cluster that runs the real mappers and kernels. Frames arrive in any order, and mappers run again. */
final class MemoryCluster implements Stages {
    private static final double PAIR_TIME = 0.01;

    private final Job job;
    private final JoinSpec spec;
    private final Random random;
    private final Path spills;
    private final Consumer<OutputBatch> result;
    private final RowAccounting accounting;
    private final Scheduler scheduler;
    private final Scheduler consumer;
    /** The frames of each shuffle, by round and then by partition. */
    private final Map<Integer, Map<Integer, List<Frame>>> shuffles = new HashMap<>();

    private final Set<CodePath> paths = EnumSet.noneOf(CodePath.class);
    private Function<Routes, ShuffleCounts> firstShuffle = this::routeTables;
    private UnaryOperator<WorkUnit.Scan> scans = scan -> scan;
    private String mappingWorker;
    private int reductions;
    private final Map<Fetch, List<Frame>> deferredRows = new HashMap<>();
    private boolean keptDeferredRows;

    /** @param speeds one for each worker */
    MemoryCluster(Job job, double[] speeds, Random random, Path spills, Consumer<OutputBatch> result) {
        this.job = job;
        this.random = random;
        this.spills = spills;
        this.result = result;
        spec = job.spec();
        accounting = new RowAccounting(spec);
        scheduler = new Scheduler(speeds, job.tuning().cores() / speeds.length, Scheduler.Cap.LAST, accounting.loads());
        consumer = new Scheduler(speeds, job.tuning().cores() / speeds.length, Scheduler.Cap.NONE, accounting.loads());
    }

    void run(Profile profile) {
        LazyStages lazy = new LazyStages(spec, this, accounting, spec.filtered() && random.nextInt(4) == 0);
        Rounds.run(new Planner(spec, Both.of(side -> 60.0)), profile, spec.isLazy() ? lazy : this, accounting);
        consume(lazy.tasks());
        for (HotKey key : accounting.hotKeys()) {
            boolean cut = key.leftChunks() * key.rightChunks() > 1;
            cover(CodePath.HOT_IN_BOTH, key.leftChunks() > 1 && key.rightChunks() > 1);
            cover(
                    key.broadcast() ? CodePath.BROADCAST : CodePath.PARTIAL_REPLICATION,
                    cut && key.path() == KeyPath.HOT_IN_ONE);
        }
        cover(
                CodePath.COLD,
                accounting.counts().cold() > 0
                        || (!job.type().emitsPairs() && accounting.hotKeys().isEmpty()));
        cover(CodePath.THREE_ROUNDS, accounting.rounds() >= 3);
        cover(CodePath.SPILL, accounting.spilledBytes() > 0);
    }

    /** Has the first shuffle route what these mappers give, by their number and worker, in place of the tables. */
    void routeOnly(List<TaskCost> costs, List<Volume> scanned, BiFunction<Integer, String, List<Mapper.Input>> inputs) {
        firstShuffle = routes -> {
            ShuffleCounts counts = route(routes, costs, (mapper, resources) -> inputs.apply(mapper, mappingWorker));
            counts.scanned(scanned);
            return counts;
        };
    }

    /** Has the tasks scan something other than what was planned. */
    void alterScans(UnaryOperator<WorkUnit.Scan> change) {
        scans = change;
    }

    RowAccounting accounting() {
        return accounting;
    }

    Scheduler scheduler() {
        return scheduler;
    }

    Consumer<OutputBatch> result() {
        return result;
    }

    Set<CodePath> paths() {
        return paths;
    }

    long rowsCounted() {
        return accounting.counts().result().longValueExact();
    }

    double loadRatio() {
        return scheduler.loadRatio();
    }

    double byteLoadRatio() {
        return scheduler.byteLoadRatio();
    }

    boolean keptDeferredRows() {
        return keptDeferredRows;
    }

    boolean routedTwice() {
        return shuffles.containsKey(0);
    }

    /** Returns how many rounds began with a semi-join reduction. */
    int reductions() {
        return reductions;
    }

    int rounds() {
        return accounting.rounds();
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        return firstShuffle.apply(routes);
    }

    private ShuffleCounts routeTables(Routes routes) {
        cover(CodePath.RANGES_FROM_PROFILE, hasRanges(routes));
        List<TaskCost> costs = new ArrayList<>();
        List<Supplier<List<Mapper.Input>>> inputs = new ArrayList<>();
        for (Side side : Side.values()) {
            for (List<Row> file : job.tables().on(side).files()) {
                costs.add(new TaskCost(file.size(), 0, Table.bytes(file), List.of()));
                inputs.add(() ->
                        List.of(input(side, Table.batches(file, job.tuning().batchRows()))));
            }
        }
        return route(routes, costs, (mapper, resources) -> inputs.get(mapper).get());
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        cover(CodePath.RANGE_PARTITIONED, hasRanges(routes));
        reductions += sources.stream().anyMatch(Source::reduces) ? 1 : 0;
        cover(CodePath.HEAVY_BUCKET, Arrays.stream(routes.joinedBelow()).anyMatch(rank -> rank == 0));
        for (Source source : sources) {
            Both<Long> rows = source.fetch().expected().map(RowStats::rows);
            boolean isChunk = rows.left() == 0 || rows.right() == 0;
            cover(source.cost().locations().isEmpty() ? CodePath.GATHERED : CodePath.REPARTITIONED_IN_PLACE, isChunk);
        }
        return route(routes, sources.stream().map(Source::cost).toList(), (mapper, resources) -> {
            Fetch fetch = sources.get(mapper).fetch();
            if (StreamedFetch.reads(fetch)) {
                StreamedFetch rows =
                        new StreamedFetch(spec, fetch, framesOf(fetch).iterator());
                return Stream.of(Side.values())
                        .map(side -> input(side, rows.batches(side)))
                        .toList();
            }
            if (sources.get(mapper).keys() != null) {
                return deferredKeys(sources.get(mapper));
            }
            Both<SpillableBuffer> buffers = SpillableBuffer.receive(spec, fetch, read(fetch), resources);
            if (sources.get(mapper).reduces()) {
                SemiJoinReduction kept = new SemiJoinReduction(
                        spec,
                        job.condition()::retain,
                        buffers,
                        sources.get(mapper).horizon(),
                        resources);
                return Stream.of(Side.values())
                        .map(side -> new Mapper.Input(side, kept.kept(side), (batch, row) -> "", kept.dropped(side)))
                        .toList();
            }
            return List.of(
                    input(Side.LEFT, buffers.left().batches()),
                    input(Side.RIGHT, buffers.right().batches()));
        });
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        cover(CodePath.PADDING_ACROSS_TILES, stage.startsWith("pad"));
        Finished[] finished = new Finished[tasks.size()];
        scheduler.run(tasks.stream().map(Task::cost).toList(), (task, worker) -> {
            List<TileOutcome> outcomes = tasks.get(task).units().stream()
                    .map(unit -> join(unit, spec.isLazy() ? output -> {} : result))
                    .toList();
            finished[task] = new Finished(worker, outcomes);
            long emitted = outcomes.stream().mapToLong(TileOutcome::rowsEmitted).sum();
            return (double) tasks.get(task).cost().rows() + PAIR_TIME * (double) emitted;
        });
        return List.of(finished);
    }

    /** Runs a lazy join's tasks as Spark's operators do, which spend time on each row and byte that they get. */
    private void consume(List<List<WorkUnit>> tasks) {
        consumer.run(Collections.nCopies(tasks.size(), new TaskCost(1, 0, List.of())), (task, worker) -> {
            double time = 0;
            for (WorkUnit unit : tasks.get(task)) {
                TileOutcome outcome = join(unit, result);
                accounting.emitted(worker, unit, outcome);
                time += (double) (outcome.rowsReceived() + outcome.rowsEmitted()) + outcome.bytesEmitted() / 60;
            }
            return time;
        });
    }

    private TileOutcome join(WorkUnit planned, Consumer<OutputBatch> sink) {
        WorkUnit tile = planned instanceof WorkUnit.Scan scan ? scans.apply(scan) : planned;
        try (TaskResources resources = resources()) {
            TileJoin join = new TileJoin(spec, job.condition()::retain, tile, resources);
            DeferredRows deferred = new DeferredRows(spec, bytes -> random.nextInt(50) > 0);
            if (job.tuning().hostShuffle().mode() != HostShuffle.Mode.OFF && spec.defers()) {
                join.collectDeferred(deferred);
            }
            OutputBatches outputs = tile instanceof WorkUnit.Scan scan
                    ? join.pad(Table.batches(
                            ((Table.FileSplit) scan.split()).rows(),
                            job.tuning().batchRows()))
                    : join.join(read(tile.fetch()));
            for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                cover(CodePath.UNEXPANDED_TILE, output instanceof Tile);
                sink.accept(output);
            }
            cover(
                    CodePath.SPLIT,
                    tile instanceof WorkUnit.Bucket
                            && tile.fetch().bytes() > job.tuning().taskMemoryBytes());
            cover(CodePath.DEFERRED_BY_BUCKET, !join.outcome().deferred().isEmpty());
            cover(
                    (tile instanceof WorkUnit.DryRun run ? run.unit() : tile) instanceof WorkUnit.Bucket
                            ? CodePath.BUCKET_STOPPED
                            : CodePath.TILE_OVER_BUDGET,
                    join.outcome().remainder().exists());
            cover(
                    CodePath.SHARES,
                    tile instanceof WorkUnit.Chunks chunks && chunks.share().count() > 1);
            TileOutcome outcome = deferred.reportIn(join.outcome());
            if (outcome.deferredBytes() > 0) {
                deferredRows.put(tile.fetch(), deferred.copy());
            }
            return outcome;
        }
    }

    /**
     * Runs the mappers, some more than once. The plan rests on the first run's report, and the tiles get the last run's
     * frames.
     */
    private ShuffleCounts route(
            Routes routes, List<TaskCost> costs, BiFunction<Integer, TaskResources, List<Mapper.Input>> inputs) {
        ShuffleCounts counts = new ShuffleCounts(routes, costs.size(), !spec.isLazy());
        Map<Integer, List<Frame>> shuffle = new HashMap<>();
        scheduler.run(costs, (task, worker) -> {
            mappingWorker = worker;
            List<Frame> frames = new ArrayList<>();
            do {
                frames.clear();
                try (TaskResources resources = resources()) {
                    List<Mapper> mappers = inputs.apply(task, resources).stream()
                            .map(input -> new Mapper(spec, routes, task, input))
                            .toList();
                    mappers.forEach(mapper -> mapper.forEachRemaining(frame -> frames.add(frame.alone())));
                    counts.add(worker, Mapper.report(task, mappers));
                }
            } while (random.nextInt(8) == 0);
            frames.forEach(frame -> shuffle.computeIfAbsent(frame.header().partition(), any -> new ArrayList<>())
                    .add(frame));
            return (double) costs.get(task).rows();
        });
        shuffles.put(routes.round(), shuffle);
        return counts;
    }

    /** Each run of a mapper may find the copy, or have lost it. */
    private List<Mapper.Input> deferredKeys(Source source) {
        keptDeferredRows = true;
        List<Frame> copy = random.nextBoolean() ? deferredRows.get(source.fetch()) : List.of();
        DeferredRows rows = DeferredRows.fromCopy(spec, source.keys(), copy.iterator())
                .orElseGet(() -> {
                    assertThat(copy).isEmpty();
                    return DeferredRows.fromBucket(spec, source.keys(), source.fetch(), read(source.fetch()));
                });
        return Stream.of(Side.values())
                .map(side -> new Mapper.Input(side, rows.batches(side), (batch, row) -> "", rows.skipped(side)))
                .toList();
    }

    private Iterator<Frame> read(Fetch fetch) {
        List<Frame> frames = framesOf(fetch);
        Collections.shuffle(frames, random);
        return frames.iterator();
    }

    private List<Frame> framesOf(Fetch fetch) {
        List<Frame> frames = new ArrayList<>();
        for (Fetch.Span span : fetch.spans()) {
            shuffles.get(fetch.round()).getOrDefault(span.partition(), List.of()).stream()
                    .filter(frame -> frame.header().mapper() >= span.fromMapper())
                    .filter(frame -> frame.header().mapper() < span.toMapper())
                    .forEach(frames::add);
        }
        return frames;
    }

    /** Grants a random part of the memory that was asked for, as Spark's memory manager may. */
    private TaskResources resources() {
        long bytes = job.tuning().taskMemoryBytes();
        return new TaskResources(
                random.nextLong(bytes / 3, bytes),
                () -> spills.resolve("spill" + random.nextLong()).toFile(),
                () -> {});
    }

    static Mapper.Input input(Side side, Iterator<Batch> batches) {
        return new Mapper.Input(side, batches, (batch, row) -> "");
    }

    private static boolean hasRanges(Routes routes) {
        return routes.hotRoutes().stream().anyMatch(key -> key.subPartitions().left() instanceof Routes.ByRange);
    }

    private void cover(CodePath path, boolean seen) {
        if (seen) {
            paths.add(path);
        }
    }
}
