package io.evenjoin.spark.run;

import io.evenjoin.core.plan.Worker;
import io.evenjoin.core.round.Attendance;
import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.watch.Quorum;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.storage.BlockManagerId;
import scala.jdk.javaapi.CollectionConverters;

/** Which workers a job can use, and when its tasks must be placed anew. */
final class Roster {

    /** Fewer newcomers than this wait for the next stage, since placing anew costs the tasks that are running. */
    private static final double WORTHWHILE_GROWTH = 1.25;

    /** Fewer that are cut off, but not lost, leave their tasks to backups. */
    private static final double WORTHWHILE_SHRINKAGE = 0.875;

    private final SparkContext spark;
    private final Quorum quorum;
    private final Attendance attendance;
    /** Those that may hold shuffle output. */
    private final Set<String> holders = new HashSet<>();

    private volatile List<Worker> usable;
    private List<Worker> lastSeen;

    /** What has happened to the workers since tasks were last placed. */
    enum Change {
        NONE,
        LOSS,
        SHRINKAGE,
        GROWTH
    }

    Roster(SparkContext spark, Quorum quorum) {
        this.spark = spark;
        this.quorum = quorum;
        usable = ask();
        lastSeen = usable;
        attendance = new Attendance(usable);
        quorum.isMetBy(usable.size());
    }

    /** The worker that this process is. */
    static Worker self() {
        return workerOf(SparkEnv.get().blockManager().blockManagerId());
    }

    /** As of the last {@link #refresh}. Safe to call from Spark's scheduler thread. */
    List<Worker> usable() {
        return usable;
    }

    Attendance attendance() {
        look();
        return attendance;
    }

    int cores() {
        return spark.defaultParallelism();
    }

    /** Those that run no task of any job. */
    Set<Worker> idle() {
        Map<String, Object> running =
                CollectionConverters.asJava(((TaskSchedulerImpl) spark.taskScheduler()).runningTasksByExecutors());
        return usable.stream()
                .filter(worker ->
                        !isEmbedded() && running.getOrDefault(worker.id(), 0).equals(0))
                .collect(Collectors.toSet());
    }

    boolean isEmbedded() {
        return spark.isLocal();
    }

    /** Waits a while if the workers are too few: they would take everyone's load while the others restart. */
    void refresh() {
        if (!Quorum.isElastic(spark)) {
            quorum.await(() -> look().size());
        }
        usable = look();
        holders.retainAll(Reachability.inReach(spark));
        usable.stream().filter(any -> !isEmbedded()).forEach(worker -> holders.add(worker.id()));
    }

    /** Those that were usable at the last look, which may be later than the last {@link #refresh}. */
    Set<Worker> sound() {
        return new HashSet<>(lastSeen);
    }

    /**
     * A worker that came and went since the last {@link #refresh} had no tasks, and is no loss.
     *
     * @param welcomed growth counts only beyond this many workers, so that one that keeps crashing counts once
     */
    Change change(int welcomed) {
        Set<Worker> now = new HashSet<>(look());
        Set<String> cutOff = Reachability.cutOff();
        // A master that has restarted may have given a lost executor's id to another.
        boolean replaced = usable.stream().anyMatch(worker -> !now.contains(worker) && !cutOff.contains(worker.id()));
        if (replaced || !Reachability.inReach(spark).containsAll(holders)) {
            return Change.LOSS;
        }
        if ((double) usable.stream().filter(now::contains).count() <= WORTHWHILE_SHRINKAGE * usable.size()
                && !usable.isEmpty()) {
            return Change.SHRINKAGE;
        }
        boolean grown = now.size() > welcomed && now.size() >= WORTHWHILE_GROWTH * usable.size();
        return (usable.isEmpty() ? !now.isEmpty() : grown && !Quorum.isElastic(spark)) ? Change.GROWTH : Change.NONE;
    }

    private List<Worker> look() {
        List<Worker> now = ask();
        attendance.note(now);
        lastSeen = now;
        return now;
    }

    /** The scheduler knows which executors take tasks, and the block manager knows their hosts. */
    private List<Worker> ask() {
        if (spark.isLocal()) {
            return List.of(self());
        }
        Set<String> active = Reachability.usable(spark);
        List<BlockManagerId> managers = Expressions.list(
                spark.env().blockManager().master().getMemoryStatus().keys().toSeq());
        return managers.stream()
                .filter(manager -> active.contains(manager.executorId()))
                .map(Roster::workerOf)
                .sorted(Comparator.comparing((Worker worker) -> worker.id().length())
                        .thenComparing(Worker::id))
                .toList();
    }

    private static Worker workerOf(BlockManagerId manager) {
        return new Worker(manager.executorId(), manager.host());
    }
}
