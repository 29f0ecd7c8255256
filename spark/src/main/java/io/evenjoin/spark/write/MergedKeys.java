package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.PieceSink;
import io.evenjoin.spark.run.SinkFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Writes {@code coalesce(left.key, right.key)} without computing it. Wherever there is a left row, that is its key; so
 * only the right rows that stand alone need a change: a left side that is all null but for their own key.
 */
final class MergedKeys<R> implements PieceSink<R> {
    private final PieceSink<R> sink;
    private final Map<Integer, Integer> rightByLeft;
    private Batch right;
    private Batch standIn;

    private MergedKeys(PieceSink<R> sink, Map<Integer, Integer> rightByLeft) {
        this.sink = sink;
        this.rightByLeft = rightByLeft;
    }

    /** @param rightByLeft for each such left column, the right one */
    static <R> SinkFactory<R> before(SinkFactory<R> sinks, Map<Integer, Integer> rightByLeft) {
        return rightByLeft.isEmpty()
                ? sinks
                : (attempt, memoryBytes) -> new MergedKeys<>(sinks.open(attempt, memoryBytes), rightByLeft);
    }

    @Override
    public void accept(Piece piece) {
        if (piece instanceof Pairs alone && alone.left().rows() == 0) {
            sink.accept(new Pairs(standIn(alone), alone.rightRows(), alone.right(), alone.rightRows(), alone.count()));
        } else {
            sink.accept(piece);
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

    @SuppressWarnings("ReferenceEquality") // Many pieces in a row point into one batch.
    private Batch standIn(Pairs alone) {
        if (right != alone.right()) {
            right = alone.right();
            standIn = new Batch(right.rows(), nullsLike(alone.left(), right.rows()));
            rightByLeft.forEach((left, key) -> standIn.columns().set(left, right.column(key)));
        }
        return standIn;
    }

    private static List<Column> nullsLike(Batch batch, int rows) {
        boolean[] nulls = new boolean[rows];
        Arrays.fill(nulls, true);
        Column longs = new LongColumn(new long[rows], nulls);
        Column bytes = new BytesColumn(new int[rows + 1], new byte[BytesColumn.SLACK_BYTES], nulls);
        List<Column> columns = new ArrayList<>(batch.columns());
        columns.replaceAll(column -> column instanceof LongColumn ? longs : bytes);
        return columns;
    }
}
