package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.filter.KeyedRows;
import io.evenjoin.core.filter.Reach;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;

/** Some consecutive rows of a {@link SharedTable}. They are never changed, so that all tasks can read them at once. */
public final class TableChunk {
    /** A row's id in the table is its chunk's number, followed by this many bits for its position there. */
    static final int ROW_BITS = 16;

    static final int MAX_ROWS = 1 << ROW_BITS;

    /** What a row takes besides its values: its size, its entry, two cells of the index and its part of the filter. */
    static final int ROW_OVERHEAD_BYTES = 30;

    private static final int CACHES_PER_CHUNK = 6;

    final StoredColumn[] columns;

    /** Each row's size in a batch. */
    final int[] rowBytes;

    private final LongSummaryStatistics sizes;

    final Reach reach;

    /** The low half of the hash, and the position, of each row that can match. They are sorted by part of the index. */
    final long[] entries;

    final int[] partStarts;

    private TableChunk(JoinSpec spec, StreamPlan plan, Batch batch, KeyedRows keyed, long[] scratch) {
        columns = StoredColumn.of(batch, scratch);
        batch.sizeOfEachRow(scratch);
        rowBytes = new int[batch.rows()];
        sizes = narrow(scratch, rowBytes);
        keyed.load(spec, plan.built(), spec.keys().on(plan.built()), batch);
        reach = new Reach(spec.band(), plan.built());
        reach.add(keyed);
        partStarts = partStarts(keyed, batch.rows(), plan.parts());
        entries = entries(keyed, batch.rows(), partStarts.clone());
    }

    /** Cuts a split into chunks, until it ends or the taker refuses one. Returns whether all were taken. */
    static boolean cut(JoinSpec spec, StreamPlan plan, Iterator<Batch> batches, Predicate<TableChunk> taker) {
        BatchBuilder rows = spec.newBatch(plan.built(), 0);
        KeyedRows keyed = new KeyedRows(KeyedRows.NO_CELLS);
        long[] scratch = {};
        while (batches.hasNext()) {
            rows.append(batches.next());
            boolean isFull = rows.rows() + spec.tuning().batchRows() > MAX_ROWS
                    || rows.sizeBytes() >= CACHES_PER_CHUNK * spec.tuning().cacheBytes();
            if (rows.rows() > 0 && (isFull || !batches.hasNext())) {
                CountCheck.require(Math.max(0, rows.rows() - MAX_ROWS), "rows did not fit in their chunk");
                scratch = scratch.length < rows.rows() ? new long[rows.rows()] : scratch;
                if (!taker.test(new TableChunk(spec, plan, rows.build(), keyed, scratch))) {
                    return false;
                }
                rows.clear();
            }
        }
        return true;
    }

    static int positionOf(int id) {
        return id & (MAX_ROWS - 1);
    }

    int rows() {
        return rowBytes.length;
    }

    long sizeBytes() {
        return sizes.getSum();
    }

    int maxRowBytes() {
        return (int) sizes.getMax();
    }

    long heldBytes() {
        return (long) ROW_OVERHEAD_BYTES * rows()
                + (long) Integer.BYTES * partStarts.length
                + columns[0].records().length
                + Arrays.stream(columns).mapToLong(StoredColumn::textBytes).sum();
    }

    long checksum() {
        return Arrays.stream(columns)
                .mapToLong(StoredColumn::checksum)
                .reduce(StoredColumn.crcOf(columns[0].records()), (sum, column) -> Key.mix(sum + column));
    }

    private static LongSummaryStatistics narrow(long[] sizes, int[] narrowed) {
        LongSummaryStatistics summary = new LongSummaryStatistics();
        for (int row = 0; row < narrowed.length; row++) {
            narrowed[row] = (int) Math.min(Integer.MAX_VALUE, sizes[row]);
            summary.accept(narrowed[row]);
        }
        return summary;
    }

    private static int[] partStarts(KeyedRows keyed, int rows, int parts) {
        long[] hashes = keyed.hashes();
        int[] starts = new int[parts + 1];
        for (int row = 0; row < rows; row++) {
            starts[Key.reduce(hashes[row], parts) + 1] += keyed.isMatchable(row) ? 1 : 0;
        }
        for (int part = 0; part < parts; part++) {
            starts[part + 1] += starts[part];
        }
        return starts;
    }

    private static long[] entries(KeyedRows keyed, int rows, int[] next) {
        long[] hashes = keyed.hashes();
        int parts = next.length - 1;
        long[] entries = new long[next[parts]];
        for (int row = 0; row < rows; row++) {
            if (keyed.isMatchable(row)) {
                entries[next[Key.reduce(hashes[row], parts)]++] = hashes[row] << Integer.SIZE | row;
            }
        }
        return entries;
    }
}
