package io.evenjoin.spark.stage;

import io.evenjoin.core.placement.Worker;
import io.evenjoin.core.placement.WorkerHistory;
import io.evenjoin.spark.failure.ActiveExecutors;
import io.evenjoin.spark.rows.Expressions;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManagerId;

/** The executors to which Spark gives tasks, now and over the course of a job. */
public final class LiveWorkers {
    private final SparkContext spark;
    private final WorkerHistory attendance;

    public LiveWorkers(SparkContext spark) {
        this.spark = spark;
        attendance = new WorkerHistory(ask());
    }

    /** The worker that this process is. */
    public static Worker self() {
        return workerOf(SparkEnv.get().blockManager().blockManagerId());
    }

    public static int coresPerWorker(SparkContext spark, int workers) {
        return Math.max(1, spark.defaultParallelism() / Math.max(1, workers));
    }

    public List<Worker> now() {
        List<Worker> workers = ask();
        attendance.note(workers);
        return workers;
    }

    public WorkerHistory attendance() {
        now();
        return attendance;
    }

    /** The scheduler knows which executors take tasks, and the block manager knows their hosts. */
    private List<Worker> ask() {
        if (spark.isLocal()) {
            return List.of(self());
        }
        Set<String> active = ActiveExecutors.ids(spark);
        List<BlockManagerId> managers = Expressions.list(
                spark.env().blockManager().master().getMemoryStatus().keys().toSeq());
        return managers.stream()
                .filter(manager -> active.contains(manager.executorId()))
                .map(LiveWorkers::workerOf)
                .sorted(Comparator.comparing((Worker worker) -> worker.id().length())
                        .thenComparing(Worker::id))
                .toList();
    }

    private static Worker workerOf(BlockManagerId manager) {
        return new Worker(manager.executorId(), manager.host());
    }
}
