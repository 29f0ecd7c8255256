package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.spark.shim.ExecutorState;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;

/** The executors to which Spark gives tasks, now and over the course of a job. */
public final class LiveWorkers {
    private final SparkContext spark;
    private final WorkerHistory history;

    public LiveWorkers(SparkContext spark) {
        this.spark = spark;
        history = new WorkerHistory(find(), hasOneExecutorPerMachine(spark));
    }

    public List<Worker> now() {
        List<Worker> workers = find();
        history.note(workers);
        ExpectedWorkers.note(spark, workers.size());
        return workers;
    }

    public WorkerHistory history() {
        now();
        return history;
    }

    /** A standalone master starts one executor on each machine, unless {@code spark.executor.cores} is set. */
    private static boolean hasOneExecutorPerMachine(SparkContext spark) {
        return spark.master().startsWith("spark://") && !spark.getConf().contains("spark.executor.cores");
    }

    /** The active executors, in the numeric order of their ids. */
    private List<Worker> find() {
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
