package io.evenjoin.spark.execution.streamed;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.core.stream.StoredJoin;
import io.evenjoin.core.stream.StreamJoin;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.split.KeySelector;
import io.evenjoin.spark.execution.split.SplitJoin;
import io.evenjoin.spark.execution.split.StoredScan;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskMemory;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.TaskContext;
import org.roaringbitmap.RoaringBitmap;

/** One split of a streamed join's large side, in its map task. Its rows are joined as those to route are asked for. */
final class StreamedSplit implements SplitJoin {
    private final JoinSpec spec;
    private final StreamPlan plan;
    private final SideLayout layout;
    private final SharedTable table;
    private final BatchSource source;
    private final Operands operands;
    private final PairFilter filter;
    private final MatchUnion matches;

    /** Joins the rows that are decoded. */
    private final StreamJoin join;

    // What the other rows have given.
    private final RoaringBitmap storedMatches = new RoaringBitmap();
    private long storedPairs;
    private long storedUnpaired;

    private long readRows;
    private long routedRows;

    StreamedSplit(
            JoinSpec spec,
            StreamPlan plan,
            Operands operands,
            SharedTable table,
            BatchSource source,
            MatchUnion matches) {
        this.source = source;
        this.matches = matches;
        this.spec = spec;
        this.plan = plan;
        this.table = table;
        this.operands = operands;
        layout = operands.layouts().on(plan.streamed());
        filter = operands.filter();
        join = new StreamJoin(spec, filter, table);
    }

    @Override
    public Side side() {
        return plan.streamed();
    }

    @Override
    public Iterator<Batch> toRoute(
            MapperOutput<?>.Attempt sink, CopyPolicy copying, double bytes, TaskContext context) {
        Consumer<OutputBatch> output = sink::accept;
        if (!copying.allows(plan.streamed())) {
            return joinDecoded(source, output, context);
        }
        TaskMemory further = TaskMemory.reserve(context, 0);
        return new StoredScan(source, copying, bytes)
                .toRoute(
                        plan.streamed(),
                        layout,
                        spec.tuning(),
                        (slice, rowBytes) -> {
                            further.growTo(StoredJoin.furtherBytes(slice.rows(), spec.tuning()));
                            return joinStored(slice, copying.mode(), rowBytes, output);
                        },
                        part -> joinDecoded(part, output, context));
    }

    /** See {@link StoredScan.Straight}. */
    private Optional<BitSet> joinStored(
            StoredRows slice, CopyPolicy.Mode mode, double rowBytes, Consumer<OutputBatch> output) {
        StoredJoin stored = new StoredJoin(spec, filter, Both.of(operands::testedColumns), table, slice, output);
        if (!stored.join(mode, rowBytes)) {
            return Optional.empty();
        }
        storedMatches.or(stored.counted().tableMatches());
        storedPairs += stored.counted().pairs();
        storedUnpaired += stored.counted().unpaired();
        readRows += slice.rows();
        routedRows += stored.routedRows().cardinality();
        return Optional.of(stored.routedRows());
    }

    private Iterator<Batch> joinDecoded(BatchSource part, Consumer<OutputBatch> output, TaskContext context) {
        Iterator<Batch> scanned = plan.selects(spec.type()) ? part.select(selector()) : part.all();
        return Iterators.flatMap(InputScan.withComputed(scanned, layout, spec.tuning(), context), batch -> {
            Batch routed = join.join(batch, output);
            readRows += batch.rows();
            routedRows += routed.rows();
            return routed.rows() == 0
                    ? Collections.emptyIterator()
                    : List.of(routed).iterator();
        });
    }

    @Override
    public SplitTally end(int mapper) {
        RoaringBitmap matched = RoaringBitmap.or(join.tableMatches(), storedMatches);
        matches.add(matched);
        return new SplitTally(
                mapper,
                readRows,
                Both.of(side -> side == plan.built() ? 0 : routedRows),
                join.pairs() + storedPairs,
                join.unpaired() + storedUnpaired,
                matched.getLongCardinality());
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
