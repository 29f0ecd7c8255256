package io.evenjoin.spark.shim;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.errors.SparkCoreErrors;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;

/**
 * Heap that is charged to Spark's memory manager until it is closed or the task ends. A task's memory manager is not
 * public. Our buffers are sized to what was granted and spill beyond it, so they have nothing to give back when Spark
 * asks.
 */
public final class TaskMemory extends MemoryConsumer implements AutoCloseable {
    /** By task attempt, since one task runs many partitions under a coalesce. */
    private static final Map<Long, TaskMemory> MINIMUMS = new ConcurrentHashMap<>();

    private final TaskMetrics metrics;
    private long askedBytes;

    private TaskMemory(TaskContext context) {
        super(context.taskMemoryManager(), MemoryMode.ON_HEAP);
        metrics = context.taskMetrics();
    }

    /** May be granted less than it asks. */
    public static TaskMemory reserve(TaskContext context, long bytes) {
        TaskMemory memory = new TaskMemory(context);
        context.addTaskCompletionListener(ended -> {
            memory.close();
        });
        memory.growTo(bytes);
        return memory;
    }

    /**
     * Memory that the task keeps to its end, so that operators above the join cannot take it between two tiles. Like
     * Spark's own operators, it fails if next to nothing is left.
     */
    public static long keepMinimum(TaskContext context, long bytes) {
        TaskMemory memory = MINIMUMS.get(context.taskAttemptId());
        if (memory == null) {
            memory = reserve(context, bytes);
            MINIMUMS.put(context.taskAttemptId(), memory);
            context.addTaskCompletionListener(ended -> {
                MINIMUMS.remove(ended.taskAttemptId());
            });
        }
        if (memory.getUsed() < bytes / 8) {
            throw SparkCoreErrors.outOfMemoryError(bytes, memory.getUsed());
        }
        return memory.getUsed();
    }

    /**
     * For buffers whose size the data decides. Spark makes room by spilling other operators and evicting cached blocks.
     */
    public void growTo(long bytes) {
        if (bytes > askedBytes) {
            acquireMemory(bytes - getUsed());
            askedBytes = bytes;
            metrics.setPeakExecutionMemory(
                    Math.max(metrics.peakExecutionMemory(), taskMemoryManager.getMemoryConsumptionForThisTask()));
        }
    }

    @Override
    public long spill(long bytes, MemoryConsumer trigger) {
        return 0;
    }

    @Override
    public void close() {
        freeMemory(getUsed());
    }
}
