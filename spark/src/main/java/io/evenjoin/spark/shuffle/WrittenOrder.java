package io.evenjoin.spark.shuffle;

import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.join.SpillFile;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.ExecutorDisk;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;

/**
 * The frames of one shuffle block, in the order of their positions. Spark's shuffle delivers them so, but a remote service
 * need not. A frame that comes before its turn waits on disk, since nearly the whole block may.
 */
public final class WrittenOrder implements Iterator<Frame> {
    private final Iterator<Frame> arriving;
    private final SpillFile spilled = new SpillFile(new ExecutorDisk());
    private final Map<Long, Supplier<Frame>> byFirstRow = new HashMap<>();
    private long nextRow;

    private WrittenOrder(Iterator<Frame> arriving) {
        this.arriving = arriving;
    }

    /** The result ends at a gap, so the caller must compare it with the rows that it expects. */
    public static Iterator<Frame> of(Iterator<Frame> arriving, TaskContext task) {
        WrittenOrder frames = new WrittenOrder(arriving);
        task.addTaskCompletionListener(ended -> {
            frames.spilled.close();
        });
        return Iterators.thenRun(frames, frames.spilled::close);
    }

    @Override
    public boolean hasNext() {
        while (!byFirstRow.containsKey(nextRow) && arriving.hasNext()) {
            Frame frame = arriving.next();
            long firstRow = frame.header().firstRow();
            byFirstRow.put(firstRow, firstRow == nextRow ? () -> frame : spill(frame));
        }
        return byFirstRow.containsKey(nextRow);
    }

    @Override
    public Frame next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Frame frame = byFirstRow.remove(nextRow).get();
        nextRow += frame.header().rows();
        return frame;
    }

    private Supplier<Frame> spill(Frame frame) {
        Frame.Header header = frame.header();
        long position = spilled.append(frame.payload().alone().bytes());
        return () -> new Frame(header, SerializedRows.of(spilled.read(position)));
    }
}
