package io.evenjoin.spark.execution.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.SampledOutput;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.task.TaskWork;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;

/** The tasks of a lazy join, which has routed its sides. */
public final class LazyTasks {
    /** A sample joins one bucket in this many, and at least this many. */
    private static final int SAMPLED_BUCKETS = 8;

    private final RoutedTables tables;
    private final List<List<WorkUnit>> tasks;
    private final List<Volume> loads;
    private final RDD<OutputBatches> outputs;

    public LazyTasks(RoutedTables tables, List<List<WorkUnit>> tasks, List<Volume> loads, RDD<OutputBatches> outputs) {
        this.tables = tables;
        this.tasks = tasks;
        this.loads = loads;
        this.outputs = outputs;
    }

    /** Each partition has one element: the output of a task, which is joined as it is read. */
    public RDD<OutputBatches> outputs() {
        return outputs;
    }

    /** What each task is expected to read and emit. */
    public List<Volume> loads() {
        return loads;
    }

    /** The expected size of a row of the output. The rows of the {@link #loads} are narrower, as they include the input. */
    public double rowBytes() {
        Both<RowStats> emitted =
                Both.of(side -> side == Side.LEFT || tables.spec().type().emitsPairs()
                        ? units().map(unit -> unit.fetch().expected().on(side)).reduce(RowStats.NONE, RowStats::plus)
                        : RowStats.NONE);
        return RowStats.output(emitted, 1).bytes();
    }

    /** The dictionaries of the sides' batches, by column. */
    public Both<Map<Integer, Dictionary>> dictionaries() {
        return tables.spec().dictionaries();
    }

    /** Whether no key has tiles, so that all pairs of a key come from one task. */
    public boolean keepsKeysWhole() {
        return units().allMatch(unit -> isBucket(unit) || unit.onlyPads());
    }

    /**
     * Returns a sample of the output with at most about so many rows, which counts for no report. Buckets are alike, so
     * only some are joined. Tiles are not, but their pairs can be picked without being expanded.
     */
    public RDD<OutputBatches> sample(long rows) {
        List<WorkUnit> buckets = units().filter(LazyTasks::isBucket).toList();
        int bucketStride = Math.max(1, Math.min(SAMPLED_BUCKETS, buckets.size() / SAMPLED_BUCKETS));
        long stride = 1 + (long) (loads.stream().mapToDouble(Volume::rows).sum() / (double) rows / bucketStride);
        Stream<List<WorkUnit>> someBuckets = IntStream.range(0, buckets.size() / bucketStride)
                .mapToObj(index -> List.of(buckets.get(index * bucketStride)));
        Stream<List<WorkUnit>> others = tasks.stream()
                .map(task -> task.stream().filter(unit -> !isBucket(unit)).toList())
                .filter(task -> !task.isEmpty());
        return sample(someBuckets, stride).union(sample(others, stride * bucketStride));
    }

    private RDD<OutputBatches> sample(Stream<List<WorkUnit>> chosen, long stride) {
        TaskWork work = tables.work();
        return new MappedRdd<>(
                tables.tasks(chosen.toList()),
                (units, context) -> List.<OutputBatches>of(new SampledOutput(
                                work.join(units, outcome -> {}, context), stride, context.partitionId()))
                        .iterator());
    }

    private Stream<WorkUnit> units() {
        return tasks.stream().flatMap(List::stream);
    }

    private static boolean isBucket(WorkUnit unit) {
        return unit instanceof WorkUnit.Bucket;
    }
}
