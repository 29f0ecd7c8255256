package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.StoredJoin;
import io.evenjoin.core.stream.StreamJoin;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.StreamedRows;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.split.KeySelector;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shim.TaskMemory;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.spark.TaskContext;
import org.roaringbitmap.RoaringBitmap;

/** One split of a streamed join's large side, in its map task. Its rows are joined as those to route are asked for. */
final class StreamedSplit {
    private final JoinSpec spec;
    private final StreamPlan plan;
    private final SideLayout layout;
    private final SharedTable table;
    private final Operands operands;
    private StreamJoin join;
    private long readRows;
    private long routedRows;

    /**
     * A split whose column chunks the sink may copy.
     *
     * @param bytes its size as batches, which a task cannot measure if it does not decode it
     */
    record Copyable(BatchSource source, CopyPolicy policy, double bytes) implements BatchSource {
        @Override
        public Iterator<Batch> all() {
            return source.all();
        }
    }

    StreamedSplit(JoinSpec spec, StreamPlan plan, Operands operands, SharedTable table) {
        this.spec = spec;
        this.plan = plan;
        this.table = table;
        this.operands = operands;
        layout = operands.layouts().on(plan.streamed());
        join = new StreamJoin(spec, operands.filter(), table);
    }

    /** Returns the rows to route. */
    Iterator<Batch> join(BatchSource source, Consumer<OutputBatch> output, TaskContext context) {
        if (!(source instanceof Copyable copying)) {
            return joinDecoded(source, output, context);
        }
        return copying.source()
                .stored()
                .filter(rows -> StoredJoin.fits(rows.files().rows(), spec.tuning()))
                .map(rows -> layout.withComputed(rows, spec.tuning().batchRows()))
                .flatMap(rows -> joinStored(rows, copying, output, context))
                .orElseGet(() -> joinDecoded(copying.source(), output, context));
    }

    /** Joins the whole split at once. Returns nothing, and has then emitted nothing, if its chunks are not worth copying. */
    private Optional<Iterator<Batch>> joinStored(
            StoredRows rows, Copyable copying, Consumer<OutputBatch> output, TaskContext context) {
        RetryPolicy.delayFailureOnMissingInput(context);
        LongConsumer metrics = TaskCounters.inputCounter(context);
        if (!copying.policy().test().wants(plan.streamed(), rows)) {
            return Optional.empty();
        }
        try (TaskMemory unused =
                TaskMemory.reserve(context, StoredJoin.memoryBytes(rows.files().rows(), spec.tuning()))) {
            StoredJoin stored =
                    new StoredJoin(spec, operands.filter(), Both.of(operands::testedColumns), table, rows, output);
            if (!stored.join(copying.policy().mode(), copying.bytes())) {
                return Optional.empty();
            }
            join = stored.counted();
            readRows = rows.files().rows();
            routedRows = stored.routedRows().cardinality();
            return Optional.of(Iterators.thenRun(rows.read(stored.routedRows()), () -> metrics.accept(readRows)));
        }
    }

    private Iterator<Batch> joinDecoded(BatchSource source, Consumer<OutputBatch> output, TaskContext context) {
        Iterator<Batch> scanned = plan.selects(spec.type()) ? source.select(selector()) : source.all();
        return Iterators.flatMap(InputScan.withComputed(scanned, layout, spec.tuning(), context), batch -> {
            Batch routed = join.join(batch, output);
            readRows += batch.rows();
            routedRows += routed.rows();
            return routed.rows() == 0
                    ? Collections.emptyIterator()
                    : List.of(routed).iterator();
        });
    }

    RoaringBitmap tableMatches() {
        return join.tableMatches();
    }

    StreamedRows counts(int mapper, long tableMatches) {
        return new StreamedRows(
                mapper,
                readRows,
                Both.of(side -> side == plan.built() ? 0 : routedRows),
                join.pairs(),
                join.unpaired(),
                tableMatches);
    }

    private RowSelector selector() {
        return new KeySelector(layout, spec.tuning(), table.ranges()) {
            @Override
            protected int select(Batch keys, Key key, int[] kept) {
                int count = join.select(keys, key, kept);
                readRows += keys.rows() - count;
                return count;
            }

            @Override
            public void skipped(long rows) {
                readRows += rows;
            }
        };
    }
}
