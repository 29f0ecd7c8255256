package io.evenjoin.core.stream;

import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.filter.Reach;
import io.evenjoin.core.spec.JoinSpec;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** All the rows of the built side, and their index by key. All tasks of an executor read it, and none changes it. */
public final class SharedTable {
    final Side side;
    final TableRows rows;
    final KeyFilter filter;

    /** By part; see {@link IndexPart}. */
    final long[][] cells;

    final int[][] lists;

    private final Reach reach;
    private final RoaringBitmap routedRows = new RoaringBitmap();

    SharedTable(JoinSpec spec, StreamPlan plan, TableChunk[] chunks, List<IndexPart> index) {
        side = plan.built();
        rows = new TableRows(spec, side, chunks);
        filter = new KeyFilter(
                index.stream().map(part -> part.filter().parts()[0]).toArray(long[][]::new));
        cells = index.stream().map(IndexPart::cells).toArray(long[][]::new);
        lists = index.stream().map(IndexPart::lists).toArray(int[][]::new);
        reach = new Reach(spec.band(), side);
        Arrays.stream(chunks).forEach(chunk -> reach.addAll(chunk.reach));
        index.forEach(part -> routedRows.add(part.routedRows()));
    }

    public boolean hasRoutedKeys() {
        return !routedRows.isEmpty();
    }

    /** Returns the ids of one mapper's equal share of the rows whose keys are routed. */
    public RoaringBitmap routedRows(int mapper, int mappers) {
        long count = routedRows.getLongCardinality();
        int from = (int) (count * mapper / mappers);
        int to = (int) (count * (mapper + 1) / mappers);
        return from == to
                ? new RoaringBitmap()
                : RoaringBitmap.and(
                        routedRows,
                        RoaringBitmap.bitmapOfRange(routedRows.select(from), routedRows.select(to - 1) + 1L));
    }

    /** Returns the size that a row has in a batch. */
    public int rowBytes(int id) {
        return rows.rowBytes(id);
    }

    /** No streamed row outside these ranges of its columns has a partner. */
    public List<RowSelector.Range> ranges() {
        return reach.ranges();
    }
}
