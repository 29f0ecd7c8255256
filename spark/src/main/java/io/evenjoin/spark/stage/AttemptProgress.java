package io.evenjoin.spark.stage;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.shim.TaskCounters;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.scheduler.AccumulableInfo;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;
import org.apache.spark.scheduler.TaskInfo;

/** For how long each running attempt has moved no row, by the metrics in its executor's heartbeats. */
final class AttemptProgress extends SparkListener {
    private static final String ROWS_OF_OPERATOR = "number of output rows";

    private Map<Long, Progress> byAttempt = new HashMap<>();

    private record Progress(long rows, Duration motionless) {}

    /** Lets time pass for the attempts that are running, and forgets all others. */
    synchronized void advance(Collection<TaskInfo> running, Duration time) {
        Map<Long, Progress> next = new HashMap<>();
        for (TaskInfo attempt : running) {
            Progress last = byAttempt.get(attempt.taskId());
            next.put(
                    attempt.taskId(),
                    last == null
                            ? new Progress(0, Duration.ZERO)
                            : new Progress(last.rows, last.motionless.plus(time)));
        }
        byAttempt = next;
    }

    synchronized Duration motionless(TaskInfo attempt) {
        Progress progress = byAttempt.get(attempt.taskId());
        return progress == null ? Duration.ZERO : progress.motionless;
    }

    @Override
    public synchronized void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        for (var attempt : asJava(heartbeat.accumUpdates())) {
            long rows = asJava(attempt._4()).stream()
                    .mapToLong(AttemptProgress::rowsIn)
                    .sum();
            byAttempt.computeIfPresent(
                    (Long) attempt._1(), (id, last) -> rows == last.rows ? last : new Progress(rows, Duration.ZERO));
        }
    }

    private static long rowsIn(AccumulableInfo metric) {
        boolean countsRows = metric.name()
                .exists(name -> TaskCounters.ROWS_MOVED.contains(name)
                        || name.equals(TaskCounters.ROWS_WRITTEN)
                        || name.equals(StageProgress.PAIRS_TRIED)
                        || name.equals(ROWS_OF_OPERATOR));
        return countsRows && metric.update().isDefined() && metric.update().get() instanceof Long rows ? rows : 0;
    }
}
