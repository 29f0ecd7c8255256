package io.evenjoin.spark.shim;

import io.evenjoin.core.task.Overdraft;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.errors.SparkCoreErrors;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;

/**
 * Heap that is charged to Spark's memory manager until it is closed or the task ends. A task's memory manager is not
 * public. Our buffers are sized to what was granted and spill beyond it, or have the size that the data needs. So they
 * have nothing to spill when Spark asks.
 */
public final class TaskMemory extends MemoryConsumer implements AutoCloseable {
    /** By task attempt, since one task runs many partitions under a coalesce. */
    private static final Map<Long, TaskMemory> MINIMUMS = new ConcurrentHashMap<>();

    /** Each of Spark's own consumers may have a page, or this part of the task's memory, whatever we hold. */
    private static final int LEAST_PART_OF_OTHERS = 8;

    /** A batch with a larger row has no other, and exceeds the buffers of all that handle it. */
    public static final long LARGE_ROW_BYTES = 16 << 20;

    /** How many copies of a large row exist at once, in frames and in the writer's pages. See journal/waiting-for-memory.md. */
    private static final int COPIES_OF_ROW = 6;

    /** Spark leaves two fifths of the heap to what it does not manage, of which this is half. */
    private static final Overdraft OVERDRAFT =
            new Overdraft(Runtime.getRuntime().maxMemory() / 5, Duration.ofSeconds(10));

    private final Thread owner = Thread.currentThread();
    private final TaskContext context;
    private final TaskMetrics metrics;

    /** What it owes the overdraft for, and through which thread. */
    private final Map<Object, Thread> debts = new ConcurrentHashMap<>();

    private long askedBytes;
    private long cededBytes;

    private TaskMemory(TaskContext context) {
        super(context.taskMemoryManager(), MemoryMode.ON_HEAP);
        this.context = context;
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
            acquireMemory(bytes - cededBytes - getUsed());
            askedBytes = bytes;
            metrics.setPeakExecutionMemory(
                    Math.max(metrics.peakExecutionMemory(), taskMemoryManager.getMemoryConsumptionForThisTask()));
        }
    }

    /** The same for buffers that may be very large. If Spark refuses some, it waits until the {@link Overdraft} has room. */
    public void await(long bytes) {
        if (bytes > askedBytes) {
            growTo(bytes);
            owe(this, bytes - getUsed());
        }
    }

    /** The same for the copies that the join and the writer make of a large row. */
    public void awaitCopiesOf(long rowBytes) {
        await(COPIES_OF_ROW * rowBytes);
    }

    /** The same for memory that several tasks hold together. Spark cannot charge that to any of them. */
    public void awaitShared(Object what, long bytes) {
        owe(what, bytes);
    }

    public boolean isOverdrawn() {
        return !debts.isEmpty();
    }

    private void owe(Object purpose, long bytes) {
        if (bytes <= 0) {
            repay(purpose);
        } else {
            if (!Thread.currentThread().equals(debts.get(purpose))) {
                repay(purpose);
                debts.put(purpose, Thread.currentThread());
            }
            OVERDRAFT.owe(purpose, bytes, () -> TaskKill.throwIfKilled(context));
        }
    }

    private void repay(Object purpose) {
        Thread debtor = debts.remove(purpose);
        if (debtor != null) {
            OVERDRAFT.repay(debtor, purpose);
        }
    }

    /**
     * Cedes a part of the charge, though no heap, to a consumer that has next to nothing. A scan's pages may take the
     * task's whole share, and Spark's shuffle writer would then fail the task.
     */
    @Override
    public long spill(long bytes, MemoryConsumer trigger) throws IOException {
        if (trigger instanceof TaskMemory || !owner.equals(Thread.currentThread())) {
            return 0;
        }
        long least = Math.max(
                taskMemoryManager.pageSizeBytes(),
                taskMemoryManager.getMemoryConsumptionForThisTask() / LEAST_PART_OF_OTHERS);
        if (trigger.getUsed() >= least) {
            // Spark would do this last, and not ask us again. But it frees too little if the task's share has shrunk.
            return trigger.spill(bytes, trigger);
        }
        long ceded = Math.min(bytes, getUsed());
        freeMemory(ceded);
        cededBytes += ceded;
        return ceded;
    }

    @Override
    public void close() {
        freeMemory(getUsed());
        debts.keySet().forEach(this::repay);
    }
}
