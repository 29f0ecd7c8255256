package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.scan.Listing.Part;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.SplitReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Reads one task's parts.
 *
 * @param wanted positions among the stored columns followed by the partition columns
 */
record TaskReader(
        List<ScanColumn> stored,
        StructType partitionSchema,
        List<Integer> wanted,
        int batchRows,
        Broadcast<SerializableConfiguration> hadoop)
        implements Serializable {
    Iterator<Batch> read(List<Part> parts) {
        SplitReader reader = new SplitReader(
                parts.stream().map(Part::slice).toList(),
                wanted.stream().filter(this::isStored).map(stored::get).toList(),
                new SplitReader.Limits(batchRows, RowBatcher.MAX_BATCH_BYTES),
                hadoop.value().value());
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> reader.close());
        return wanted.stream().allMatch(this::isStored) ? reader : withPartitionColumns(reader, parts.iterator());
    }

    /** No batch spans two parts, so one batch of a part's values serves all of its batches. */
    private Iterator<Batch> withPartitionColumns(Iterator<Batch> batches, Iterator<Part> parts) {
        RowBatcher constants = new RowBatcher(
                IntStream.range(0, partitionSchema.size())
                        .mapToObj(i -> new BoundReference(i, partitionSchema.fields()[i].dataType(), true))
                        .toList(),
                batchRows);
        return new Iterator<>() {
            private long leftInPart;

            @Override
            public boolean hasNext() {
                return batches.hasNext();
            }

            @Override
            public Batch next() {
                Batch batch = batches.next();
                if (leftInPart == 0) {
                    Part part = parts.next();
                    leftInPart = part.slice().rows();
                    constants.begin();
                    for (long row = Math.min(batchRows, leftInPart); row > 0; row--) {
                        constants.append(part.partitionValues());
                    }
                }
                leftInPart -= batch.rows();
                return interleave(batch, constants.build());
            }
        };
    }

    private Batch interleave(Batch fromFile, Batch constants) {
        Iterator<Column> read = fromFile.columns().iterator();
        List<Column> columns = new ArrayList<>();
        for (int position : wanted) {
            columns.add(isStored(position) ? read.next() : constants.column(position - stored.size()));
        }
        return new Batch(fromFile.rows(), columns);
    }

    private boolean isStored(int position) {
        return position < stored.size();
    }
}
