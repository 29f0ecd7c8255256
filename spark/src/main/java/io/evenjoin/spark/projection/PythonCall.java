package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.Projection;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.spark.shim.PythonFunctions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Appends the results of Python UDFs to one side. A {@link RowMapper} just before it has computed their arguments, and
 * so has made a batch of exactly the rows to evaluate. A call to Python takes milliseconds, so output batches are
 * buffered, and many share one call.
 *
 * <pre>
 *   output batches --> copies, up to 32 MB --+-- the arguments --> Python --> results --+--> output batches
 *                                            +-- tiles and pairs, as they were ---------+
 * </pre>
 */
final class PythonCall implements Projection {
    private static final long MAX_HELD_BYTES = 32 << 20;

    /** @param arguments the last columns of the side */
    record Spec(PythonFunctions functions, Side side, List<Attribute> arguments, List<Attribute> results)
            implements ProjectionPlan.Step {
        @Override
        public Projection open(ProjectionPlan.Task task) {
            return new PythonCall(this, task.allowed(MAX_HELD_BYTES));
        }

        @Override
        public long memoryBytes() {
            return MAX_HELD_BYTES + MappedRows.MAX_BYTES;
        }
    }

    private final Spec spec;
    private final Side side;
    private final RowView view;
    private final RowBatcher results;
    private final VisitedRows visits = new VisitedRows();
    private final List<OutputBatch> held = new ArrayList<>();
    private final long maxHeldBytes;
    private long heldBytes;

    private PythonCall(Spec spec, long maxHeldBytes) {
        this.maxHeldBytes = maxHeldBytes;
        this.spec = spec;
        side = spec.side();
        view = RowView.of(spec.arguments(), spec.arguments());
        results = RowBatcher.of(spec.results(), 0);
    }

    @Override
    public void apply(OutputBatch rows, Consumer<OutputBatch> next) {
        heldBytes += (long)
                (rows instanceof Tile tile ? tile.left().bytes() + tile.right().bytes() : rows.bytes());
        if (heldBytes < maxHeldBytes) {
            held.add(rows instanceof Tile tile ? copy(tile) : copy((RowPairs) rows));
        } else {
            held.add(rows);
            finish(next);
        }
    }

    @Override
    public void finish(Consumer<OutputBatch> next) {
        if (held.isEmpty()) {
            return;
        }
        Iterator<InternalRow> arguments = Iterators.flatMap(held.iterator(), rows -> argumentsOf(rows.batch(side)));
        scala.collection.Iterator<InternalRow> answers = spec.functions().call(CollectionConverters.asScala(arguments));
        for (OutputBatch rows : held) {
            results.begin();
            for (int row = rows.batch(side).rows(); row > 0; row--) {
                results.append(answers.next());
            }
            next.accept(
                    rows.withBatch(side, rows.batch(side).plus(results.build().columns())));
        }
        if (answers.hasNext()) {
            throw new IllegalStateException("A Python UDF gave more results than it had arguments");
        }
        held.clear();
        heldBytes = 0;
    }

    private Iterator<InternalRow> argumentsOf(Batch batch) {
        int columns = batch.columns().size();
        Batch last = new Batch(
                batch.rows(), batch.columns().subList(columns - spec.arguments().size(), columns));
        return Iterators.map(IntStream.range(0, batch.rows()).iterator(), row -> view.at(last, row));
    }

    private static Tile copy(Tile tile) {
        return new Tile(copy(tile.left()), copy(tile.right()));
    }

    private static Tile.Chunk copy(Tile.Chunk chunk) {
        Batch rows = new Gatherer().gather(chunk.batch(), chunk.positions(), chunk.from(), chunk.to());
        return new Tile.Chunk(rows, IntStream.range(0, chunk.rows()).toArray(), 0, chunk.rows());
    }

    private RowPairs copy(RowPairs pairs) {
        return copy(copy(pairs, Side.LEFT), Side.RIGHT);
    }

    /** Copies each row of one side once, however often it is listed. */
    private RowPairs copy(RowPairs pairs, Side copied) {
        int[] positions = Arrays.copyOf(pairs.positions(copied), pairs.count());
        int[] distinct = new int[positions.length];
        int count = 0;
        visits.clear();
        for (int i = 0; i < positions.length && positions[i] != RowPairs.PADDING; i++) {
            if (visits.find(positions[i]) < 0) {
                visits.add(positions[i], count, 1);
                distinct[count++] = positions[i];
            }
            positions[i] = visits.find(positions[i]);
        }
        return pairs.with(copied, new Gatherer().gather(pairs.batch(copied), distinct, 0, count), positions);
    }
}
