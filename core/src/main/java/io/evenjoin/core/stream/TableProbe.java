package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.KeyedRows;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Looks up one batch after another in a table, and lists the <i>candidates</i>: the pairs whose hashes agree and that
 * the band allows. It needs only the key and band columns of the batch.
 *
 * <pre>
 *   1. test each hash in the filter, which is an eighth of the index     most rows without a partner end here
 *   2. read the first cell of each row that is left                       no branch, so the cache misses overlap
 *   3. find each row's cell, and list its partners
 * </pre>
 */
final class TableProbe {
    /** The candidates' streamed rows, in ascending order. All those of one row are listed together. */
    final int[] rows;

    /** The candidates' rows in the table. */
    final int[] ids;

    /** The rows of the last batch whose keys are routed. */
    int[] routedRows = {};

    int routedCount;

    private final JoinSpec spec;
    private final SharedTable table;
    private final Side streamed;
    private final KeyedRows keyed = new KeyedRows(KeyedRows.NO_CELLS);
    private int[] passed = {};
    private long[] firstCells = {};

    TableProbe(JoinSpec spec, SharedTable table) {
        this.spec = spec;
        this.table = table;
        streamed = table.side.other();
        rows = new int[spec.tuning().batchRows()];
        ids = new int[rows.length];
    }

    /**
     * @param key the streamed side's, as its columns lie in this batch
     * @param taker gets the number of candidates in the arrays, whenever they are full and at the end
     */
    void lookUp(Batch batch, Key key, IntConsumer taker) {
        if (passed.length < batch.rows()) {
            passed = new int[Math.max(batch.rows(), rows.length)];
            routedRows = new int[passed.length];
            firstCells = new long[passed.length];
        }
        long[] hashes = keyed.load(spec, streamed, key, batch).hashes();
        int count = table.filter.listPassing(hashes, batch.rows(), passed);
        readFirstCells(table.cells, hashes, passed, count, firstCells);
        routedCount = 0;
        for (int next = 0; next < count; ) {
            next = list(hashes, next, count, taker);
        }
    }

    private static void readFirstCells(long[][] parts, long[] hashes, int[] rows, int count, long[] firstCells) {
        for (int i = 0; i < count; i++) {
            long hash = hashes[rows[i]];
            long[] cells = parts[Key.reduce(hash, parts.length)];
            firstCells[i] = cells[IndexPart.homeOf((int) hash, cells)];
        }
    }

    /** Lists candidates until the arrays are full, hands them on, and returns where it stopped. */
    private int list(long[] hashes, int from, int to, IntConsumer taker) {
        int listed = 0;
        int next = from;
        for (; next < to && listed < rows.length; next++) {
            int row = passed[next];
            int part = Key.reduce(hashes[row], table.cells.length);
            int value = keyed.isMatchable(row) ? valueOf((int) hashes[row], firstCells[next], part) : IndexPart.NONE;
            if (value >= 0) {
                rows[listed] = row;
                ids[listed++] = value;
            } else if (value == IndexPart.ROUTED) {
                routedRows[routedCount++] = row;
            } else if (value != IndexPart.NONE) {
                int place = IndexPart.placeOf(value);
                int partners = table.lists[part][place];
                if (partners > rows.length - listed) {
                    break;
                }
                Arrays.fill(rows, listed, listed + partners, row);
                System.arraycopy(table.lists[part], place + 1, ids, listed, partners);
                listed += partners;
            }
        }
        for (int bound = 0; bound < spec.band().bounds().size(); bound++) {
            listed = retainWithin(spec.band().bounds().get(bound), keyed.values(bound), listed);
        }
        taker.accept(listed);
        return next;
    }

    private int valueOf(int tag, long firstCell, int part) {
        if ((int) (firstCell >>> Integer.SIZE) == tag) {
            return (int) firstCell;
        }
        return (int) table.cells[part][IndexPart.cellOf(tag, table.cells[part])];
    }

    private int retainWithin(Band.Bound bound, long[] values, int count) {
        TableRows.TableColumn others = table.rows.columns.get(bound.columns().on(table.side));
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int id = ids[i];
            rows[kept] = row;
            ids[kept] = id;
            kept += bound.holds(streamed, values[row], others.number(id)) ? 1 : 0;
        }
        return kept;
    }
}
