package io.evenjoin.spark.projection;

import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;

/**
 * Lists each tile's pairs in the order in which Spark's operators get them. It comes before all other steps of a write that
 * draws values by position, since those steps and the writer would each cut a tile in their own way.
 */
record PairsInOrder() implements ProjectionPlan.Step {
    @Override
    public Projection open(ProjectionPlan.Task task) {
        int[] leftRows = new int[task.batchRows];
        int[] rightRows = new int[task.batchRows];
        return (rows, next) -> {
            if (!(rows instanceof Tile tile)) {
                next.accept(rows);
                return;
            }
            for (long done = 0; done < tile.rows(); ) {
                RowPairs pairs = tile.pairsFrom(done, leftRows, rightRows);
                done += pairs.count();
                next.accept(pairs);
            }
        };
    }
}
