package io.evenjoin.spark.execution;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.StreamJoin;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.StreamedRows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;
import org.roaringbitmap.RoaringBitmap;

/** One split of a streamed join's large side, in its map task. Its rows are joined as those to route are asked for. */
final class StreamedSplit {
    private final JoinSpec spec;
    private final StreamPlan plan;
    private final SideLayout layout;
    private final SharedTable table;
    private final StreamJoin join;
    private long readRows;
    private long routedRows;

    StreamedSplit(JoinSpec spec, StreamPlan plan, Operands operands, SharedTable table) {
        this.spec = spec;
        this.plan = plan;
        this.table = table;
        layout = operands.layouts().on(plan.streamed());
        join = new StreamJoin(spec, operands.filter(), table);
    }

    /** Returns the rows to route. */
    Iterator<Batch> join(BatchSource source, Consumer<OutputBatch> output, TaskContext context) {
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
            int select(Batch keys, Key key, int[] kept) {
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
