package io.evenjoin.core.batch;

import java.util.Iterator;
import java.util.List;

/** Applies a {@link RowSelector} to batches that already have all their columns. */
final class SelectedBatches implements Iterator<Batch> {
    private final Iterator<Batch> source;
    private final RowSelector selector;
    private final List<Integer> leadColumns;
    private final Gatherer gatherer = new Gatherer();
    private int[] kept = {};

    SelectedBatches(Iterator<Batch> source, RowSelector selector) {
        this.source = source;
        this.selector = selector;
        leadColumns = selector.leadColumns();
    }

    @Override
    public boolean hasNext() {
        return source.hasNext();
    }

    @Override
    public Batch next() {
        Batch batch = source.next();
        kept = kept.length < batch.rows() ? new int[batch.rows()] : kept;
        Batch lead =
                new Batch(batch.rows(), leadColumns.stream().map(batch::column).toList());
        int count = selector.select(lead, kept);
        return count == batch.rows() ? batch : gatherer.gather(batch, kept, 0, count);
    }
}
