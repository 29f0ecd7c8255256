package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.DistinctRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;

/**
 * Writes result rows that are listed one by one. Matched rows, and the padded rows of each side, have row groups of
 * their own: then padding costs a few bytes a page, and each kind gets the encodings that suit it.
 *
 * <p>A row that has several partners is listed several times, and is buffered once.
 */
final class PairWriter {
    private static final int MATCHED = 0;

    private final RowGroups groups;

    /** By {@link #kindOf}. Each is made when it is first needed. */
    private final RowGroupEncoder[] encoders = new RowGroupEncoder[4];

    private final Both<DistinctRows> distinct = Both.of(side -> new DistinctRows());
    private final EqualColumns equalColumns;
    private long writtenRows;

    PairWriter(RowGroups groups) {
        this.groups = groups;
        this.equalColumns = new EqualColumns(groups.layout(), groups.schema());
    }

    /** Ends the row groups wherever a file has the most rows that the user allows, so that it is filled to that number. */
    void write(RowPairs pairs) {
        long fileRows = groups.layout().options().maxFileRows();
        for (int from = 0, to; from < pairs.count(); from = to) {
            to = Math.min(
                    endOfKind(pairs.leftRows(), from, pairs.count()),
                    endOfKind(pairs.rightRows(), from, pairs.count()));
            to = from + (int) Math.min(to - from, fileRows - writtenRows % fileRows);
            write(pairs, from, to);
            writtenRows += to - from;
            if (writtenRows % fileRows == 0) {
                groups.encoders().forEach(RowGroupEncoder::flush);
            }
        }
    }

    /** Writes rows of one kind, halving their range until each side fits in a buffer or is a single row. */
    private void write(RowPairs pairs, int from, int to) {
        int kind = kindOf(pairs, from);
        if (encoders[kind] == null) {
            encoders[kind] = groups.newEncoder();
        }
        RowGroupEncoder encoder = encoders[kind];
        int rows = to - from;
        if (rows <= groups.limits().minGroupRows()) {
            Both<Chunk> sides = Both.of(
                    side -> kind == MATCHED ? distinctRows(pairs, side, from, to) : unpaired(pairs, side, from, to));
            encoder.makeRoomFor(rows);
            if (kind == MATCHED) {
                equalColumns.update(encoder, pairs, from, to, sides);
            }
            long maxBytes = groups.limits().bufferBytes();
            if (encoder.side(Side.LEFT).fits(sides.left(), maxBytes)
                    && encoder.side(Side.RIGHT).fits(sides.right(), maxBytes)) {
                add(encoder, kind, sides, rows);
                return;
            }
        }
        write(pairs, from, from + rows / 2);
        write(pairs, from + rows / 2, to);
    }

    private Chunk distinctRows(RowPairs pairs, Side side, int from, int to) {
        int count = distinct.on(side).find(pairs.positions(side), from, to);
        return new Chunk(pairs.batch(side), distinct.on(side).rows(), 0, count);
    }

    private void add(RowGroupEncoder encoder, int kind, Both<Chunk> sides, int rows) {
        for (Side side : Side.values()) {
            if (sides.on(side).rows() == 0) {
                encoder.side(side).addPadding(rows);
            } else if (kind != MATCHED) {
                encoder.side(side)
                        .addInner(sides.on(side), rows / sides.on(side).rows());
            } else {
                encoder.side(side).addListed(sides.on(side), distinct.on(side).order(), rows);
            }
        }
        encoder.added(rows);
    }

    /**
     * Returns the rows to buffer for one side of some padded rows: none for plain padding, one for padding with
     * computed columns, and otherwise all, since no padded row is listed twice.
     */
    private static Chunk unpaired(RowPairs pairs, Side side, int from, int to) {
        int[] positions = pairs.positions(side);
        int rows = positions[from] == RowPairs.PADDING ? 0 : isPadding(pairs, side, from) ? 1 : to - from;
        return new Chunk(pairs.batch(side), positions, from, from + rows);
    }

    /** Returns a row's kind, which has one bit for each side that is padding. */
    private static int kindOf(RowPairs pairs, int row) {
        return (isPadding(pairs, Side.LEFT, row) ? 1 : 0) | (isPadding(pairs, Side.RIGHT, row) ? 2 : 0);
    }

    /**
     * Whether a side of a row is padding. Padding that has computed columns comes as a batch of one row of nulls.
     * Mistaking a real single row for that only changes its place. It is ruled out for rows that have no other side, so
     * that those stay in their order.
     */
    private static boolean isPadding(RowPairs pairs, Side side, int row) {
        Batch batch = pairs.batch(side);
        return pairs.positions(side)[row] == RowPairs.PADDING
                || (batch.rows() == 1
                        && pairs.positions(side.other())[row] != RowPairs.PADDING
                        && !batch.columns().isEmpty()
                        && batch.column(0).isNull(0));
    }

    /** The end of the positions that are all padding, or all not. The join's own lists are of one kind throughout. */
    private static int endOfKind(int[] positions, int from, int to) {
        int first = positions[from];
        int signs = 0;
        for (int i = from; i < to; i++) {
            signs |= positions[i] ^ first;
        }
        int end = signs >= 0 ? to : from + 1;
        while (end < to && (positions[end] ^ first) >= 0) {
            end++;
        }
        return end;
    }
}
