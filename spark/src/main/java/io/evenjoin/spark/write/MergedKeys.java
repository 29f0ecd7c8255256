package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.spark.execution.SinkFactory;
import io.evenjoin.spark.operator.PlannedJoin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes {@code coalesce(left.key, right.key)} without computing it. Wherever there is a left row, that is its key; so
 * only the right rows that stand alone need a change: a left side that is all null but for their own key.
 */
final class MergedKeys<R> implements OutputSink<R> {
    private final OutputSink<R> sink;
    private final Map<Integer, Integer> rightByLeft;
    private final List<ColumnType> leftShapes;
    private Batch right;
    private Batch standIn;

    private MergedKeys(OutputSink<R> sink, Map<Integer, Integer> rightByLeft, List<ColumnType> leftShapes) {
        this.sink = sink;
        this.leftShapes = leftShapes;
        this.rightByLeft = rightByLeft;
    }

    static <R> SinkFactory<R> before(SinkFactory<R> sinks, PlannedJoin join) {
        Map<Integer, Integer> rightByLeft = join.mergedKeys();
        List<ColumnType> leftShapes = join.layouts().left().columnTypes();
        return rightByLeft.isEmpty()
                ? sinks
                : (attempt, memoryBytes) -> new MergedKeys<>(sinks.open(attempt, memoryBytes), rightByLeft, leftShapes);
    }

    @Override
    public void accept(OutputBatch piece) {
        if (piece instanceof RowPairs alone && alone.left().rows() == 0) {
            sink.accept(
                    new RowPairs(standIn(alone), alone.rightRows(), alone.right(), alone.rightRows(), alone.count()));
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
    private Batch standIn(RowPairs alone) {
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
