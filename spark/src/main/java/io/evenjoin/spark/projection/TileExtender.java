package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.PairLoop;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.rows.TextIds;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.TaskKill;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;

/**
 * The last step of a projection, if it computes columns from both sides. It does not expand a tile: the writer gets an
 * {@link ExtendedTile}, and asks for the computed columns as it needs them.
 */
final class TileExtender implements Projection, ExtendedTile.PairColumns {
    record Spec(RowMapper.Spec step) implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            return new TileExtender(step, task);
        }

        @Override
        public long memoryBytes() {
            return 2 * step.memoryBytes() + TextIds.MEMORY_BYTES;
        }
    }

    private final RowMapper.Spec spec;
    private final RowMapper mapper;
    private final Optional<PairLoop> loop;
    private final RowBatcher values;
    private final Gatherer gatherer = new Gatherer();
    private final int batchRows;
    private final long maxBytes;
    private final boolean hasText;
    private int[] inOrder = {};

    private TileExtender(RowMapper.Spec spec, ProjectionPlan.Task task) {
        this.spec = spec;
        batchRows = task.batchRows;
        maxBytes = task.allowed(MappedRows.MAX_BYTES);
        mapper = spec.open(task);
        loop = PairLoop.withText(spec.function().expressions(), spec.input());
        hasText = ValueEncoding.columnTypes(spec.function().output()).contains(ColumnType.BYTES);
        values = RowBatcher.of(spec.function().output(), task.batchRows);
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        if (rows instanceof Tile tile) {
            next.accept(new ExtendedTile(tile, spec.side(), this));
        } else {
            extend((RowPairs) rows, next);
        }
    }

    /** Gives each pair a copy of its row on one side, with the new columns. The mapper does so too, but row by row. */
    private void extend(RowPairs pairs, Consumer<OutputBatch> next) {
        Side side = spec.side();
        if (pairs.isPadding(side) || pairs.batch(side).sizeBytes(pairs.positions(side), 0, pairs.count()) > maxBytes) {
            mapper.apply(pairs, next);
            return;
        }
        if (inOrder.length < pairs.count()) {
            inOrder = IntStream.range(0, pairs.count()).toArray();
        }
        for (RowPairs rest = pairs; rest.count() > 0; ) {
            Batch added = of(rest);
            Batch copies = gatherer.gather(rest.batch(side), rest.positions(side), 0, added.rows());
            Side other = side.other();
            next.accept(RowPairs.of(
                    side,
                    copies.plus(added.columns()),
                    inOrder,
                    rest.batch(other),
                    rest.positions(other),
                    added.rows()));
            rest = rest.after(added.rows());
        }
    }

    @Override
    public int count() {
        return spec.function().output().size();
    }

    @Override
    public Batch of(RowPairs pairs) {
        if (loop.isPresent()) {
            TaskKill.throwIfKilled(TaskContext.get());
            return loop.get().evaluate(pairs);
        }
        // Use the mapper's compiled expressions, so that a random one continues its sequence.
        values.begin();
        mapper.forEachResult(pairs, row -> {
            values.append(row);
            return !hasText || values.sizeBytes() < RowBatcher.MAX_BATCH_BYTES;
        });
        return values.build();
    }

    @Override
    public void expand(Tile part, Consumer<OutputBatch> lists) {
        part.expand(batchRows, pairs -> extend(pairs, lists));
    }
}
