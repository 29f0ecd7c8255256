package io.evenjoin.spark.sharing;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.spark.projection.PerBatch;
import io.evenjoin.spark.projection.ProjectionPlan;
import io.evenjoin.spark.write.StagingSinks;
import io.evenjoin.storage.parquet.ResultLayout;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * What the tasks of a shared join know of one of its jobs.
 *
 * @param narrowerJoin the index of the one that has the job's rows, or -1 if the widest join has them
 * @param isCopied see {@link SharedWrite.Job#isCopied}
 * @param columns where the columns that the job's own join would have scanned are in the widest join's batches
 * @param computed the types of the columns that its own join would have added to those. No projection reads them.
 */
record JobOutput(
        int index,
        int narrowerJoin,
        boolean isCopied,
        Set<RowKind> kinds,
        Both<List<Integer>> columns,
        Both<List<ColumnType>> computed,
        ProjectionPlan projection,
        StagingSinks sinks)
        implements Serializable {

    /** The layout of its files in terms of the widest join's batches. */
    ResultLayout copiedLayout() {
        return sinks.plainLayout()
                .withSources(own ->
                        new ResultColumn(own.side(), columns.on(own.side()).get(own.index())));
    }

    /** Returns a function that makes the widest join's output look like that of the job's own. For use in one task. */
    UnaryOperator<OutputBatch> asOwn() {
        Both<PerBatch<Batch>> own = Both.of(side -> new PerBatch<>(batch -> {
            Batch scanned = new Batch(
                    batch.rows(), columns.on(side).stream().map(batch::column).toList());
            return computed.on(side).isEmpty()
                    ? scanned
                    : scanned.plus(
                            Batch.ofNulls(computed.on(side), batch.rows()).columns());
        }));
        return rows -> rows.withBatch(Side.LEFT, own.left().of(rows.batch(Side.LEFT)))
                .withBatch(Side.RIGHT, own.right().of(rows.batch(Side.RIGHT)));
    }
}
