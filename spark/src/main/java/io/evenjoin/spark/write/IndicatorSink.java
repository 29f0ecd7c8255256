package io.evenjoin.spark.write;

import static io.evenjoin.core.result.RowPairs.PADDING;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Adds pandas' indicator as one more left column, so that a tile stays unexpanded. An output batch
 * is divided by its rows' origin, and each part gets a constant column. Where the left side is
 * padding, a row of nulls carries it.
 */
final class IndicatorSink<R> implements OutputSink<R> {
    private enum Origin {
        BOTH,
        LEFT_ONLY,
        RIGHT_ONLY;

        static Origin of(RowPairs pairs, int row) {
            if (pairs.leftRows()[row] == PADDING) {
                return RIGHT_ONLY;
            }
            return pairs.rightRows()[row] == PADDING ? LEFT_ONLY : BOTH;
        }
    }

    private final OutputSink<R> sink;
    private final Batch nullRow;
    private final Map<Origin, BytesColumn> constants = new EnumMap<>(Origin.class);

    /** {@code leftTypes} are the left columns that come before the indicator. */
    IndicatorSink(OutputSink<R> sink, List<ColumnType> leftTypes) {
        this.sink = sink;
        this.nullRow = Batch.ofNulls(leftTypes, 1);
    }

    @Override
    public void accept(OutputBatch batch) {
        if (batch instanceof Tile tile) {
            Tile.Chunk left = tile.left();
            sink.accept(new Tile(
                    new Tile.Chunk(marked(left.batch(), Origin.BOTH), left.positions(), left.from(), left.to()),
                    tile.right()));
        } else {
            for (Origin origin : Origin.values()) {
                accept((RowPairs) batch, origin);
            }
        }
    }

    @Override
    public R finish() {
        return sink.finish();
    }

    @Override
    public void close() {
        sink.close();
    }

    private void accept(RowPairs pairs, Origin origin) {
        int[] rows = IntStream.range(0, pairs.count())
                .filter(row -> Origin.of(pairs, row) == origin)
                .toArray();
        if (rows.length > 0) {
            boolean hasLeft = origin != Origin.RIGHT_ONLY;
            sink.accept(new RowPairs(
                    marked(hasLeft ? pairs.left() : nullRow, origin),
                    hasLeft ? pick(pairs.leftRows(), rows) : new int[rows.length],
                    pairs.right(),
                    pick(pairs.rightRows(), rows),
                    rows.length));
        }
    }

    private Batch marked(Batch left, Origin origin) {
        List<Column> columns = new ArrayList<>(left.columns());
        columns.add(constants.compute(
                origin,
                (same, held) ->
                        held != null && held.offsets().length > left.rows() ? held : constant(origin, left.rows())));
        return new Batch(left.rows(), columns);
    }

    private static BytesColumn constant(Origin origin, int rows) {
        String label = origin.name().toLowerCase(Locale.ROOT);
        return new BytesColumn(
                IntStream.rangeClosed(0, rows).map(row -> row * label.length()).toArray(),
                Arrays.copyOf(label.repeat(rows).getBytes(US_ASCII), rows * label.length() + BytesColumn.SLACK_BYTES),
                null);
    }

    private static int[] pick(int[] positions, int[] rows) {
        return Arrays.stream(rows).map(row -> positions[row]).toArray();
    }
}
