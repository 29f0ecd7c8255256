package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.ResultColumn;
import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * A {@link Projection}, as it is sent to the tasks.
 *
 * @param attributes the columns of each side's batches after the last step
 * @param columns where each column of the result is among those
 * @param keepsRows whether the result has exactly one row for each row of the join
 */
public record ProjectionPlan(
        List<Step> steps, Both<List<Attribute>> attributes, List<ResultColumn> columns, boolean keepsRows)
        implements Serializable {
    /** One step, which each task compiles for itself. */
    interface Step extends Serializable {
        Projection open(Task task);

        /** The memory that its buffers take at their full size. */
        default long memoryBytes() {
            return 0;
        }
    }

    /** What the steps of one task share. */
    static final class Task {
        /** With less, every step would be very slow. */
        private static final long MIN_BUFFER_BYTES = 128 << 10;

        /** What a function such as {@code rand} takes for the index of its partition. */
        final int index;

        final int batchRows;

        /** The rows that lookups have added, less those that they and filters have removed. */
        long addedRows;

        private final double memoryShare;

        Task(int index, int batchRows, double memoryShare) {
            this.index = index;
            this.batchRows = batchRows;
            this.memoryShare = memoryShare;
        }

        /** The size of a buffer: less than its full one if the steps were not granted all their memory. */
        long allowed(long fullBytes) {
            return Math.max(MIN_BUFFER_BYTES, (long) (fullBytes * memoryShare));
        }
    }

    /** A sink's result, and how many more rows and bytes it was given than the join made. Those may be negative. */
    public record Projected<R>(R result, long addedRows, double addedBytes) implements Serializable {}

    /** The memory that the steps of one task want. They make do with less. */
    public long memoryBytes() {
        return steps.stream().mapToLong(Step::memoryBytes).sum();
    }

    /** Returns which rows may stay in their files on their way through the projection to a sink with this policy. */
    public CopyPolicy before(CopyPolicy ofSink) {
        if (steps.size() == 1 && steps.get(0) instanceof CoalescedKeys keys) {
            return keys.before(ofSink);
        }
        return steps.isEmpty() ? ofSink : CopyPolicy.NEVER;
    }

    /**
     * Puts the projection in front of a sink.
     *
     * @param taskIndex differs between any two tasks of the join, and is the same in all attempts of one
     */
    public <R> OutputSink<Projected<R>> before(OutputSink<R> sink, int taskIndex, int batchRows, long grantedBytes) {
        Task task = new Task(taskIndex, batchRows, (double) grantedBytes / Math.max(1, memoryBytes()));
        return new OutputSink<>() {
            /**
             * Compiled when the first rows arrive. If that fails, the caller already holds this sink, and closes it.
             */
            private Projection projection;

            private double addedBytes;

            @Override
            public void accept(OutputBatch output) {
                if (projection == null) {
                    projection =
                            steps.stream().map(step -> step.open(task)).reduce(Projection.NONE, Projection::andThen);
                }
                if (output.rows() > 0) {
                    addedBytes -= bytesOf(output);
                    projection.apply(output, this::handOn);
                }
            }

            private void handOn(OutputBatch output) {
                addedBytes += bytesOf(output);
                sink.accept(output);
            }

            /** Without a step nothing is added, so nothing need be measured. */
            private double bytesOf(OutputBatch output) {
                return steps.isEmpty() ? 0 : output.bytes();
            }

            @Override
            public Projected<R> finish() {
                if (projection != null) {
                    projection.finish(this::handOn);
                }
                return new Projected<>(sink.finish(), task.addedRows, addedBytes);
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }
}
