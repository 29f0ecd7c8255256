package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Census;
import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shim.RunningAttempts;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SchedulingMode;
import org.apache.spark.sql.internal.SQLConf;

/** The executors to which Spark gives tasks, now and over the course of a join. */
public final class LiveWorkers {
    static final String JOB_PROPERTY_PREFIX = "evenjoin.placed.";

    private final SparkContext spark;
    private final String jobProperty = JOB_PROPERTY_PREFIX + UUID.randomUUID();
    private final boolean awaitsHeld;
    private final boolean takesTurns;
    private final WorkerHistory history;

    public LiveWorkers(SparkContext spark, SQLConf conf) {
        this.spark = spark;
        awaitsHeld = PatienceSettings.awaitsHeld(conf);
        takesTurns = StageRunner.takesClaims(conf) && spark.getSchedulingMode().equals(SchedulingMode.FAIR());
        history = new WorkerHistory(census(), hasOneExecutorPerMachine(spark), System::nanoTime);
    }

    /** How many executors are up, whether or not they are free. */
    public static int count(SparkContext spark) {
        int count = find(spark).size();
        ExpectedWorkers.note(spark, count);
        return count;
    }

    /** The hosts of the executors that are up, each once. */
    public static List<String> hosts(SparkContext spark) {
        return find(spark).stream().map(Worker::host).distinct().toList();
    }

    /** The executors that are up, whether or not they are free. */
    public List<Worker> now() {
        Census census = census();
        history.note(census);
        ExpectedWorkers.note(spark, census.up().size());
        return census.up();
    }

    public WorkerHistory history() {
        now();
        return history;
    }

    /** The local property that marks the Spark jobs of this join. */
    String jobProperty() {
        return jobProperty;
    }

    private Census census() {
        List<Worker> up = find(spark);
        // A task may start or end while the cores are counted, so the join's own are looked for before and after.
        Set<Worker> working = new HashSet<>(RunningAttempts.executorsOf(spark, jobProperty));
        Set<Worker> held = up.stream()
                .filter(executor -> !awaitsHeld && !working.contains(executor))
                .filter(executor -> !ExecutorState.hasFreeCore(spark, executor.id()))
                .collect(Collectors.toCollection(HashSet::new));
        if (!held.isEmpty()) {
            held.removeAll(RunningAttempts.executorsOf(spark, jobProperty));
        }
        // Joins exchange their executors. A core that this one leaves for the sake of its cap goes to another, and does
        // not idle.
        if (takesTurns && !held.isEmpty()) {
            held.removeAll(RunningAttempts.executorsOfWaitingJobs(spark, jobProperty, JOB_PROPERTY_PREFIX));
        }
        up.forEach(working::remove);
        working.removeIf(executor -> !ExecutorState.hasGivenNotice(spark, executor.id()));
        return new Census(up, held, working);
    }

    /** A standalone master starts one executor on each machine, unless {@code spark.executor.cores} is set. */
    private static boolean hasOneExecutorPerMachine(SparkContext spark) {
        return spark.master().startsWith("spark://") && !spark.getConf().contains("spark.executor.cores");
    }

    /** The active executors, in the numeric order of their ids. */
    static List<Worker> find(SparkContext spark) {
        if (spark.isLocal()) {
            return List.of(ExecutorState.self());
        }
        Set<String> active = ExecutorState.activeIds(spark);
        return ExecutorState.started(spark).stream()
                .filter(worker -> active.contains(worker.id()))
                .sorted(Comparator.comparing((Worker worker) -> worker.id().length())
                        .thenComparing(Worker::id))
                .toList();
    }
}
