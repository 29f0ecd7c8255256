package io.evenjoin.spark.size;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.stage.ClaimedUnits;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.AccumulableInfo;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorMetricsUpdate;

/**
 * Stops a join whose size could not be predicted, once it has really made too many rows. The driver adds up the tasks
 * that have ended and, from the executors' heartbeats, those that are running.
 */
final class RowLimitCheck extends SparkListener implements AutoCloseable {
    private final SparkContext spark;
    private final long maxRows;
    private final RowsByTask rowsByTask = new RowsByTask();

    RowLimitCheck(SparkContext spark, long maxRows) {
        this.spark = spark;
        this.maxRows = maxRows;
        spark.register(rowsByTask);
        spark.addSparkListener(this);
    }

    <R> SinkFactory<R> counting(SinkFactory<R> sinks) {
        return new CountingSinks<>(sinks, rowsByTask, maxRows);
    }

    JoinProgress checking(JoinProgress progress) {
        return (stage, fraction) -> {
            requireWithin(rowsByTask.total());
            progress.update(stage, fraction);
        };
    }

    void requireWithin(long rows) {
        requireWithin(maxRows, rows);
    }

    /**
     * Says how the result was too large, if this check is why the join failed. Its errors are recognised by their empty
     * remedy.
     */
    Optional<String> explain(Exception failure) {
        return EvenJoinException.within(failure)
                .filter(error -> error.code() == ErrorCode.RESULT_TOO_LARGE
                        && error.remedy().isEmpty())
                .map(EvenJoinException::problem);
    }

    private static void requireWithin(long maxRows, long rows) {
        if (rows > maxRows) {
            throw new EvenJoinException(
                    ErrorCode.RESULT_TOO_LARGE,
                    "The join was stopped when it passed the limit of " + Units.count(maxRows) + " rows.",
                    "");
        }
    }

    @Override
    public void onExecutorMetricsUpdate(SparkListenerExecutorMetricsUpdate heartbeat) {
        for (var task : Expressions.list(heartbeat.accumUpdates())) {
            for (AccumulableInfo update : Expressions.list(task._4())) {
                if (update.id() == rowsByTask.id()) {
                    rowsByTask.merge((RowsByTask) update.update().get());
                }
            }
        }
    }

    @Override
    public void close() {
        spark.removeSparkListener(this);
    }

    private record CountingSinks<R>(SinkFactory<R> sinks, RowsByTask rowsByTask, long maxRows)
            implements SinkFactory<R> {
        @Override
        public OutputSink<R> open(String attemptName, long memoryBytes) {
            OutputSink<R> sink = sinks.open(attemptName, memoryBytes);
            RowsByTask.Task task = new RowsByTask.Task(TaskContext.get().stageId(), TaskContext.getPartitionId());
            Optional<ClaimedUnits> claimed = ClaimedUnits.ofThisTask();
            return new OutputSink<>() {
                private RowsByTask.Task part = task;
                private long rowsBeforePart;
                private long rows;

                @Override
                public void accept(OutputBatch output) {
                    RowsByTask.Task now = claimed.map(RowsByTask.Task::ofUnit).orElse(task);
                    rowsBeforePart = now.equals(part) ? rowsBeforePart : rows;
                    part = now;
                    rows += output instanceof Candidates ? 0 : output.rows();
                    requireWithin(maxRows, rows);
                    rowsByTask.add(new RowsByTask.Count(part, rows - rowsBeforePart));
                    sink.accept(output);
                }

                @Override
                public R finish() {
                    return sink.finish();
                }

                @Override
                public void close() {
                    sink.close();
                }
            };
        }
    }
}
