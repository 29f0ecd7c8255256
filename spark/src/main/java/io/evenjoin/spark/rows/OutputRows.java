package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.OutputBatches;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/**
 * Expands the join's output batches into rows, for a result that {@link OutputVectors} cannot hold. For use in one
 * task.
 */
public final class OutputRows {
    private OutputRows() {}

    /** Returns the same row each time. */
    public static Iterator<InternalRow> of(OutputBatches outputs, Both<SideLayout> layouts, List<Attribute> columns) {
        Both<RowView> views = layouts.map(layout -> layout.viewFor(columns));
        UnsafeProjection projection = SideLayout.projection(layouts, columns);
        JoinedRow joined = new JoinedRow();
        return Iterators.flatMap(
                new ListedPairs(outputs),
                pairs -> Iterators.map(
                        IntStream.range(0, pairs.count()).iterator(),
                        row -> projection.apply(joined.apply(
                                views.left().at(pairs.left(), pairs.leftRows()[row]),
                                views.right().at(pairs.right(), pairs.rightRows()[row])))));
    }
}
