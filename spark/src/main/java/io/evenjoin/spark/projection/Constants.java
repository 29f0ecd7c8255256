package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.spark.rows.RowBatcher;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.InternalRow;

/** Appends literals to one side without copying its rows: every position of one filled batch has the same values. */
final class Constants implements Projection {
    private static final long MAX_BYTES = 8 << 20;

    /** @param rowByRow the fallback for padding, and for a batch whose constants would not fit in memory */
    record Spec(RowMapper.Spec rowByRow) implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            return new Constants(rowByRow, task);
        }

        @Override
        public long memoryBytes() {
            return rowByRow.memoryBytes() + MAX_BYTES;
        }
    }

    private final Side side;
    private final RowMapper mapper;
    private final InternalRow values;
    private final RowBatcher filler;
    private final long maxBytes;
    private Batch filled;

    private Constants(RowMapper.Spec spec, ProjectionPlan.Task task) {
        side = spec.side();
        mapper = spec.open(task);
        values = spec.function().open(List.of(), task.index).first(InternalRow.empty());
        filler = RowBatcher.of(spec.function().output(), 0);
        maxBytes = task.allowed(MAX_BYTES);
        filled = filler.build();
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        Batch batch = rows.batch(side);
        if (filled.rows() < batch.rows() && filler.sizeBytes() < maxBytes) {
            for (int row = filled.rows(); row < batch.rows() && filler.sizeBytes() < maxBytes; row++) {
                filler.append(values);
            }
            filled = filler.build();
        }
        if (filled.rows() < batch.rows() || (rows instanceof RowPairs pairs && pairs.isPadding(side))) {
            mapper.apply(rows, next);
        } else {
            next.accept(rows.withBatch(side, batch.plus(filled.columns())));
        }
    }
}
