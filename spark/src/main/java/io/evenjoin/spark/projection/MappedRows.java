package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.rows.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * The rows that a {@link RowMapper} has made and not yet handed on: each is a row of a source batch, with new columns.
 */
final class MappedRows {
    static final long MAX_BYTES = 2 << 20;

    /**
     * Sizes are measured for this many rows at a time, since measuring each row would cost more than copying it. The
     * first few are measured sooner, in case all are huge.
     */
    private static final int MAX_UNMEASURED_ROWS = 64;

    private final long maxBytes;
    private final boolean copies;
    private final int[] used;
    private final Batch nulls;
    private final int[] sourceRows;
    private final int[] positions;
    private final Gatherer oldColumns = new Gatherer();
    private final RowBatcher newColumns;
    private Batch source;
    private long oldBytes;
    private int measured;
    private boolean large;
    private int count;

    MappedRows(List<Attribute> old, RowFunction function, int maxRows, long maxBytes) {
        List<Attribute> added = function.output();
        used = IntStream.range(0, old.size())
                .filter(column -> SideLayout.indexOf(old.get(column), function.unused()) < 0)
                .toArray();
        nulls = Batch.ofNulls(ValueEncoding.columnTypes(old), used.length < old.size() ? maxRows : 0);
        this.maxBytes = maxBytes;
        copies = !added.isEmpty();
        sourceRows = new int[maxRows];
        positions = copies ? IntStream.range(0, maxRows).toArray() : sourceRows;
        newColumns = RowBatcher.of(added, 0);
    }

    void begin(Batch batch) {
        source = usesAll()
                ? batch
                : new Batch(
                        batch.rows(), IntStream.of(used).mapToObj(batch::column).toList());
        newColumns.begin();
        oldBytes = 0;
        measured = 0;
        large = false;
        count = 0;
    }

    /** Adds a row, and returns its number. */
    int add(int sourceRow, InternalRow newValues) {
        if (copies) {
            newColumns.append(newValues);
        }
        sourceRows[count++] = sourceRow;
        if (copies && count - measured >= Math.min(MAX_UNMEASURED_ROWS, measured)) {
            oldBytes += source.sizeBytes(sourceRows, measured, count);
            measured = count;
            large = oldBytes + newColumns.sizeBytes() >= maxBytes;
        }
        return count - 1;
    }

    int count() {
        return count;
    }

    boolean isFull() {
        return count == sourceRows.length || large;
    }

    /** Where each row is in the batch that {@link #build} returns. */
    int[] positions() {
        return positions;
    }

    Batch build() {
        if (!copies) {
            return source;
        }
        Batch old = oldColumns.gather(source, sourceRows, 0, count);
        return (usesAll() ? old : withNulls(old)).plus(newColumns.build().columns());
    }

    private boolean usesAll() {
        return !copies || used.length == nulls.columns().size();
    }

    private Batch withNulls(Batch ofUsed) {
        List<Column> columns = new ArrayList<>(nulls.columns());
        for (int index = 0; index < used.length; index++) {
            columns.set(used[index], ofUsed.column(index));
        }
        return new Batch(count, columns);
    }
}
