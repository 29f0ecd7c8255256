package io.evenjoin.spark.execution.task;

import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.TaskMemory;
import java.util.Iterator;
import org.apache.spark.TaskContext;

/**
 * Makes a task wait for the memory of a very large row before it handles that. The charge lasts as long as the task, since
 * the join and the writer keep the buffers that have grown for it.
 */
final class LargeFrames {
    /** A mapper's buffer has at most a sixth of a task's memory, so a frame of a fifth has a large row. */
    private static final int FRAMES_PER_TASK = 5;

    private final long largeBytes;
    private final TaskContext context;
    private final Runnable endSoon;
    private TaskMemory ofCopies;

    /** @param endSoon is run if other tasks may be waiting for this one's end */
    LargeFrames(Tuning tuning, TaskContext context, Runnable endSoon) {
        largeBytes = Math.max(TaskMemory.LARGE_ROW_BYTES, tuning.taskMemoryBytes() / FRAMES_PER_TASK);
        this.context = context;
        this.endSoon = endSoon;
    }

    Iterator<Frame> charging(Iterator<Frame> frames) {
        return Iterators.map(frames, frame -> {
            if (frame.payload().length() > largeBytes) {
                ofCopies = ofCopies == null ? TaskMemory.reserve(context, 0) : ofCopies;
                ofCopies.awaitCopiesOf(frame.payload().length());
                if (ofCopies.isOverdrawn()) {
                    endSoon.run();
                }
            }
            return frame;
        });
    }
}
