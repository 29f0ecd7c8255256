package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Shape;
import io.evenjoin.core.result.Pairs;
import io.evenjoin.core.result.Piece;
import io.evenjoin.core.result.PieceSink;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.run.SinkFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes {@code coalesce(left.key, right.key)} without computing it. Wherever there is a left row, that is its key; so
 * only the right rows that stand alone need a change: a left side that is all null but for their own key.
 */
final class MergedKeys<R> implements PieceSink<R> {
    private final PieceSink<R> sink;
    private final Map<Integer, Integer> rightByLeft;
    private final List<Shape> leftShapes;
    private Batch right;
    private Batch standIn;

    private MergedKeys(PieceSink<R> sink, Map<Integer, Integer> rightByLeft, List<Shape> leftShapes) {
        this.sink = sink;
        this.leftShapes = leftShapes;
        this.rightByLeft = rightByLeft;
    }

    static <R> SinkFactory<R> before(SinkFactory<R> sinks, PlannedJoin join) {
        Map<Integer, Integer> rightByLeft = join.mergedKeys();
        List<Shape> leftShapes = join.layouts().left().shapes();
        return rightByLeft.isEmpty()
                ? sinks
                : (attempt, memoryBytes) -> new MergedKeys<>(sinks.open(attempt, memoryBytes), rightByLeft, leftShapes);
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
            List<Column> columns =
                    new ArrayList<>(Batch.ofNulls(leftShapes, right.rows()).columns());
            rightByLeft.forEach((left, key) -> columns.set(left, right.column(key)));
            standIn = new Batch(right.rows(), columns);
        }
        return standIn;
    }
}
