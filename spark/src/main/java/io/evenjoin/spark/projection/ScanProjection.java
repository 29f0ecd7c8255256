package io.evenjoin.spark.projection;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.SlicedRows;
import io.evenjoin.core.batch.StoredRows;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/**
 * A filter and computed columns under the join, applied to the batches of our own reader. Only the columns that an
 * expression reads are seen row by row. Those that the filter does not read are decoded only for the rows that
 * pass.
 *
 * @param stored the columns of the batches that come in
 * @param values the columns of those that go out: each a stored one, or an expression
 */
public record ScanProjection(List<Attribute> stored, Expression condition, List<Expression> values)
        implements Serializable {
    public BatchSource apply(BatchSource source) {
        return new BatchSource() {
            @Override
            public Iterator<Batch> all() {
                return filters() ? select(new EveryRow()) : new Batches(source.all());
            }

            @Override
            public Iterator<Batch> select(RowSelector selector) {
                ScanProjection afterFilter = new ScanProjection(stored, Literal.TrueLiteral(), values);
                return afterFilter.new Batches(source.select(new StoredSelector(selector)));
            }

            @Override
            public Optional<SlicedRows> stored() {
                return source.stored()
                        .map(rows -> filters() ? rows.filter(new StoredSelector(new EveryRow())) : rows)
                        .map(rows -> rows.map(ScanProjection.this::applyToStored));
            }
        };
    }

    private StoredRows applyToStored(StoredRows source) {
        List<Integer> places = values.stream()
                .map(value -> SideLayout.indexOf(value, stored))
                .map(column ->
                        column < 0 ? StoredRows.NOT_STORED : source.places().get(column))
                .toList();
        return source.with(places, (columns, rows) -> {
            List<Expression> wanted = columns.stream().map(values::get).toList();
            List<Integer> needed = SideLayout.readBy(wanted, stored);
            return new ScanProjection(needed.stream().map(stored::get).toList(), Literal.TrueLiteral(), wanted)
            .new Batches(source.reader().read(needed, rows));
        });
    }

    /** Numbers what is known of some plain values by their stored columns instead. */
    public <T> Map<Integer, T> byStoredColumn(Map<Integer, T> byValue) {
        Map<Integer, T> renumbered = new HashMap<>();
        byValue.forEach((value, known) -> renumbered.put(SideLayout.indexOf(values.get(value), stored), known));
        return renumbered;
    }

    private boolean filters() {
        return !condition.equals(Literal.TrueLiteral());
    }

    private static final class EveryRow implements RowSelector {
        @Override
        public List<Integer> leadColumns() {
            return List.of();
        }

        @Override
        public int select(Batch lead, int[] kept) {
            for (int row = 0; row < lead.rows(); row++) {
                kept[row] = row;
            }
            return lead.rows();
        }
    }

    /** Keeps the stored rows that pass the filter, and whose values a selector then keeps. */
    private final class StoredSelector implements RowSelector {
        private final RowSelector ofValues;
        private final List<Attribute> needed;
        private final Batches lead;
        private int[] chosen = {};

        StoredSelector(RowSelector ofValues) {
            this.ofValues = ofValues;
            List<Expression> leadValues =
                    ofValues.leadColumns().stream().map(values::get).toList();
            needed = stored.stream()
                    .filter(column -> Stream.concat(Stream.of(condition), leadValues.stream())
                            .anyMatch(each -> each.references().contains(column)))
                    .toList();
            lead = new ScanProjection(needed, condition, leadValues).new Batches(Collections.emptyIterator());
        }

        @Override
        public List<Integer> leadColumns() {
            return needed.stream()
                    .map(column -> SideLayout.indexOf(column, stored))
                    .toList();
        }

        @Override
        public int select(Batch batch, int[] kept) {
            chosen = chosen.length < batch.rows() ? new int[batch.rows()] : chosen;
            int count = 0;
            lead.filter(batch);
            while (lead.hasNext()) {
                int first = lead.done;
                for (int i = 0, rows = ofValues.select(lead.next(), chosen); i < rows; i++) {
                    kept[count++] = lead.passed[first + chosen[i]];
                }
            }
            return count;
        }

        /** Under a filter, nobody would know how many rows of the side had been skipped. */
        @Override
        public List<Range> ranges() {
            return ofValues.ranges().stream()
                    .map(range ->
                            new Range(SideLayout.indexOf(values.get(range.column()), stored), range.min(), range.max()))
                    .filter(range -> !filters() && range.column() >= 0)
                    .toList();
        }

        @Override
        public void skipped(long rows) {
            ofValues.skipped(rows);
        }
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
        private final Optional<PairLoop> loop =
                filters() ? PairLoop.of(List.of(condition), new Both<>(stored, List.of())) : Optional.empty();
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
            if (loop.isPresent() || !filters()) {
                Arrays.setAll(passed, row -> row);
                count = filters()
                        ? loop.get().retain(new RowPairs(next, passed, next, passed, next.rows()))
                        : next.rows();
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
