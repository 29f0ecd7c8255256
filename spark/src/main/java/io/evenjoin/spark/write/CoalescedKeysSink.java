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
 * Writes {@code coalesce(left.key, right.key)} without computing it. Wherever there is a left row,
 * that is its key; so only unmatched right rows need a change: they get a left side that is null
 * except for their own key.
 */
final class CoalescedKeysSink<R> implements OutputSink<R> {
    private final OutputSink<R> sink;
    private final Map<Integer, Integer> rightByLeft;
    private final List<ColumnType> leftTypes;
    private Batch right;
    private Batch leftWithKeys;

    private CoalescedKeysSink(OutputSink<R> sink, Map<Integer, Integer> rightByLeft, List<ColumnType> leftTypes) {
        this.sink = sink;
        this.leftTypes = leftTypes;
        this.rightByLeft = rightByLeft;
    }

    static <R> SinkFactory<R> before(SinkFactory<R> sinks, PlannedJoin join) {
        Map<Integer, Integer> rightByLeft = join.coalescedKeys();
        List<ColumnType> leftTypes = join.layouts().left().columnTypes();
        return rightByLeft.isEmpty()
                ? sinks
                : (attempt, memoryBytes) ->
                        new CoalescedKeysSink<>(sinks.open(attempt, memoryBytes), rightByLeft, leftTypes);
    }

    @Override
    public void accept(OutputBatch batch) {
        if (batch instanceof RowPairs unmatched && unmatched.left().rows() == 0) {
            sink.accept(new RowPairs(
                    leftWithKeys(unmatched),
                    unmatched.rightRows(),
                    unmatched.right(),
                    unmatched.rightRows(),
                    unmatched.count()));
        } else {
            sink.accept(batch);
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

    @SuppressWarnings("ReferenceEquality") // Consecutive output batches often share a right batch.
    private Batch leftWithKeys(RowPairs unmatched) {
        if (right != unmatched.right()) {
            right = unmatched.right();
            List<Column> columns =
                    new ArrayList<>(Batch.ofNulls(leftTypes, right.rows()).columns());
            rightByLeft.forEach((left, key) -> columns.set(left, right.column(key)));
            leftWithKeys = new Batch(right.rows(), columns);
        }
        return leftWithKeys;
    }
}
