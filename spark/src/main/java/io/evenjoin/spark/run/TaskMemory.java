package io.evenjoin.spark.run;

import org.apache.spark.TaskContext;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;

/**
 * Heap charged to Spark's memory manager until it is closed or the task ends. Our buffers are sized to what was granted
 * and spill beyond it, so there is nothing to give back early.
 */
public final class TaskMemory extends MemoryConsumer implements AutoCloseable {
    private TaskMemory(TaskContext context) {
        super(context.taskMemoryManager(), MemoryMode.ON_HEAP);
    }

    /** May be granted less than it asks. */
    public static TaskMemory reserve(TaskContext context, long bytes) {
        TaskMemory memory = new TaskMemory(context);
        context.addTaskCompletionListener(ended -> {
            memory.close();
        });
        memory.acquireMemory(bytes);
        TaskMetrics metrics = context.taskMetrics();
        metrics.setPeakExecutionMemory(Math.max(
                metrics.peakExecutionMemory(), context.taskMemoryManager().getMemoryConsumptionForThisTask()));
        return memory;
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
