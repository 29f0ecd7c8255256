package io.evenjoin.spark.shim;

import java.util.List;
import java.util.function.LongConsumer;
import org.apache.spark.InternalAccumulator;
import org.apache.spark.TaskContext;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.executor.InputMetrics;
import org.apache.spark.executor.OutputMetrics;
import scala.Function0;

/**
 * A task's standard metrics, as Spark's UI and listeners show them. The public API can read them, but not add to them.
 */
public final class TaskCounters {
    /** The names of the accumulators that count the rows which a task has read, received or shuffled. */
    public static final List<String> ROWS_MOVED = List.of(
            InternalAccumulator.input$.MODULE$.RECORDS_READ(),
            InternalAccumulator.shuffleRead$.MODULE$.RECORDS_READ(),
            InternalAccumulator.shuffleWrite$.MODULE$.RECORDS_WRITTEN());

    /** The name of the accumulator that counts the rows which a task has written to files. */
    public static final String ROWS_WRITTEN = InternalAccumulator.output$.MODULE$.RECORDS_WRITTEN();

    private TaskCounters() {}

    /**
     * Returns what to tell of each batch's rows. It also counts the bytes that this thread reads through Hadoop from
     * now on.
     */
    public static LongConsumer inputCounter(TaskContext task) {
        InputMetrics metrics = task.taskMetrics().inputMetrics();
        long earlierBytes = metrics.bytesRead();
        Function0<Object> bytesRead = SparkHadoopUtil.get().getFSBytesReadOnThreadCallback();
        return rows -> {
            metrics.incRecordsRead(rows);
            metrics.setBytesRead(earlierBytes + (Long) bytesRead.apply());
        };
    }

    public static void addOutput(TaskContext task, long rows, long bytes) {
        OutputMetrics metrics = task.taskMetrics().outputMetrics();
        metrics.setRecordsWritten(metrics.recordsWritten() + rows);
        metrics.setBytesWritten(metrics.bytesWritten() + bytes);
    }

    public static void addFetchWait(TaskContext task, long millis) {
        task.taskMetrics().createTempShuffleReadMetrics().incFetchWaitTime(millis);
        task.taskMetrics().mergeShuffleReadMetrics();
    }

    /** Counts shuffle blocks that the task has read from its own disk, without Spark's reader. */
    public static void addLocalFetch(TaskContext task, long blocks, long rows, long bytes) {
        var metrics = task.taskMetrics().createTempShuffleReadMetrics();
        metrics.incLocalBlocksFetched(blocks);
        metrics.incRecordsRead(rows);
        metrics.incLocalBytesRead(bytes);
        task.taskMetrics().mergeShuffleReadMetrics();
    }

    public static void addShuffledRows(TaskContext task, long rows) {
        task.taskMetrics().shuffleWriteMetrics().incRecordsWritten(rows);
    }
}
