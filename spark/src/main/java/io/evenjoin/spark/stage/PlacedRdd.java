package io.evenjoin.spark.stage;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.shim.ExecutorState;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/**
 * The last RDD of a stage whose load must be even. It has its parent's rows, and says where its tasks may run.
 *
 * <p>Spark has preferred locations, but no forbidden ones: after {@code spark.locality.wait} it gives a task to any free
 * executor. So each task carries the list of executors that it would overload, and on one of those it declines to run.
 * It ends as killed, which Spark does not count as a failure, and is offered again.
 *
 * <pre>
 *   driver     Spark launches a task --> its partition is serialised, with the list as of that moment
 *   executor   on the list? --no--> compute
 *                   +-------yes--> wait a little, and throw TaskKilledException --> Spark launches it again
 * </pre>
 */
final class PlacedRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    /** Without a wait, an idle executor would decline as fast as the driver can launch tasks. */
    private static final Duration DELAY_PER_ATTEMPT = Duration.ofMillis(100);

    private static final int MAX_DELAY_STEPS = 10;

    /**
     * After this many attempts, about half an hour, a task runs wherever it is offered. Otherwise a driver that had missed the
     * end of another task could have it declined for ever.
     */
    private static final int MAX_DECLINES = 1800;

    private final transient TaskPlacement placement;

    PlacedRdd(RDD<T> parent, TaskPlacement placement) {
        super(parent, MappedRdd.anyTag());
        this.placement = placement;
    }

    @Override
    public Partition[] getPartitions() {
        return Stream.of(parent().partitions())
                .map(partition -> new PlacedPartition(partition, placement))
                .toArray(Partition[]::new);
    }

    /** Uses Spark's syntax for one executor among several on a host. */
    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        return Expressions.seq(placement.preferred(partition.index()).stream()
                .map(worker -> "executor_" + worker.host() + "_" + worker.id())
                .toList());
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext context) {
        PlacedPartition placed = (PlacedPartition) partition;
        if (placed.overloaded.contains(ExecutorState.self().id()) && context.attemptNumber() < MAX_DECLINES) {
            LockSupport.parkNanos(DELAY_PER_ATTEMPT.toNanos() * Math.min(context.attemptNumber() + 1, MAX_DELAY_STEPS));
            throw new TaskKilledException("left for another executor, to keep the join's load even");
        }
        return parent().iterator(placed.parent, context);
    }

    private RDD<T> parent() {
        return firstParent(MappedRdd.anyTag());
    }

    private static final class PlacedPartition implements Partition {
        private static final long serialVersionUID = 1;

        private final Partition parent;
        private final transient TaskPlacement placement;
        private List<String> overloaded = List.of();

        PlacedPartition(Partition parent, TaskPlacement placement) {
            this.parent = parent;
            this.placement = placement;
        }

        @Override
        public int index() {
            return parent.index();
        }

        private void writeObject(ObjectOutputStream output) throws IOException {
            overloaded = placement.launch(index());
            output.defaultWriteObject();
        }
    }
}
