package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Gatherer;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.filter.KeyedRows;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.UnroutedRows;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.stream.SplitTally;
import io.evenjoin.spark.execution.ledger.MapperOutput;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.split.KeySelector;
import io.evenjoin.spark.execution.split.SplitJoin;
import io.evenjoin.spark.execution.split.StoredScan;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntBiFunction;
import org.apache.spark.TaskContext;

/** One split in a task, of which either the rows that may have a partner can be read, or all the others. */
final class TestedRows implements SplitJoin {
    private final JoinSpec spec;
    private final KeysFirstPlan plan;
    private final Side side;
    private final SideLayout layout;
    private final BatchSource source;
    private final PartnerTest test;
    private final KeyedRows keyed;
    private final Gatherer gatherer = new Gatherer();
    private int[] positions = new int[0];
    private long seen;
    private long leftOut;

    TestedRows(JoinSpec spec, KeysFirstPlan plan, Side side, SideLayout layout, BatchSource source, PartnerTest test) {
        this.spec = spec;
        this.plan = plan;
        this.side = side;
        this.layout = layout;
        this.source = source;
        this.test = test;
        keyed = new KeyedRows(plan.cellBits());
    }

    @Override
    public Iterator<Batch> toRoute(
            MapperOutput<?>.Attempt padding, CopyPolicy copying, double bytes, TaskContext context) {
        if (pads()) {
            Iterator<Batch> routed = new StoredScan(source, copying, bytes)
                    .toRoute(
                            side,
                            layout,
                            spec.tuning(),
                            (slice, rowBytes) -> Optional.of(padOthers(slice, rowBytes, padding)),
                            part -> Iterators.map(
                                    InputScan.withComputed(part.all(), layout, spec.tuning(), context),
                                    batch -> padOthers(batch, padding)));
            return Iterators.thenRun(routed, test::end);
        }
        if (plan.tested().on(side)) {
            return complete(source.select(new Selector(test::selectKept, ranges())), context);
        }
        return Iterators.map(complete(source.all(), context), batch -> {
            test.pass(keyed.load(spec, side, layout.key(), batch));
            seen += batch.rows();
            return batch;
        });
    }

    /** @param keptChecksum that of the scan whose rows were routed */
    Iterator<Batch> rejected(long keptChecksum, TaskContext context) {
        return Iterators.thenRun(
                complete(source.select(new Selector(test::selectRejected, List.of())), context),
                () -> test.requireKeptChecksum(keptChecksum));
    }

    @Override
    public Side side() {
        return side;
    }

    @Override
    public SplitTally end(int mapper) {
        Both<Long> routed = Both.of(each -> each == side ? seen - leftOut : 0);
        return new SplitTally(mapper, seen, routed, 0, pads() ? leftOut : 0, test.keptChecksum());
    }

    private boolean pads() {
        return plan.tested().on(side) && UnroutedRows.arePaddedByMappers(spec, side);
    }

    /** Returns the rows that may have a partner. */
    private Batch padOthers(Batch batch, MapperOutput<?>.Attempt padding) {
        if (positions.length < batch.rows()) {
            positions = new int[batch.rows()];
        }
        int count = test.selectKept(keyed.load(spec, side, layout.key(), batch), positions);
        Batch kept = count == batch.rows() ? batch : gatherer.gather(batch, positions, 0, count);
        padding.pad(batch, positions, test.listRejected(keyed, positions));
        seen += batch.rows();
        leftOut += batch.rows() - count;
        return kept;
    }

    /** The same for rows that stay in their file. */
    private BitSet padOthers(StoredRows slice, double rowBytes, MapperOutput<?>.Attempt padding) {
        BitSet kept = slice.select(new Selector(test::selectKept, List.of()));
        BitSet others = (BitSet) kept.clone();
        others.flip(0, Math.toIntExact(slice.rows()));
        slice.files().expectAnotherRead(!kept.isEmpty());
        if (!others.isEmpty()) {
            padding.accept(StoredPairs.padded(spec, side, slice, others, rowBytes * others.cardinality()));
        }
        return kept;
    }

    private Iterator<Batch> complete(Iterator<Batch> scanned, TaskContext context) {
        return Iterators.thenRun(InputScan.withComputed(scanned, layout, spec.tuning(), context), test::end);
    }

    /** No row may go unseen if the answers go by position. */
    private List<RowSelector.Range> ranges() {
        return plan.form() == KeysFirstPlan.Form.FILTER ? test.ranges() : List.of();
    }

    private final class Selector extends KeySelector {
        private final ToIntBiFunction<KeyedRows, int[]> choice;

        Selector(ToIntBiFunction<KeyedRows, int[]> choice, List<Range> ranges) {
            super(layout, spec.tuning(), ranges);
            this.choice = choice;
        }

        @Override
        protected int select(Batch batch, Key key, int[] kept) {
            int count = choice.applyAsInt(keyed.load(spec, side, key, batch), kept);
            seen += batch.rows();
            leftOut += batch.rows() - count;
            return count;
        }

        @Override
        public void skipped(long rows) {
            test.skip(rows);
            seen += rows;
            leftOut += rows;
        }
    }
}
