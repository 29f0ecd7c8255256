package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.PairLoop;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.TaskKill;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;

/**
 * Appends fixed-width columns that are computed from one side alone, without copying that side's rows. The new columns
 * are as long as the side's batch, and get a value only at the positions that the result has.
 *
 * <pre>
 *   position   0    1    2    3         listed   3 0 3 0 2
 *   old        a    b    c    d
 *   new       f(a)  -   f(c) f(d)       b is in no pair, so it is never evaluated
 * </pre>
 */
final class ColumnLoop implements Projection {
    /** @param rowByRow the fallback for padding, and for a batch whose new columns would not fit in memory */
    record Spec(RowMapper.Spec rowByRow) implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            boolean fixed =
                    !ValueEncoding.columnTypes(rowByRow.function().output()).contains(ColumnType.BYTES);
            Optional<PairLoop> loop =
                    fixed ? PairLoop.withText(rowByRow.function().expressions(), rowByRow.input()) : Optional.empty();
            return loop.isPresent()
                    ? new ColumnLoop(rowByRow, loop.get(), rowByRow.open(task), task)
                    : otherwise().open(task);
        }

        @Override
        public long memoryBytes() {
            return Math.max(
                    rowByRow.memoryBytes() + MappedRows.MAX_BYTES, otherwise().memoryBytes());
        }

        private CachedResults.Spec otherwise() {
            return new CachedResults.Spec(rowByRow);
        }
    }

    private final Side side;
    private final PairLoop loop;
    private final RowMapper mapper;
    private final int columns;
    private final long maxRows;
    private final PerBatch<Batch> extended = new PerBatch<>(this::begin);
    private final BitSet evaluated = new BitSet();
    private final int[] waiting;
    private List<LongColumn> values = List.of();

    private ColumnLoop(RowMapper.Spec spec, PairLoop loop, RowMapper mapper, ProjectionPlan.Task task) {
        this.loop = loop;
        this.mapper = mapper;
        side = spec.side();
        columns = spec.function().output().size();
        maxRows = task.allowed(MappedRows.MAX_BYTES) / ((Long.BYTES + 1L) * columns);
        waiting = new int[task.batchRows];
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        Batch batch = rows.batch(side);
        if (batch.rows() > maxRows || (rows instanceof RowPairs pairs && pairs.isPadding(side))) {
            mapper.apply(rows, next);
            return;
        }
        Batch withValues = extended.of(batch);
        if (rows instanceof RowPairs pairs) {
            evaluate(batch, pairs.positions(side), 0, pairs.count());
        } else {
            Tile.Chunk chunk = ((Tile) rows).chunk(side);
            evaluate(batch, chunk.positions(), chunk.from(), chunk.to());
        }
        next.accept(rows.withBatch(side, withValues));
    }

    private Batch begin(Batch batch) {
        evaluated.clear();
        if (values.isEmpty() || values.get(0).values().length < batch.rows()) {
            int rows = (int) Math.min(maxRows, batch.rows() + batch.rows() / 4);
            values = Stream.generate(() -> new LongColumn(new long[rows], new boolean[rows]))
                    .limit(columns)
                    .toList();
        }
        return batch.plus(List.<Column>copyOf(values));
    }

    private void evaluate(Batch batch, int[] positions, int from, int to) {
        int count = 0;
        for (int i = from; i < to; i++) {
            if (!evaluated.get(positions[i])) {
                evaluated.set(positions[i]);
                waiting[count++] = positions[i];
            }
            if (count == waiting.length || (i == to - 1 && count > 0)) {
                TaskKill.throwIfKilled(TaskContext.get());
                scatter(loop.evaluate(new RowPairs(batch, waiting, batch, waiting, count)));
                count = 0;
            }
        }
    }

    private void scatter(Batch results) {
        for (int column = 0; column < columns; column++) {
            LongColumn source = (LongColumn) results.column(column);
            LongColumn target = values.get(column);
            for (int i = 0; i < results.rows(); i++) {
                target.values()[waiting[i]] = source.values()[i];
                target.nulls()[waiting[i]] = source.isNull(i);
            }
        }
    }
}
