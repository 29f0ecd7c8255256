package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.ExtendedTile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.PairLoop;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.shim.TaskKill;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;

/** The last step of a projection, if that adds columns of fixed width from both sides. It leaves a tile's to the writer. */
final class TileExtender implements Projection, ExtendedTile.PairColumns {
    record Spec(RowMapper.Spec step) implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            return new TileExtender(step, task);
        }
    }

    private final RowMapper.Spec spec;
    private final RowMapper mapper;
    private final Optional<PairLoop> loop;
    private final RowBatcher values;
    private final Gatherer gatherer = new Gatherer();
    private final int batchRows;
    private int[] inOrder = {};

    private TileExtender(RowMapper.Spec spec, ProjectionPlan.Task task) {
        this.spec = spec;
        batchRows = task.batchRows;
        mapper = spec.open(task);
        loop = PairLoop.of(spec.function().expressions(), spec.input());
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
        if (pairs.isPadding(side)
                || pairs.batch(side).sizeBytes(pairs.positions(side), 0, pairs.count()) > MappedRows.MAX_BYTES) {
            mapper.apply(pairs, next);
            return;
        }
        if (inOrder.length < pairs.count()) {
            inOrder = IntStream.range(0, pairs.count()).toArray();
        }
        Batch copies = gatherer.gather(pairs.batch(side), pairs.positions(side), 0, pairs.count());
        next.accept(pairs.with(side, copies.plus(of(pairs).columns()), inOrder));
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
        // With the mapper's compiled expressions, so that a random one continues its sequence.
        values.begin();
        mapper.forEachResult(pairs, values::append);
        return values.build();
    }

    @Override
    public void expand(Tile part, Consumer<OutputBatch> lists) {
        part.expand(batchRows, pairs -> extend(pairs, lists));
    }
}
