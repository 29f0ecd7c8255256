package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.shim.TaskKill;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;

/**
 * Applies a {@link RowFunction} to the rows of one side of the join's output. A function of that side alone sees each
 * row of a chunk once, and the tile stays a tile. A function of both sides sees each pair.
 *
 * <pre>
 *   the side's batch      its new batch
 *                         old  new
 *     a  --- f(a) ------>  a    x    \
 *     b  --- no result                +--  times the other side's chunk, untouched
 *     c  --- f(c) ---+-->  c    y     |
 *                    +-->  c    z    /
 *     d      in no pair: never evaluated, so it raises no error that Spark would not
 * </pre>
 *
 * <p>Padding is evaluated as a row of nulls. A filter has no new columns, so it copies nothing and only drops
 * positions.
 */
final class RowMapper implements Projection {
    /**
     * A chunk of more than this many batches is mapped in pieces. A piece still has far more rows than one side of a
     * row group.
     */
    private static final int PIECE_BATCHES = 8;

    /**
     * @param input the columns of each side's batches
     * @param side gets the new columns
     * @param ofPairs whether the function reads the other side too, or is not deterministic
     */
    record Spec(RowFunction function, Both<List<Attribute>> input, Side side, boolean ofPairs)
            implements ProjectionPlan.Step {
        @Override
        public RowMapper open(ProjectionPlan.Task task) {
            return new RowMapper(this, task);
        }

        /** Its rows, with room for their arrays to grow; a filter holds only positions. */
        @Override
        public long memoryBytes() {
            return (function.output().isEmpty() ? 1 : 2) * MappedRows.MAX_BYTES;
        }

        /** The index of the only column that the function reads, or -1. */
        int onlyInput() {
            List<Attribute> own = input.on(side);
            int[] read = IntStream.range(0, own.size())
                    .filter(column -> function.expressions().stream()
                            .anyMatch(each -> each.references().contains(own.get(column))))
                    .toArray();
            return ofPairs || read.length != 1 ? -1 : read[0];
        }
    }

    private final Spec spec;
    private final Side side;
    private final ProjectionPlan.Task task;
    private final TaskContext context = TaskContext.get();
    private final Both<RowView> views;
    private final JoinedRow joined = new JoinedRow();
    private final RowFunction.Results results;
    private final Batch nullRow;
    private final MappedRows mapped;
    private final VisitedRows visits = new VisitedRows();

    // The pairs that wait to be handed on: a mapped row, and a position on the other side.
    private final int[] listedRows;
    private final int[] listedPartners;
    private int listed;

    private RowMapper(Spec spec, ProjectionPlan.Task task) {
        this.spec = spec;
        this.task = task;
        side = spec.side();
        views = spec.input().map(columns -> RowView.of(columns, spec.function().expressions()));
        List<Attribute> own = spec.input().on(side);
        List<Attribute> others = spec.ofPairs() ? spec.input().on(side.other()) : List.of();
        results = spec.function()
                .open(Stream.concat(own.stream(), others.stream()).toList(), task.index);
        nullRow = Batch.ofNulls(ValueEncoding.columnTypes(own), 1);
        mapped = new MappedRows(
                own, spec.function(), PIECE_BATCHES * task.batchRows, task.allowed(MappedRows.MAX_BYTES));
        listedRows = new int[task.batchRows];
        listedPartners = new int[task.batchRows];
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        if (rows instanceof RowPairs pairs) {
            map(pairs.isPadding(side) ? pairs.with(side, nullRow, new int[pairs.count()]) : pairs, next);
        } else if (spec.ofPairs()) {
            ((Tile) rows).expand(task.batchRows, pairs -> map(pairs, next));
        } else {
            map((Tile) rows, next);
        }
    }

