package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.SpillableBuffer;
import io.evenjoin.core.join.TaskResources;
import io.evenjoin.core.join.TileJoin;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.plan.Task;
import io.evenjoin.core.plan.TaskCost;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.Tile;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.JoinSpec;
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
import java.util.function.Supplier;

/** Runs the real mappers and kernels on simulated workers. Blocks arrive in any order, and mappers run again. */
final class MemoryCluster implements Stages {
    private static final double PAIR_TIME = 0.01;

    private final Job job;
    private final JoinSpec spec;
    private final Random random;
    private final Path spills;
    private final Consumer<OutputBatch> result;
    private final RowAccounting ledger;
    private final Scheduler scheduler;
    /** By round, then by slot. */
    private final List<Map<Integer, List<Frame>>> shuffles = new ArrayList<>();

    private final Set<Mark> marks = EnumSet.noneOf(Mark.class);
    private boolean replays;

    /** @param speeds one for each worker */
    MemoryCluster(Job job, double[] speeds, Random random, Path spills, Consumer<OutputBatch> result) {
        this.job = job;
        this.random = random;
        this.spills = spills;
        this.result = result;
        spec = job.spec();
        ledger = new RowAccounting(spec);
        scheduler = new Scheduler(speeds, job.tuning().cores() / speeds.length, /* urgent= */ true, ledger.loads());
    }

    MemoryCluster withReplays() {
        replays = true;
        return this;
    }

    void run(Profile profile) {
        Rounds.run(new Planner(spec, Both.of(side -> 60.0)), profile, this, ledger);
        for (HotKey key : ledger.hotKeys()) {
            boolean cut = key.leftChunks() * key.rightChunks() > 1;
            mark(Mark.HOT_IN_BOTH, key.leftChunks() > 1 && key.rightChunks() > 1);
            mark(key.broadcast() ? Mark.BROADCAST : Mark.NARROW_GRID, cut && key.path() == KeyPath.HOT_IN_ONE);
        }
        mark(
                Mark.COLD,
                ledger.counts().cold() > 0
                        || (!job.type().emitsPairs() && ledger.hotKeys().isEmpty()));
        mark(Mark.THREE_ROUNDS, ledger.rounds() >= 3);
        mark(Mark.SPILL, ledger.spilledBytes() > 0);
    }

    Set<Mark> marks() {
        return marks;
    }

    long rowsCounted() {
        return ledger.counts().result().longValueExact();
    }

    double loadRatio() {
        return scheduler.loadRatio();
    }

    double byteLoadRatio() {
        return scheduler.byteLoadRatio();
    }

    int rounds() {
        return ledger.rounds();
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        List<TaskCost> demands = new ArrayList<>();
        List<Supplier<List<Mapper.Input>>> inputs = new ArrayList<>();
        for (Side side : Side.values()) {
            for (List<Row> file : job.tables().on(side).files()) {
                demands.add(new TaskCost(file.size(), 0, Table.bytes(file), List.of()));
                inputs.add(() ->
                        List.of(input(side, Table.batches(file, job.tuning().batchRows()))));
            }
        }
        return route(routes, demands, (mapper, workspace) -> inputs.get(mapper).get());
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        mark(
                Mark.CUT_BY_RANGE,
                routes.hotRoutes().stream().anyMatch(key -> key.lanes().left() instanceof Routes.ByRange));
        mark(Mark.HEAVY_BUCKET, Arrays.stream(routes.joinedBelow()).anyMatch(place -> place == 0));
        for (Source source : sources) {
            Both<Long> rows = source.fetch().expected().map(RowStats::rows);
            boolean isChunk = rows.left() == 0 || rows.right() == 0;
            mark(source.demand().holders().isEmpty() ? Mark.GATHERED : Mark.CUT_AGAIN, isChunk);
        }
        return route(routes, sources.stream().map(Source::demand).toList(), (mapper, workspace) -> {
            Fetch fetch = sources.get(mapper).fetch();
            Both<SpillableBuffer> spools = SpillableBuffer.receive(spec, fetch, read(fetch), workspace);
            return List.of(
                    input(Side.LEFT, spools.left().batches()),
                    input(Side.RIGHT, spools.right().batches()));
        });
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        mark(Mark.PADDING_ACROSS_TILES, stage.startsWith("pad"));
        Finished[] finished = new Finished[tasks.size()];
        scheduler.run(tasks.stream().map(Task::demand).toList(), (task, worker) -> {
            List<TileOutcome> outcomes =
                    tasks.get(task).tiles().stream().map(this::joinAndReplay).toList();
            finished[task] = new Finished(worker, outcomes);
            long emitted = outcomes.stream().mapToLong(TileOutcome::rowsEmitted).sum();
            return (double) tasks.get(task).demand().rows() + PAIR_TIME * (double) emitted;
        });
        return List.of(finished);
    }

