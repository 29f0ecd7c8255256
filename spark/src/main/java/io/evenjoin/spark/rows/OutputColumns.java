package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * Gathers some columns of the join's output into batches, for a join above it. For use in one task.
 *
 * <p>Where a batch ends depends only on the rows, and not on how the join has listed them. A rerun with less memory may
 * list them differently, and its batches must yet have the same bytes.
 */
public final class OutputColumns implements Iterator<Batch> {
    private final Iterator<RowPairs> lists;
    private final Both<List<Integer>> read = Both.of(side -> new ArrayList<>());
    private final List<ResultColumn> places = new ArrayList<>();
    private final Both<BatchBuilder> builders;
    private final int batchRows;

    /** The current list, with only the columns that are read. */
    private RowPairs pairs;

    private int done;

    /** @param dictionaries for the columns, by index, that are to keep the ids which they have in the join */
    public OutputColumns(
            OutputBatches outputs,
            Both<List<Attribute>> sides,
            List<Attribute> columns,
            Map<Integer, Dictionary> dictionaries,
            int batchRows) {
        lists = new ListedPairs(outputs);
        this.batchRows = Batch.rowsFitting(columns.size(), batchRows);
        Both<Map<Integer, Dictionary>> kept = Both.of(side -> new HashMap<>());
        for (Attribute column : columns) {
            Side side = SideLayout.indexOf(column, sides.left()) >= 0 ? Side.LEFT : Side.RIGHT;
            if (dictionaries.containsKey(places.size())) {
                kept.on(side).put(read.on(side).size(), dictionaries.get(places.size()));
            }
            places.add(new ResultColumn(side, read.on(side).size()));
            read.on(side).add(SideLayout.indexOf(column, sides.on(side)));
        }
        builders = Both.of(side -> new BatchBuilder(
                ValueEncoding.columnTypes(
                        read.on(side).stream().map(sides.on(side)::get).toList()),
                kept.on(side),
                this.batchRows));
    }

    @Override
    public boolean hasNext() {
        while (pairs == null || done == pairs.count()) {
            pairs = null; // Lets go of its batches before the next ones are loaded.
            if (!lists.hasNext()) {
                return false;
            }
            pairs = narrowed(narrowed(lists.next(), Side.LEFT), Side.RIGHT);
            done = 0;
        }
        return true;
    }

    @Override
    public Batch next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        builders.left().clear();
        builders.right().clear();
        int rows = 0;
        for (long room = RowBatcher.MAX_BATCH_BYTES; rows < batchRows && room > 0 && hasNext(); ) {
            int end = Math.min(pairs.count(), done + batchRows - rows);
            long bytes = bytes(done, end);
            if (bytes >= room) {
                end = endOfRowThatFills(room);
            }
            append(Side.LEFT, end);
            append(Side.RIGHT, end);
            room -= bytes;
            rows += end - done;
            done = end;
        }
        Both<Batch> built = builders.map(BatchBuilder::build);
        return new Batch(
                rows,
                places.stream()
                        .map(place -> built.on(place.side()).column(place.index()))
                        .toList());
    }

    private RowPairs narrowed(RowPairs all, Side side) {
        Batch batch = all.batch(side);
        return all.count() == 0 || all.isPadding(side)
                ? all
                : all.withBatch(
                        side,
                        new Batch(
                                batch.rows(),
                                read.on(side).stream().map(batch::column).toList()));
    }

    private int endOfRowThatFills(long room) {
        int end = done;
        for (long bytes = 0; bytes < room; end++) {
            bytes += bytes(end, end + 1);
        }
        return end;
    }

    private long bytes(int from, int to) {
        return bytes(Side.LEFT, from, to) + bytes(Side.RIGHT, from, to);
    }

    private long bytes(Side side, int from, int to) {
        return pairs.isPadding(side) ? 0 : pairs.batch(side).sizeBytes(pairs.positions(side), from, to);
    }

    private void append(Side side, int end) {
        if (pairs.isPadding(side)) {
            builders.on(side).appendNulls(end - done);
        } else {
            builders.on(side).gather(pairs.batch(side), pairs.positions(side), done, end);
        }
    }
}
