package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.StagePlacement;
import io.evenjoin.core.placement.StallTimer;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.shim.Determinism;
import io.evenjoin.spark.shim.LaunchedAttempt;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskKilledException;
import org.apache.spark.rdd.RDD;
import scala.Enumeration;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The last RDD of a stage whose load must be even. It has its parent's rows, computed under the join's settings.
 *
 * <p>Spark has preferred locations, but no forbidden ones, and no hook between choosing an executor and launching the
 * task. But it serialises the task's partition for each attempt, so the partition asks the {@link StagePlacement} then,
 * and carries its answer. A declined attempt ends as killed, which Spark does not count as a failure, and its task is
 * offered again.
 *
 * <pre>
 *   driver     Spark chooses an executor --> under the cap? --yes--+--no--+
 *                                                                  |      |
 *   executor                                             compute &lt;-+      +-> wait a little, and throw TaskKilledException
 * </pre>
 *
 * Map tasks that run again for a later stage of the join are placed in the same way. In a job without the join's local
 * property, such as one that reads a lazy join, Spark alone places those map tasks.
 */
final class PlacedRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    /** Spark ignores a host that has no executor. Given none at all, it would take those of the parent. */
    private static final List<String> NO_HOST = List.of("any-host.invalid");

    private final TaskClock clock;
    private final TaskSettings settings;
    private final transient StagePlacement placement;
    private final transient String jobProperty;
    private transient volatile List<List<String>> hosts;
    private transient volatile boolean sparesAttemptNumbers;
    private transient volatile boolean skipsAfterLoss;
    private transient volatile boolean resubmittedAfterLoss;

    /** A partition on the driver. */
    private record Unplaced(int index, Partition parent, PlacedRdd<?> rdd) implements Partition {
        private Object writeReplace() {
            Optional<LaunchedAttempt> attempt =
                    rdd.isCapped() ? LaunchedAttempt.of(rdd.context(), rdd.jobProperty, index) : Optional.empty();
            boolean skipped = rdd.skipsAfterLoss
                    && attempt.filter(launched -> launched.followsLoss() || rdd.resubmittedAfterLoss)
                            .isPresent()
                    && !rdd.placement.isRunning(index);
            return skipped
                    ? new Skipped(index)
                    : new Placed(index, parent, attempt.flatMap(rdd::decline).orElse(null));
        }
    }

    /** @param declineAfter null if the attempt is admitted */
    private record Placed(int index, Partition parent, Duration declineAfter) implements Partition {}

    private record Skipped(int index) implements Partition {}

    /** @param placement null for a stage that does not count towards the load */
    PlacedRdd(RDD<T> parent, StagePlacement placement, String jobProperty, TaskClock clock, TaskSettings settings) {
        super(parent, MappedRdd.anyTag());
        this.placement = placement;
        this.jobProperty = jobProperty;
        this.clock = clock;
        this.settings = settings;
    }

    boolean isCapped() {
        return placement != null;
    }

    StagePlacement placement() {
        return placement;
    }

    /**
     * Keeps declines from raising the tasks' attempt numbers. A remote shuffle service may have room for only as many as
     * Spark allows failures, as Uniffle has.
     */
    void spareAttemptNumbers() {
        sparesAttemptNumbers = true;
    }

    /**
     * Makes the tasks that Spark retries after a loss of shuffle blocks end at once, with no rows, unless an earlier
     * attempt is still running.
     */
    void skipAfterLoss() {
        skipsAfterLoss = true;
    }

    /** Spark counts a stage's attempts anew in each job, so the tasks of the next one cannot tell that they follow a loss. */
    void noteResubmission() {
        resubmittedAfterLoss = skipsAfterLoss && placement.hasLostWork();
    }

    /** Sets the hosts that each task prefers, in later submissions. */
    void prefer(List<List<String>> hostsByTask) {
        hosts = hostsByTask;
    }

    boolean prefersHosts() {
        return !hosts.stream().allMatch(NO_HOST::equals);
    }

    void preferNoHost() {
        prefer(Collections.nCopies(getNumPartitions(), NO_HOST));
    }

    /**
     * Never indeterminate. Spark would discard the finished tasks of such a stage whenever it is submitted again, so it
     * could never give up its cores. The join itself notices a rerun that differs.
     */
    @Override
    public Enumeration.Value getOutputDeterministicLevel() {
        return Determinism.whenChecked(parent());
    }

    @Override
    public Partition[] getPartitions() {
        return Stream.of(parent().partitions())
                .map(partition -> new Unplaced(partition.index(), partition, this))
                .toArray(Partition[]::new);
    }

    @Override
    public Seq<String> getPreferredLocations(Partition partition) {
        // No preference under a local master. Spark may know the executor by another host name than its blocks have,
        // and would then run the tasks with a preference last, although they are the largest.
        return Expressions.seq(context().isLocal() ? List.of() : hosts.get(partition.index()));
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext context) {
        if (!(partition instanceof Placed task)) {
            return CollectionConverters.asScala(Collections.emptyIterator());
        }
        if (task.declineAfter() != null) {
            throw declineAfter(task.declineAfter(), context);
        }
        clock.start(context);
        return CollectionConverters.asScala(
                settings.applyToEach(() -> CollectionConverters.asJava(parent().iterator(task.parent(), context))));
    }

    static TaskKilledException declineAfter(Duration delay, TaskContext context) {
        long endNanos = System.nanoTime() + delay.toNanos();
        while (endNanos - System.nanoTime() > 0 && !context.isInterrupted()) {
            LockSupport.parkNanos(Math.min(endNanos - System.nanoTime(), StallTimer.POLL.toNanos()));
        }
        return new TaskKilledException("left for another executor, to keep the join's load even");
    }

    private Optional<Duration> decline(LaunchedAttempt attempt) {
        Optional<Duration> wait = placement.decline(attempt);
        if (wait.isPresent() && sparesAttemptNumbers) {
            attempt.giveNumberBack();
        }
        return wait;
    }

    private RDD<T> parent() {
        return firstParent(MappedRdd.anyTag());
    }
}
