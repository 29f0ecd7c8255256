package io.evenjoin.spark.execution.split;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.rows.SideLayout;
import java.util.List;
import java.util.function.UnaryOperator;

/** Chooses a side's rows by their keys and band values, which it computes from the lead columns. */
public abstract class KeySelector implements RowSelector {
    private final SideLayout whole;
    private final SideLayout lead;
    private final UnaryOperator<Batch> columnComputer;
    private final List<Range> ranges;

    protected KeySelector(SideLayout whole, Tuning tuning, List<Range> ranges) {
        this.whole = whole;
        lead = whole.keysAndBand();
        columnComputer = lead.columnComputer(tuning.batchRows());
        // No row may go unseen if a computed column may have an error to count.
        this.ranges = whole.computed().isEmpty() ? ranges : List.of();
    }

    /** @param key the side's, as its columns lie in this batch */
    protected abstract int select(Batch keys, Key key, int[] kept);

    @Override
    public final List<Integer> leadColumns() {
        return lead.scanned().stream()
                .map(column -> SideLayout.indexOf(column, whole.scanned()))
                .toList();
    }

    @Override
    public final int select(Batch batch, int[] kept) {
        return select(columnComputer.apply(batch), lead.key(), kept);
    }

    @Override
    public final List<Range> ranges() {
        return ranges;
    }
}
