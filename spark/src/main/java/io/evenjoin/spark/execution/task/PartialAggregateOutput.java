package io.evenjoin.spark.execution.task;

import io.evenjoin.core.aggregate.PartialAggregate;
import io.evenjoin.core.aggregate.PartialAggregator;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.execution.task.DiskCache.Piece;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.JavaSerialized;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import scala.Option;

/**
 * Aggregates each task's output, and leaves the groups in Spark's cache on that worker's disk. So the tiles are joined
 * once, and again only if the cache is lost or damaged.
 *
 * <pre>
 *   tiles --> cached: groups, groups, ..., the Attempt --+--> the Attempt --> the driver's row accounting
 *                                                        +--> the groups --> rows, once all rounds have ended
 * </pre>
 */
public final class PartialAggregateOutput implements TaskOutput<Boolean> {
    /** Enough for millions of groups. With more groups than that, few rows of a task would share one anyway. */
    private static final long MAX_MEMORY_BYTES = 256 << 20;

    private final PartialAggregate aggregate;
    private final List<RDD<Piece>> stages = new ArrayList<>();

    public PartialAggregateOutput(PartialAggregate aggregate) {
        this.aggregate = aggregate;
    }

    @Override
    public MappedRdd<Piece, Attempt<Boolean>> attempts(RDD<WorkUnit> tasks, TaskWork work) {
        PartialAggregate shipped = aggregate;
        DiskCache cached =
                DiskCache.of(new MappedRdd<>(tasks, (tiles, context) -> aggregate(shipped, work, tiles, context)));
        stages.add(cached.again());
        return new MappedRdd<>(
                cached, (values, context) -> Iterators.flatMap(values, PartialAggregateOutput::attemptIn));
    }

    /**
     * The groups, coalesced to few partitions: the next operator merges those of each partition, and shuffles the rest.
     */
    public RDD<InternalRow> rows(SparkContext spark, List<Attribute> output, int partitions) {
        RDD<Piece> all = new UnionRDD<>(spark, Expressions.seq(stages), MappedRdd.anyTag());
        return new MappedRdd<>(all.coalesce(partitions, false, Option.empty(), null), (values, context) -> {
            RowView view = new RowView(output, column -> true);
            UnsafeProjection projection = Expressions.projection(output.stream()
                    .map(column -> Expressions.bind(column, output))
                    .toList());
            TaskMemory memory = TaskMemory.reserve(context, 0);
            return Iterators.flatMap(values, value -> {
                Batch batch = groupsIn(value, output);
                memory.growTo(2 * batch.sizeBytes(0, batch.rows())); // Serialised and deserialised.
                return Iterators.map(
                        IntStream.range(0, batch.rows()).iterator(), row -> projection.apply(view.at(batch, row)));
            });
        });
    }

    private static Iterator<Piece> aggregate(
            PartialAggregate aggregate, TaskWork work, Iterator<WorkUnit> tiles, TaskContext context) {

        List<TileOutcome> outcomes = new ArrayList<>();
        OutputBatches outputs = work.join(tiles, outcomes::add, context);
        TaskMemory memory = TaskMemory.reserve(context, Math.min(work.sinkMemoryBytes(), MAX_MEMORY_BYTES));
        OutputBatches killable = () -> {
            TaskKill.throwIfKilled(context);
            return outputs.next();
        };
        List<Supplier<Iterator<Piece>>> parts = List.of(
                () -> Iterators.map(
                        new PartialAggregator(aggregate, work.spec(), killable, memory.getUsed()),
                        groups -> new Piece(BatchSerializer.serialize(groups), false)),
                () -> {
                    memory.close();
                    return List.of(new Piece(
                                    new JavaSerialized<>(Attempt.ended(outcomes, true, context)).bytes(), true))
                            .iterator();
                });
        return Iterators.flatMap(parts.iterator(), Supplier::get);
    }

    @SuppressWarnings("unchecked")
    private static Iterator<Attempt<Boolean>> attemptIn(Piece piece) {
        return piece.isLast
                ? List.of((Attempt<Boolean>) JavaSerialized.deserialize(piece.bytes))
                        .iterator()
                : Collections.emptyIterator();
    }

    private static Batch groupsIn(Piece piece, List<Attribute> output) {
        BatchBuilder builder = new BatchBuilder(ValueEncoding.columnTypes(output), 0);
        if (!piece.isLast) {
            builder.deserialize(piece.bytes);
        }
        return builder.build();
    }
}