    /** Half the tiles emit their rows only when they are replayed, with other memory, as when Spark's operators read them. */
    private TileOutcome joinAndReplay(TilePlan tile) {
        if (!replays || random.nextBoolean()) {
            return join(tile, result);
        }
        TileOutcome outcome = join(tile, piece -> {});
        outcome.replayOf(tile).ifPresent(frozen -> join(frozen, result));
        return outcome;
    }

    private TileOutcome join(TilePlan tile, Consumer<OutputBatch> sink) {
        try (TaskResources workspace = workspace()) {
            TileJoin join = new TileJoin(spec, job.condition()::retain, tile, workspace);
            OutputBatches pieces = join.join(read(tile.fetch()));
            for (OutputBatch piece = pieces.next(); piece != null; piece = pieces.next()) {
                mark(Mark.UNEXPANDED_TILE, piece instanceof Tile);
                sink.accept(piece);
            }
            mark(
                    Mark.SPLIT,
                    tile instanceof TilePlan.Bucket
                            && tile.fetch().bytes() > job.tuning().taskMemoryBytes());
            mark(Mark.PASSED_ON_BY_BUCKET, !join.outcome().passedOn().isEmpty());
            mark(
                    tile instanceof TilePlan.Bucket ? Mark.BUCKET_STOPPED : Mark.TILE_DECLINED,
                    join.outcome().rest().exists());
            mark(
                    Mark.SHARES,
                    tile instanceof TilePlan.Chunks chunks && chunks.share().count() > 1);
            return join.outcome();
        }
    }

    /** The plan rests on the first run's report, and the tiles get the blocks of the last run. */
    private ShuffleCounts route(
            Routes routes, List<TaskCost> demands, BiFunction<Integer, TaskResources, List<Mapper.Input>> inputs) {
        ShuffleCounts counts = new ShuffleCounts(routes, demands.size());
        Map<Integer, List<Frame>> shuffle = new HashMap<>();
        scheduler.run(demands, (task, worker) -> {
            List<Frame> blocks = new ArrayList<>();
            do {
                blocks.clear();
                try (TaskResources workspace = workspace()) {
                    List<Mapper> mappers = inputs.apply(task, workspace).stream()
                            .map(input -> new Mapper(spec, routes, task, input))
                            .toList();
                    mappers.forEach(mapper -> mapper.forEachRemaining(blocks::add));
                    counts.add(worker, Mapper.report(task, mappers));
                }
            } while (random.nextInt(8) == 0);
            blocks.forEach(block -> shuffle.computeIfAbsent(block.header().slot(), any -> new ArrayList<>())
                    .add(block));
            return (double) demands.get(task).rows();
        });
        shuffles.add(shuffle);
        return counts;
    }

    private Iterator<Frame> read(Fetch fetch) {
        List<Frame> blocks = new ArrayList<>();
        for (Fetch.Span span : fetch.spans()) {
            shuffles.get(fetch.round() - 1).getOrDefault(span.slot(), List.of()).stream()
                    .filter(block -> block.header().mapper() >= span.fromMapper())
                    .filter(block -> block.header().mapper() < span.toMapper())
                    .forEach(blocks::add);
        }
        Collections.shuffle(blocks, random);
        return blocks.iterator();
    }

    /** A memory manager grants what it happens to have. */
    private TaskResources workspace() {
        long bytes = job.tuning().taskMemoryBytes();
        return new TaskResources(
                random.nextLong(bytes / 3, bytes),
                () -> spills.resolve("spill" + random.nextLong()).toFile(),
                () -> {});
    }

    private static Mapper.Input input(Side side, Iterator<Batch> batches) {
        return new Mapper.Input(side, batches, (batch, row) -> "");
    }

    private void mark(Mark mark, boolean seen) {
        if (seen) {
            marks.add(mark);
        }
    }
}
