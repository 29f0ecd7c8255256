package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/** Collects some fields of Spark's rows into batches. Each batch is valid until the next is begun. */
public final class RowBatcher {
    /** Keeps a batch of wide rows small. */
    public static final long MAX_BATCH_BYTES = 1 << 20;

    private final BatchBuilder builder;
    private final ColumnFiller[] fillers;
    private final int batchRows;
    private int count;

    public RowBatcher(List<BoundReference> fields, int batchRows) {
        this.batchRows = Batch.rowsFitting(fields.size(), batchRows);
        builder = new BatchBuilder(ValueEncoding.columnTypes(fields), this.batchRows);
        fillers = new ColumnFiller[fields.size()];
        for (int i = 0; i < fillers.length; i++) {
            fillers[i] = new ColumnFiller(fields.get(i).ordinal(), fields.get(i).dataType(), builder.column(i));
        }
    }

    /** For rows that have exactly these columns. */
    public static RowBatcher of(List<? extends Expression> columns, int batchRows) {
        return new RowBatcher(
                IntStream.range(0, columns.size())
                        .mapToObj(i -> new BoundReference(i, columns.get(i).dataType(), true))
                        .toList(),
                batchRows);
    }

    public Iterator<Batch> batches(Iterator<InternalRow> rows) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return rows.hasNext();
            }

            @Override
            public Batch next() {
                return take(rows, batchRows);
            }
        };
    }

    /**
     * Takes at least one row, and fewer than {@code maxRows} only if the rows end or the batch is full by its bytes.
     */
    public Batch take(Iterator<InternalRow> rows, int maxRows) {
        begin();
        do {
            append(rows.next());
        } while (count < maxRows && builder.sizeBytes() < MAX_BATCH_BYTES && rows.hasNext());
        return build();
    }

    public void begin() {
        builder.clear();
        count = 0;
    }

    public void append(InternalRow row) {
        if (row instanceof UnsafeRow unsafe) {
            for (ColumnFiller filler : fillers) {
                filler.appendUnsafe(unsafe);
            }
        } else {
            for (ColumnFiller filler : fillers) {
                filler.append(row);
            }
        }
        count++;
    }

    public long sizeBytes() {
        return builder.sizeBytes();
    }

    public Batch build() {
        return fillers.length == 0 ? new Batch(count, List.of()) : builder.build();
    }
}
