package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.spark.rows.RowBatcher;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * The rows that a {@link RowMapper} has made and not yet handed on: each is a row of a source batch, beside a result of the
 * function. While the {@link ResultCache} is on, the results stay for later rows, until they fill their memory.
 */
final class MappedRows {
    static final long MAX_BYTES = 2 << 20;

    /** A cached result may be copied for every row of a batch, so it must be small. */
    private static final int MAX_CACHED_BYTES = 64;

    /** Measuring each row would cost more than copying it. The first few are measured sooner, in case all are huge. */
    private static final int MAX_UNMEASURED_ROWS = 64;

    private final long maxBytes;
    private final boolean copies;
    private final int[] sourceRows;
    private final int[] resultRows;
    private final int[] positions;
    private final Gatherer oldColumns = new Gatherer();
    private final Gatherer newColumns = new Gatherer();
    private final RowBatcher results;
    private final ResultCache cache;
    private Batch source;
    private int resultCount;
    private long lastResultBytes;
    private long keptBytes;
    private long oldBytes;
    private int measured;
    private boolean large;
    private int count;

    MappedRows(List<Attribute> added, int maxRows, long maxBytes, ResultCache cache) {
        this.maxBytes = maxBytes;
        this.cache = cache;
        copies = !added.isEmpty();
        sourceRows = new int[maxRows];
        resultRows = new int[maxRows];
        positions = copies ? IntStream.range(0, maxRows).toArray() : sourceRows;
        results = RowBatcher.of(added, 0);
    }

    void begin(Batch batch) {
        source = batch;
        if (cache.isOn() && (results.sizeBytes() >= maxBytes || resultCount >= maxBytes)) {
            cache.clear();
            discardResults();
        } else if (!cache.isOn()) {
            discardResults();
        }
        keptBytes = results.sizeBytes();
        oldBytes = 0;
        measured = 0;
        large = false;
        count = 0;
    }

    /** Adds a row beside a new result, and returns the row's number. */
    int add(int sourceRow, InternalRow newValues) {
        if (copies) {
            long before = cache.isOn() ? results.sizeBytes() : 0;
            results.append(newValues);
            lastResultBytes = cache.isOn() ? results.sizeBytes() - before : 0;
        }
        cache.countMiss();
        return add(sourceRow, resultCount++);
    }

    /** Adds a row beside a result that the cache has found. */
    int add(int sourceRow, int result) {
        resultRows[count] = result;
        sourceRows[count++] = sourceRow;
        if (copies && count - measured >= Math.min(MAX_UNMEASURED_ROWS, measured)) {
            oldBytes += source.sizeBytes(sourceRows, measured, count);
            measured = count;
            large = oldBytes + results.sizeBytes() - keptBytes >= maxBytes;
        }
        return count - 1;
    }

    /** Called once the row of the cache's latest look-up has been added with so many results. Several are not cached. */
    void cache(int rowResults) {
        if (rowResults == 0) {
            cache.put(-1);
        } else if (rowResults == 1 && lastResultBytes <= MAX_CACHED_BYTES) {
            cache.put(resultCount - 1);
        }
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
        Batch added = cache.isOn() ? newColumns.gather(results.build(), resultRows, 0, count) : results.build();
        return oldColumns.gather(source, sourceRows, 0, count).plus(added.columns());
    }

    private void discardResults() {
        results.begin();
        resultCount = 0;
    }
}
