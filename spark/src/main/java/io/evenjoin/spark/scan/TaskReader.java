package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.scan.ScanListing.FileRange;
import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.SplitReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Reads one task's row ranges. A batch's columns have up to three sources, which advance in step.
 *
 * <pre>
 *   our reader:  flat columns ---------+
 *   Spark's:     any others -----------+--> side by side --> in the wanted order
 *   the folder:  partition values -----+
 * </pre>
 *
 * @param others null if our reader has all the stored columns
 * @param wanted positions among the three sources' columns, side by side
 */
record TaskReader(
        List<ScanColumn> flat,
        FallbackReader others,
        StructType partitionSchema,
        List<Integer> wanted,
        int batchRows,
        Broadcast<SerializableConfiguration> hadoop)
        implements Serializable {
    Iterator<Batch> read(List<FileRange> ranges) {
        Batches batches = new Batches(ranges);
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> batches.close());
        return batches;
    }

    private RowBatcher batcher(StructType schema) {
        return new RowBatcher(
                IntStream.range(0, schema.size())
                        .mapToObj(i -> new BoundReference(i, schema.fields()[i].dataType(), true))
                        .toList(),
                batchRows);
    }

    private final class Batches implements Iterator<Batch> {
        private final Iterator<FileRange> ranges;
        private final SplitReader reader;
        private final RowBatcher constants = batcher(partitionSchema);
        private final RowBatcher converted = batcher(others == null ? new StructType() : others.schema());
        private final LongConsumer rowsRead = TaskCounters.inputCounter(TaskContext.get());
        private final TaskMemory memory = TaskMemory.reserve(TaskContext.get(), 0);
        private FallbackReader.Rows otherRows;
        private long leftInRange;
        private boolean closed;

        Batches(List<FileRange> ranges) {
            this.ranges = ranges.iterator();
            reader = new SplitReader(
                    ranges.stream().map(FileRange::rowRange).toList(),
                    flat,
                    new SplitReader.Limits(batchRows, RowBatcher.MAX_BATCH_BYTES),
                    hadoop.value().value());
        }

        @Override
        public boolean hasNext() {
            if (!closed && !reader.hasNext()) {
                // A task of a broadcast join goes on to other splits.
                close();
            }
            return !closed;
        }

        @Override
        public Batch next() {
            int rows = reader.nextRows();
            if (leftInRange == 0) {
                open(ranges.next());
            }
            // Large values from Spark's reader make the batch shorter.
            Batch fromSpark = others == null ? new Batch(rows, List.of()) : converted.take(otherRows, rows);
            List<Column> columns = new ArrayList<>(reader.next(fromSpark.rows()).columns());
            columns.addAll(fromSpark.columns());
            columns.addAll(constants.build().columns());
            leftInRange -= fromSpark.rows();
            memory.growTo(reader.heldBytes() + fromSpark.sizeBytes(0, fromSpark.rows()));
            rowsRead.accept(fromSpark.rows());
            return new Batch(fromSpark.rows(), wanted.stream().map(columns::get).toList());
        }

        /** No batch spans two ranges, so one batch of partition values serves the whole range. */
        private void open(FileRange fileRange) {
            leftInRange = fileRange.rowRange().rows();
            constants.begin();
            for (long row = Math.min(batchRows, leftInRange); row > 0 && !partitionSchema.isEmpty(); row--) {
                constants.append(fileRange.partitionValues());
            }
            if (others != null) {
                closeOtherRows();
                otherRows = others.open(fileRange.rowRange(), hadoop.value().value());
            }
        }

        void close() {
            if (closed) {
                return;
            }
            closed = true;
            try (reader;
                    memory) {
                closeOtherRows();
            }
        }

        private void closeOtherRows() {
            if (otherRows != null) {
                otherRows.close();
            }
        }
    }
}
