package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.shim.TaskThread;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;

/**
 * The frames of a task's next unit, which arrive while it joins this one. If Spark grants the memory for all of them,
 * another thread receives them. Otherwise only the first requests are sent, as far as Spark lets bytes be in flight.
 */
public final class Prefetch implements AutoCloseable {
    private final Shuffle.Reader reader;
    private final TaskContext task;
    private final TaskMemory memory;
    private final long earlierWaitMillis;
    private final Queue<Frame> received = new ArrayDeque<>();

    /** Null without the memory. */
    private final TaskThread receiver;

    public Prefetch(Shuffle shuffle, Fetch fetch, long spareBytes, TaskContext task) {
        this.task = task;
        reader = shuffle.read(List.of(fetch), task);
        earlierWaitMillis = fetchWaitMillis();
        memory = TaskMemory.reserve(task, fetch.bytes() <= spareBytes ? fetch.bytes() : 0);
        if (memory.getUsed() >= fetch.bytes()) {
            receiver = new TaskThread(task, "prefetch", () -> reader.next().forEachRemaining(received::add));
        } else {
            receiver = null;
            memory.close();
            reader.openAhead();
        }
    }

    /** Returns the frames, or throws what receiving them has thrown. From now on the caller must charge their memory. */
    public Iterator<Frame> frames() {
        if (receiver == null) {
            return reader.next();
        }
        long startNanos = System.nanoTime();
        receiver.await();
        // Spark has counted the other thread's wait, most of which cost the task nothing.
        long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        TaskCounters.addFetchWait(task, earlierWaitMillis + waitedMillis - fetchWaitMillis());
        memory.close();
        return Stream.generate(received::poll).takeWhile(Objects::nonNull).iterator();
    }

    /** Drops the frames of a unit that has gone to another task. */
    @Override
    public void close() {
        if (receiver != null) {
            receiver.stop();
        }
        received.clear();
        memory.close();
    }

    private long fetchWaitMillis() {
        return task.taskMetrics().shuffleReadMetrics().fetchWaitTime();
    }
}
