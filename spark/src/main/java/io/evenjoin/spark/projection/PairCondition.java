package io.evenjoin.spark.projection;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.PairLoop;
import io.evenjoin.spark.shim.TaskKill;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;

/** A filter over both sides. It runs as a {@link PairLoop} if it can, and otherwise row by row. */
record PairCondition(RowMapper.Spec rowByRow) implements ProjectionPlan.Step {
    @Override
    public Projection open(ProjectionPlan.Task task) {
        return PairLoop.withText(rowByRow.function().expressions(), rowByRow.input())
                .<Projection>map(loop -> (rows, next) -> {
                    if (rows instanceof RowPairs pairs) {
                        // Filter copies of the lists, because the join may use its own again.
                        int[] left = Arrays.copyOf(pairs.leftRows(), pairs.count());
                        int[] right = Arrays.copyOf(pairs.rightRows(), pairs.count());
                        filter(loop, new RowPairs(pairs.left(), left, pairs.right(), right, pairs.count()), task, next);
                    } else {
                        ((Tile) rows).expand(task.batchRows, pairs -> filter(loop, pairs, task, next));
                    }
                })
                .orElseGet(() -> rowByRow.open(task));
    }

    @Override
    public long memoryBytes() {
        return rowByRow.memoryBytes();
    }

    private static void filter(PairLoop loop, RowPairs pairs, ProjectionPlan.Task task, Consumer<OutputBatch> next) {
        TaskKill.throwIfKilled(TaskContext.get());
        int kept = loop.retain(pairs);
        task.addedRows += kept - pairs.count();
        if (kept > 0) {
            next.accept(new RowPairs(pairs.left(), pairs.leftRows(), pairs.right(), pairs.rightRows(), kept));
        }
    }
}
