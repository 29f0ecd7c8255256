package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.LoadCap;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.shim.ExecutorState;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/**
 * The last RDD of a stage whose load must be even. It has its parent's rows.
 *
 * <p>Spark has preferred locations, but no forbidden ones. So an executor counts the tasks that it takes, and declines one that
 * the {@link LoadCap} does not admit. The task ends as killed, which Spark does not count as a failure, and is offered again.
 *
 * <pre>
 *   driver     submits the stage, and says in a property of the job how many workers share it
 *   executor   under the cap? --yes--> count the task, and compute
 *                     +--------no----> wait a little, and throw TaskKilledException
 * </pre>
 *
 * Map tasks that run again for a later stage lack that property, and are placed by Spark alone.
 */
final class PlacedRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    /** Without a wait, an idle executor would decline as fast as the driver can launch tasks. */
    private static final Duration FIRST_DELAY = Duration.ofMillis(10);

    private static final int MAX_DOUBLINGS = 6;

    /** After this many, about 20 minutes, a task runs wherever it is offered. The driver cannot tell an attempt that hangs from a slow one. */
    private static final int MAX_DECLINES = 1800;

    /** How many stages an executor remembers. It is never told that one has ended. */
    private static final int REMEMBERED_STAGES = 1024;

    /** On an executor, the tasks that it is running or has finished, by RDD and partition. The least recently used RDD is first. */
    private static final Map<Integer, Map<Integer, TaskCost>> TAKEN = new LinkedHashMap<>(16, 0.75f, true);

    private final LoadCap cap;
    private final TaskClock clock;
    private final transient List<TaskCost> costs;
    private transient volatile List<List<String>> hosts;

    private record Placed(int index, Partition parent, TaskCost cost) implements Partition {}

    PlacedRdd(RDD<T> parent, List<TaskCost> costs, LoadCap cap, TaskClock clock) {
        super(parent, MappedRdd.anyTag());
        this.costs = costs;
        this.cap = cap;
        this.clock = clock;
    }

    /** The job's property that has the number of workers. Without it, no task is declined. */
    String workersProperty() {
        return "evenjoin.workers." + id();
    }

    /** The job's property that is set once the stage has stalled for long; see {@link LoadCap#admitsOnBalance}. */
    String onBalanceProperty() {
        return "evenjoin.onBalance." + id();
    }

    /** Sets the hosts that each task prefers, in later submissions. */
    void prefer(List<List<String>> hostsByTask) {
        hosts = hostsByTask;
    }

    @Override
    public Partition[] getPartitions() {
        return Stream.of(parent().partitions())
                .map(partition -> new Placed(partition.index(), partition, costs.get(partition.index())))
                .toArray(Partition[]::new);
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        // Spark may know a local executor by another name than its blocks. It would then run last the tasks that prefer
        // it, which are
        // the largest.
        return Expressions.seq(context().isLocal() ? List.of() : hosts.get(partition.index()));
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext context) {
        Placed task = (Placed) partition;
        String workers = context.getLocalProperty(workersProperty());
        if (workers != null
                && context.attemptNumber() < MAX_DECLINES
                && !take(task, Integer.parseInt(workers), context)) {
            LockSupport.parkNanos(FIRST_DELAY.toNanos() << Math.min(context.attemptNumber(), MAX_DOUBLINGS));
            throw new TaskKilledException("left for another executor, to keep the join's load even");
        }
        clock.start(context);
        return parent().iterator(task.parent(), context);
    }

    private boolean take(Placed task, int workers, TaskContext context) {
        synchronized (TAKEN) {
            Map<Integer, TaskCost> taken = TAKEN.computeIfAbsent(id(), any -> new HashMap<>());
            if (TAKEN.size() > REMEMBERED_STAGES) {
                TAKEN.remove(TAKEN.keySet().iterator().next());
            }
            taken.remove(task.index());
            String worker = ExecutorState.self().name();
            boolean onBalance = context.getLocalProperty(onBalanceProperty()) != null;
            if (!cap.admits(worker, taken.values(), task.cost(), workers, context.attemptNumber())
                    && !(onBalance && cap.admitsOnBalance(worker, taken.values(), task.cost(), workers))) {
                return false;
            }
            taken.put(task.index(), task.cost());
            context.addTaskFailureListener((failed, failure) -> {
                synchronized (TAKEN) {
                    taken.remove(task.index());
                }
            });
            return true;
        }
    }

    private RDD<T> parent() {
        return firstParent(MappedRdd.anyTag());
    }
}