    /** Evaluates a function of pairs that has one result for each, until the consumer returns false. */
    void forEachResult(RowPairs pairs, Predicate<InternalRow> consumer) {
        int[] rows = pairs.positions(side);
        int[] partners = pairs.positions(side.other());
        for (int i = 0; i < pairs.count(); i++) {
            if (i == 0 || rows[i] != rows[i - 1]) {
                joined.withLeft(views.on(side).at(pairs.batch(side), rows[i]));
            }
            if (i == 0 || partners[i] != partners[i - 1]) {
                joined.withRight(views.on(side.other()).at(pairs.batch(side.other()), partners[i]));
            }
            if (!consumer.test(first(joined))) {
                return;
            }
        }
    }

    /** Evaluates a function of one side for one row, and hands nothing on. Null if the row has no result. */
    InternalRow firstResult(Batch batch, int row) {
        return first(views.on(side).at(batch, row));
    }

    /** Whether the row of the last {@link #firstResult} has a second result. Asking invalidates the first. */
    boolean hasFurtherResult() {
        return results.next() != null;
    }

    private void map(Tile tile, Consumer<OutputBatch> next) {
        Tile.Chunk chunk = tile.chunk(side);
        long partners = tile.chunk(side.other()).rows();
        mapped.begin(chunk.batch());
        for (int i = chunk.from(); i < chunk.to(); i++) {
            int row = chunk.positions()[i];
            task.addedRows -= partners;
            for (InternalRow result = first(views.on(side).at(chunk.batch(), row));
                    result != null;
                    result = results.next()) {
                if (mapped.isFull()) {
                    flush(tile, next);
                }
                mapped.add(row, result);
                task.addedRows += partners;
            }
        }
        flush(tile, next);
    }

    private void flush(Tile tile, Consumer<OutputBatch> next) {
        if (mapped.count() > 0) {
            next.accept(tile.with(side, new Tile.Chunk(mapped.build(), mapped.positions(), 0, mapped.count())));
        }
        mapped.begin(tile.batch(side));
    }

    private void map(RowPairs pairs, Consumer<OutputBatch> next) {
        int[] rows = pairs.positions(side);
        int[] partners = pairs.positions(side.other());
        task.addedRows -= pairs.count();
        mapped.begin(pairs.batch(side));
        for (int i = 0; i < pairs.count(); i++) {
            if (!listAgain(rows[i], partners[i])) {
                evaluate(pairs, rows[i], partners[i], next);
            }
        }
        flush(pairs, next);
    }

    /** Lists a row's earlier results beside another partner, if they are still held and the list has room. */
    private boolean listAgain(int row, int partner) {
        int visit = visits.find(row);
        if (visit < 0 || listed + visits.results(visit) > listedRows.length) {
            return false;
        }
        for (int result = 0; result < visits.results(visit); result++) {
            list(visits.firstResult(visit) + result, partner);
        }
        return true;
    }

    private void evaluate(RowPairs pairs, int row, int partner, Consumer<OutputBatch> next) {
        InternalRow input = views.on(side).at(pairs.batch(side), row);
        if (spec.ofPairs()) {
            input = joined.apply(input, views.on(side.other()).at(pairs.batch(side.other()), partner));
        }
        int count = 0;
        for (InternalRow result = first(input); result != null; result = results.next(), count++) {
            if (mapped.isFull() || listed == listedRows.length) {
                flush(pairs, next);
            }
            list(mapped.add(row, result), partner);
        }
        if (!spec.ofPairs() && count <= mapped.count()) {
            visits.add(row, mapped.count() - count, count);
        }
    }

    private InternalRow first(InternalRow input) {
        // An expression may call a slow function of the user's.
        TaskKill.throwIfKilled(context);
        return results.first(input);
    }

    private void list(int mappedRow, int partner) {
        listedRows[listed] = mapped.positions()[mappedRow];
        listedPartners[listed++] = partner;
        task.addedRows++;
    }

    private void flush(RowPairs pairs, Consumer<OutputBatch> next) {
        if (listed > 0) {
            next.accept(
                    RowPairs.of(side, mapped.build(), listedRows, pairs.batch(side.other()), listedPartners, listed));
        }
        listed = 0;
        visits.clear();
        mapped.begin(pairs.batch(side));
    }
}
