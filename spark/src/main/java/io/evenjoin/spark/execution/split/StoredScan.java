package io.evenjoin.spark.execution.split;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.SlicedRows;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.failure.RetryPolicy;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskMemory;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Function;
import org.apache.spark.TaskContext;

/**
 * Scans a split for a mapper that writes some rows itself. Where its sink wants that, it decodes only the columns that
 * the mapper tests and the rows that it routes. That depends on the files and the rows alone, so a rerun routes the same
 * batches.
 *
 * <pre>
 *   each slice --> the tested columns --+--> rows to write --> the sink takes them from the pages
 *                                       +--> rows to route --> decoded from the same pages
 * </pre>
 *
 * @param bytes the split's size as batches before any filter, which a task cannot measure if it does not decode it
 */
public record StoredScan(BatchSource source, CopyPolicy policy, double bytes) {
    /** What a mapper does with rows that it need not decode. */
    public interface Straight {
        /**
         * Emits the rows that it does not route, and returns the others. Or else it emits and returns nothing.
         *
         * @param slice has the layout's computed columns
         */
        Optional<BitSet> emit(StoredRows slice, double rowBytes);
    }

    /**
     * Returns the rows to route, with the layout's computed columns.
     *
     * @param decoded does the same for any part of the split that is to be decoded, and emits its other rows
     */
    public Iterator<Batch> toRoute(
            Side side,
            SideLayout layout,
            Tuning tuning,
            Straight straight,
            Function<BatchSource, Iterator<Batch>> decoded) {
        TaskContext context = TaskContext.get();
        RetryPolicy.delayFailureOnMissingInput(context);
        Optional<SlicedRows> wanted = (policy.mode() == CopyPolicy.Mode.NEVER
                        ? Optional.<SlicedRows>empty()
                        : source.stored())
                .filter(rows -> policy.test().wants(side, layout.withComputed(rows.unfiltered(), tuning.batchRows())));
        if (wanted.isEmpty()) {
            return decoded.apply(source);
        }
        double rowBytes = bytes / (double) wanted.get().unfiltered().rows();
        TaskMemory notes = TaskMemory.reserve(context, 0);
        Iterator<Batch> routed = Iterators.flatMap(wanted.get().slices(), slice -> {
            StoredRows computed = layout.withComputed(slice, tuning.batchRows());
            Optional<BitSet> rows = Optional.empty();
            if (pays(slice, tuning)) {
                notes.growTo(StoredPairs.memoryBytes(slice.files().rows()));
                rows = straight.emit(computed, rowBytes);
            }
            slice.files().expectAnotherRead(false);
            return rows.map(computed::read).orElseGet(() -> decoded.apply(sourceOf(slice)));
        });
        return Iterators.thenRun(routed, notes::close);
    }

    private boolean pays(StoredRows slice, Tuning tuning) {
        long stored = slice.files().rows();
        return StoredPairs.fit(stored, tuning)
                && (policy.mode() == CopyPolicy.Mode.ALWAYS
                        || CopyPolicy.areEnough((double) slice.rows(), (double) stored));
    }

    private static BatchSource sourceOf(StoredRows slice) {
        return new BatchSource() {
            @Override
            public Iterator<Batch> all() {
                return slice.read(null);
            }

            @Override
            public Iterator<Batch> select(RowSelector selector) {
                return slice.read(slice.select(selector));
            }
        };
    }
}
