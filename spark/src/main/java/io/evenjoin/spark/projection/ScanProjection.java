package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.PairLoop;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskKill;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/**
 * A filter and computed columns under the join, applied to the batches of our own reader. Only the columns that an
 * expression reads are seen row by row. The others are gathered a column at a time, or not copied at all if every row
 * passes.
 *
 * @param stored the columns of the batches that come in
 * @param values the columns of those that go out: each a stored one, or an expression
 */
public record ScanProjection(List<Attribute> stored, Expression condition, List<Expression> values)
        implements Serializable {
    public Iterator<Batch> apply(Iterator<Batch> batches) {
        return new Batches(batches);
    }

    /** Numbers what is known of some plain values by their stored columns instead. */
    public <T> Map<Integer, T> byStoredColumn(Map<Integer, T> byValue) {
        Map<Integer, T> renumbered = new HashMap<>();
        byValue.forEach((value, known) -> renumbered.put(SideLayout.indexOf(values.get(value), stored), known));
        return renumbered;
    }

    private final class Batches implements Iterator<Batch> {
        private final Iterator<Batch> source;
        private final int[] storedAt = values.stream()
                .mapToInt(value -> SideLayout.indexOf(value, stored))
                .toArray();
        private final List<Expression> computed =
                values.stream().filter(value -> !(value instanceof Attribute)).toList();
        private final RowView tested = RowView.of(stored, List.of(condition));
        private final RowView read = RowView.of(stored, computed);
        private final BasePredicate predicate =
                Expressions.predicate(Expressions.bind(condition, stored), TaskContext.getPartitionId());
        private final UnsafeProjection projection = Expressions.projection(Expressions.bind(computed, stored));
        private final RowBatcher newColumns = RowBatcher.of(computed, 0);
        private final Optional<PairLoop> loop = PairLoop.of(List.of(condition), new Both<>(stored, List.of()));
        private final Gatherer gatherer = new Gatherer();
        private Batch batch;

        // The batch's rows that have passed, and the first of those that has not been handed on.
        private int[] passed = {};
        private int count;
        private int done;

        Batches(Iterator<Batch> source) {
            this.source = source;
        }

        /** Never reads ahead, since the batch that was handed on may share its arrays with the reader. */
        @Override
        public boolean hasNext() {
            return done < count || source.hasNext();
        }

        /** The last batch may have no rows. */
        @Override
        public Batch next() {
            while (done == count && source.hasNext()) {
                filter(source.next());
            }
            int from = done;
            Iterator<Column> fresh = compute().columns().iterator();
            List<Column> plain = new ArrayList<>();
            for (int index : storedAt) {
                if (index >= 0) {
                    plain.add(batch.column(index));
                }
            }
            Batch kept = new Batch(batch.rows(), plain);
            Iterator<Column> old = (done - from == batch.rows() ? kept : gatherer.gather(kept, passed, from, done))
                    .columns()
                    .iterator();
            List<Column> columns = new ArrayList<>();
            for (int index : storedAt) {
                columns.add((index >= 0 ? old : fresh).next());
            }
            return new Batch(done - from, columns);
        }

        private void filter(Batch next) {
            TaskKill.throwIfKilled(TaskContext.get());
            batch = next;
            passed = passed.length < next.rows() ? new int[next.rows()] : passed;
            count = 0;
            done = 0;
            if (loop.isPresent()) {
                Arrays.setAll(passed, row -> row);
                count = loop.get().retain(new RowPairs(next, passed, next, passed, next.rows()));
                return;
            }
            for (int row = 0; row < next.rows(); row++) {
                passed[count] = row;
                count += predicate.eval(tested.at(next, row)) ? 1 : 0;
            }
        }

        /** Computes the new columns of the next rows: of all that have passed, unless the values are large. */
        private Batch compute() {
            newColumns.begin();
            if (computed.isEmpty()) {
                done = count;
            }
            while (done < count && newColumns.sizeBytes() < RowBatcher.MAX_BATCH_BYTES) {
                newColumns.append(projection.apply(read.at(batch, passed[done++])));
            }
            return newColumns.build();
        }
    }
}
