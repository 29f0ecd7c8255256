package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.TableBuilder;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.JavaSerialized;
import io.evenjoin.spark.shim.StorageCharges;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.roaringbitmap.RoaringBitmap;

/**
 * Gives a task its executor's table of a streamed join. Nothing is sent: an executor reads those splits of the built
 * side that it lacks from their files, or from the copy of a side that Spark computes.
 *
 * @param builtSide a task of any stage that depends on its {@link #shuffles} can compute its partitions
 * @param partitions are deserialised only by a task that needs them
 */
record ExecutorTables(
        UUID id,
        JoinSpec spec,
        StreamPlan plan,
        RDD<Rows> builtSide,
        List<JavaSerialized<Partition>> partitions,
        StorageCharges charges)
        implements Serializable {
    /** A table lives as long as its charges, or a task that uses it. */
    private static final Map<UUID, WeakReference<TableBuilder>> OF_THIS_EXECUTOR = new HashMap<>();

    static ExecutorTables of(JoinSpec spec, StreamPlan plan, RDD<Rows> builtSide) {
        return new ExecutorTables(
                UUID.randomUUID(),
                spec,
                plan,
                builtSide,
                Stream.of(builtSide.partitions()).map(JavaSerialized::new).toList(),
                StorageCharges.create(builtSide.context()));
    }

    /** Returns an RDD whose tasks each load one split. A task has no value if the table outgrows so many bytes. */
    RDD<LoadedSplit> loading(long maxBytes) {
        return new MappedRdd<>(builtSide, (rows, context) -> {
            TableBuilder builder = builder();
            TaskHelper helper = new TaskHelper(builder, charges, any -> rows.next(), context);
            return builder.tryToLoad(context.partitionId(), maxBytes, helper).stream()
                    .iterator();
        });
    }

    /** Returns the shuffles that the built side reads. Call it on the driver. */
    List<Dependency<?>> shuffles() {
        return shufflesOf(builtSide).toList();
    }

    private static Stream<Dependency<?>> shufflesOf(RDD<?> rdd) {
        return Expressions.list(rdd.dependencies()).stream()
                .flatMap(input -> input instanceof ShuffleDependency<?, ?, ?>
                        ? Stream.<Dependency<?>>of(input)
                        : shufflesOf(input.rdd()));
    }

    SharedTable whole(List<LoadedSplit> found, TaskContext context) {
        TableBuilder builder = builder();
        return builder.whole(found, helper(builder, context));
    }

    Iterator<Batch> rowsOf(List<LoadedSplit> found, int split, RoaringBitmap ids, TaskContext context) {
        TableBuilder builder = builder();
        return builder.rowsOf(found, split, ids, helper(builder, context));
    }

    @SuppressWarnings("ReachabilityFenceUsage") // A completion listener runs however its task ends.
    private TaskHelper helper(TableBuilder builder, TaskContext context) {
        // Even if Spark has evicted the charges, later tasks must find this table and not build a second one.
        context.addTaskCompletionListener(ended -> {
            Reference.reachabilityFence(builder);
        });
        return new TaskHelper(
                builder,
                charges,
                split -> builtSide
                        .iterator(partitions.get(split).deserialize(), context)
                        .next(),
                context);
    }

    private TableBuilder builder() {
        synchronized (OF_THIS_EXECUTOR) {
            OF_THIS_EXECUTOR.values().removeIf(table -> table.refersTo(null));
            TableBuilder builder = Optional.ofNullable(OF_THIS_EXECUTOR.get(id))
                    .map(WeakReference::get)
                    .orElseGet(() -> new TableBuilder(spec, plan, partitions.size()));
            OF_THIS_EXECUTOR.put(id, new WeakReference<>(builder));
            return builder;
        }
    }

    private record TaskHelper(
            TableBuilder builder, StorageCharges charges, IntFunction<Rows> splits, TaskContext context)
            implements TableBuilder.Helper {
        @Override
        public Iterator<Batch> scan(int split) {
            return splits.apply(split).batches();
        }

        @Override
        public boolean charge(long bytes) {
            return charges.add(builder, bytes);
        }

        @Override
        public void stopIfKilled() {
            TaskKill.throwIfKilled(context);
        }
    }
}
