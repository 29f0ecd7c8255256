package io.evenjoin.spark.stage;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.placement.ReaderPlacement;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.LaunchedAttempt;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shim.RunningStage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;

/**
 * The output of a lazy join, whose tasks are declined as those of a {@link PlacedRdd} are, but by a {@link ReaderPlacement}.
 * That happens only in a stage whose tasks each begin by computing one of these partitions, so that a declined attempt has
 * done nothing.
 */
public final class EvenlyReadRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;
    private static final Duration DELAY = Duration.ofMillis(500);

    /** The bound is promised from this load on. */
    private static final double MIN_ROWS_PER_WORKER = 100_000;

    private final transient List<TaskCost> costs;

    /** Guarded by the lock of Spark's scheduler. */
    private final transient Map<Integer, Reader> readersByStage = new HashMap<>();

    private record Reader(RunningStage stage, ReaderPlacement placement) {}

    private record Unplaced(int index, Partition parent, EvenlyReadRdd<?> rdd) implements Partition {
        private Object writeReplace() {
            return new Placed(
                    index,
                    parent,
                    LaunchedAttempt.of(rdd.context()).filter(rdd::declines).isPresent());
        }
    }

    private record Placed(int index, Partition parent, boolean isDeclined) implements Partition {}

    private EvenlyReadRdd(RDD<T> tasks, List<TaskCost> costs) {
        super(tasks, MappedRdd.anyTag());
        this.costs = costs;
    }

    public static <T> RDD<T> of(RDD<T> tasks, List<Volume> loads, int workers) {
        if (workers <= 2 || loads.stream().mapToDouble(Volume::rows).sum() < MIN_ROWS_PER_WORKER * workers) {
            return tasks;
        }
        return new EvenlyReadRdd<>(
                tasks,
                loads.stream()
                        .map(load -> new TaskCost(0, load.rows(), load.bytes(), List.of()))
                        .toList());
    }

    @Override
    public Partition[] getPartitions() {
        return Stream.of(parent().partitions())
                .map(partition -> new Unplaced(partition.index(), partition, this))
                .toArray(Partition[]::new);
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext context) {
        Placed task = (Placed) partition;
        if (task.isDeclined()) {
            throw PlacedRdd.declineAfter(DELAY, context);
        }
        return parent().iterator(task.parent(), context);
    }

    private boolean declines(LaunchedAttempt attempt) {
        RunningStage stage = attempt.stage(context());
        if (!mayDecline(stage)) {
            return false;
        }
        readersByStage.values().removeIf(reader -> !reader.stage().isAwaited());
        return !readersByStage
                .computeIfAbsent(stage.id(), any -> new Reader(stage, new ReaderPlacement(costs, System.nanoTime())))
                .placement()
                .admits(attempt, ExecutorState.registered(context()), System.nanoTime());
    }

    private boolean mayDecline(RunningStage stage) {
        boolean isOfAnotherJoin = stage.properties().stringPropertyNames().stream()
                .anyMatch(name -> name.startsWith(LiveWorkers.JOB_PROPERTY_PREFIX));
        // A remote shuffle service may have room for only a few attempts of a map task.
        return stage.beginsWith(this) && !isOfAnotherJoin && !(stage.writesShuffle() && MapStage.isShuffleRemote());
    }

    private RDD<T> parent() {
        return firstParent(MappedRdd.anyTag());
    }
}
