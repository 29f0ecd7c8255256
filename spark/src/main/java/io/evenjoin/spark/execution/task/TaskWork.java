package io.evenjoin.spark.execution.task;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.join.SemiJoinReduction;
import io.evenjoin.core.join.SpillableBuffer;
import io.evenjoin.core.join.TaskResources;
import io.evenjoin.core.join.TaskResources.ReusedArrays;
import io.evenjoin.core.join.TileJoin;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.MapReport;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.side.ScanSplit;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.shim.ExecutorDisk;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.shuffle.BucketCache;
import io.evenjoin.spark.shuffle.MatchStore;
import io.evenjoin.spark.shuffle.RoundShuffles;
import io.evenjoin.spark.stage.ClaimedUnits;
import io.evenjoin.spark.stage.TaskClock;
import io.evenjoin.spark.stage.TaskReports;
import io.evenjoin.spark.stage.TaskSettings;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.LongAccumulator;
import org.roaringbitmap.RoaringBitmap;

/**
 * What runs on the executors: core's mapper and kernel, given Spark's memory, disks and shuffle.
 *
 * @param unrouted the rows that keys first has left out, or null. It is serialised together with the spec, so
 *     that in a task both refer to the same dictionary objects.
 */
public record TaskWork(
        JoinSpec spec,
        Operands operands,
        RoundShuffles shuffles,
        BucketCache bucketCache,
        MatchStore matchStore,
        LongAccumulator pairsTried,
        TaskClock clock,
        TaskSettings settings,
        RDD<Rows> unrouted)
        implements Serializable {
    /** The memory that a task reserves before anything else. With less it would be very slow. */
    private static final long MIN_JOIN_BYTES = 4 << 20;

    /** {@code ShuffleCounts} counts each mapper once, however many of its attempts report. */
    public record MapperReport(String worker, MapReport report) implements Serializable {}

    public Iterator<Frame> route(
            Routes routes, List<Rows> inputs, TaskReports<MapperReport> reports, TaskContext context) {
        TaskMemory memory = TaskMemory.reserve(context, Mapper.memoryBytes(spec, routes));
        List<Mapper> mappers = new ArrayList<>();
        Iterator<Frame> frames = Iterators.flatMap(inputs.iterator(), rows -> {
            Mapper.Input input = new Mapper.Input(
                    rows.side(),
                    rows.batches(),
                    operands.layouts().on(rows.side()).labels(),
                    rows.dropped());
            mappers.add(new Mapper(spec, routes, context.partitionId(), input));
            return mappers.get(mappers.size() - 1);
        });
        return Iterators.thenRun(frames, () -> {
            reports.add(new MapperReport(ExecutorState.self().name(), Mapper.report(context.partitionId(), mappers)));
            memory.close();
        });
    }

    /** Reads rows of an earlier round, in their stable order. Their buffers last as long as the task. */
    List<Rows> reread(Source source, TaskContext context) {
        Fetch fetch = source.fetch();
        long wanted = source.reduces() ? TaskResources.memoryFor(fetch.rows(), fetch.bytes()) : 3 * fetch.bytes();
        long bytes = Math.min(wanted, spec.tuning().taskMemoryBytes() / 3);
        long kept = keepMinimum(context);
        TaskResources resources =
                resources(kept + TaskMemory.reserve(context, bytes - kept).getUsed(), new ReusedArrays(), context);
        Iterator<Frame> frames = bucketCache.find(fetch, context).orElseGet(() -> shuffles.readRows(fetch, context));
        Both<SpillableBuffer> buffers = SpillableBuffer.receive(
                spec, fetch, new LargeFrames(spec.tuning(), context, () -> {}).charging(frames), resources);
        bucketCache.count(fetch, context);
        if (source.reduces()) {
            SemiJoinReduction reduced =
                    new SemiJoinReduction(spec, operands.filter(), buffers, source.horizon(), resources);
            return List.of(
                    new Rows(Side.LEFT, reduced.kept(Side.LEFT), reduced.dropped(Side.LEFT)),
                    new Rows(Side.RIGHT, reduced.kept(Side.RIGHT), reduced.dropped(Side.RIGHT)));
        }
        return List.of(
                new Rows(Side.LEFT, buffers.left().batches()),
                new Rows(Side.RIGHT, buffers.right().batches()));
    }

    /** The part of the task's memory that {@link #join} leaves for the consumer of its output. */
    long sinkMemoryBytes() {
        return spec.tuning().sinkMemoryBytes();
    }

    /** Joins the units one after another, as their output is read. That may be in a task of Spark's own. */
    public OutputBatches join(Iterator<WorkUnit> ofTask, Consumer<TileOutcome> outcomes, TaskContext context) {
        return joinInputs(UnitInputs.ofList(ofTask, shuffles, context), outcomes, context);
    }

    UnitInputs inputs(ClaimedUnits units, TaskContext context) {
        return UnitInputs.ofClaims(units, shuffles, spec.tuning().joinMemoryBytes(), context);
    }

    OutputBatches joinInputs(Iterator<UnitInputs.Input> inputs, Consumer<TileOutcome> outcomes, TaskContext context) {
        OutputBatches outputs = settings.applyTo(() -> open(inputs, outcomes, context));
        return () -> settings.applyTo(outputs::next);
    }

    private OutputBatches open(Iterator<UnitInputs.Input> inputs, Consumer<TileOutcome> outcomes, TaskContext context) {
        PairFilter condition = operands.filter();
        long kept = keepMinimum(context);
        ReusedArrays arrays = new ReusedArrays();
        LargeFrames large = new LargeFrames(
                spec.tuning(),
                context,
                () -> ClaimedUnits.ofThisTask()
                        .filter(any -> !spec.tuning().fixedOrder())
                        .ifPresent(ClaimedUnits::claimNoMore));
        return OutputBatches.<UnitInputs.Input>ofEach(() -> inputs, input -> {
            WorkUnit unit = input.unit();
            long wantedBytes =
                    TaskResources.memoryFor(unit.fetch().rows(), unit.fetch().bytes());
            TaskMemory memory = TaskMemory.reserve(
                    context, Math.min(wantedBytes, spec.tuning().joinMemoryBytes()) - kept);
            TaskResources resources = resources(kept + memory.getUsed(), arrays, context);
            WorkUnit complete = unit instanceof WorkUnit.Padding padding ? withAllMatches(padding, context) : unit;
            PairProgress progress = new PairProgress(pairsTried, unit);
            TileJoin join = new TileJoin(spec, progress.counting(condition), complete, resources);
            Iterator<Frame> frames = large.charging(input.frames().apply(kept + memory.getUsed()));
            DeferredRowsKeeper keeper = new DeferredRowsKeeper(spec, bucketCache, unit, join, context);
            // If the unit got all the memory that it wanted, its frames fit until it ends, and can then be cached.
            List<Frame> held = new ArrayList<>();
            if (bucketCache.enabled()
                    && spec.defers()
                    && unit instanceof WorkUnit.Bucket
                    && unit.fetch().round() == 1
                    && kept + memory.getUsed() >= wantedBytes) {
                frames.forEachRemaining(held::add);
            }
            OutputBatches outputs = unit instanceof WorkUnit.Scan scan
                    ? join.pad(((ScanSplit) scan.split()).scan(unrouted, context))
                    : join.join(held.isEmpty() ? frames : held.iterator());
            OutputBatches counted = spec.conditional() ? progress.counting(outputs) : outputs;
            return counted.thenRun(() -> {
                outcomes.accept(keeper.finish(held));

                resources.close();
                memory.close();
            });
        });
    }

    /** Fetches the matches that a {@code MatchShuffle} has for the unit, if any, and adds them to its own. */
    public WorkUnit.Padding withAllMatches(WorkUnit.Padding unit, TaskContext context) {
        if (unit.moreMatches() == null) {
            return unit;
        }
        Map<ShuffleBlock.Id, RoaringBitmap> union = new HashMap<>();
        BlockMatches.addAll(union, unit.matched());
        long missing = unit.moreMatches().rows();
        for (Iterator<Frame> frames = shuffles.readMatches(unit.moreMatches(), context); frames.hasNext(); missing--) {
            BlockMatches.addAll(
                    union, BlockMatches.deserialize(frames.next().payload().bytes()));
        }
        CountCheck.require(missing, "tiles did not send their matches");
        return new WorkUnit.Padding(unit.fetch(), union);
    }

    private long keepMinimum(TaskContext context) {
        return TaskMemory.keepMinimum(
                context, Math.min(MIN_JOIN_BYTES, spec.tuning().taskMemoryBytes() / 3));
    }

    private static TaskResources resources(long memoryBytes, ReusedArrays arrays, TaskContext context) {
        TaskResources resources =
                new TaskResources(memoryBytes, new ExecutorDisk(), () -> TaskKill.throwIfKilled(context), arrays);
        context.addTaskCompletionListener(ended -> {
            resources.close();
        });
        return resources;
    }
}
