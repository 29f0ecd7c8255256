package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.spark.shim.TaskKill;
import java.util.List;
import java.util.function.Predicate;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;

/** Evaluates any SQL condition on pairs, with Spark's own generated code. For use in one task. */
final class ConditionFilter implements PairFilter {
    private final Both<RowView> views;
    private final Predicate<InternalRow> predicate;
    private final JoinedRow joined = new JoinedRow();

    /** @param predicate the compiled condition */
    ConditionFilter(Predicate<InternalRow> predicate, Expression condition, Both<SideLayout> layouts) {
        views = layouts.map(layout -> layout.viewFor(List.of(condition)));
        this.predicate = predicate;
    }

    @Override
    public int retain(RowPairs candidates) {
        TaskContext task = TaskContext.get();
        int[] leftRows = candidates.leftRows();
        int[] rightRows = candidates.rightRows();
        int kept = 0;
        int leftRow = RowPairs.PADDING;
        for (int i = 0; i < candidates.count(); i++) {
            // A condition may call a slow function of the user's.
            TaskKill.throwIfKilled(task);
            if (leftRows[i] != leftRow) {
                leftRow = leftRows[i];
                joined.withLeft(views.left().at(candidates.left(), leftRow));
            }
            if (predicate.test(joined.withRight(views.right().at(candidates.right(), rightRows[i])))) {
                leftRows[kept] = leftRow;
                rightRows[kept++] = rightRows[i];
            }
        }
        return kept;
    }
}
