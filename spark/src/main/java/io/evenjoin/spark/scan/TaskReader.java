package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.RowSelector;
import io.evenjoin.core.batch.RowSelector.Range;
import io.evenjoin.core.batch.SlicedRows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.RowBatcher;
import io.evenjoin.spark.scan.ScanListing.FileRange;
import io.evenjoin.spark.shim.TaskCounters;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.storage.scan.HeldPages;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.SplitReader;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Reads one task's row ranges. A batch's columns have up to three sources, which advance in step.
 *
 * <pre>
 *   our reader:  flat columns ---------+
 *   Spark's:     any others -----------+--> side by side --> in the wanted order
 *   the folder:  partition values -----+
 * </pre>
 *
 * Under a {@link RowSelector}, the flat columns that it does not need are late: only the kept rows' are decoded.
 *
 * @param others null if our reader has all the stored columns
 * @param numbersRows whether each row's position in its file comes before the partition values
 * @param wanted positions among the three sources' columns, side by side
 * @param usesStatistics whether the session lets row groups be skipped by their statistics
 */
record TaskReader(
        List<ScanColumn> flat,
        FallbackReader others,
        boolean numbersRows,
        StructType partitionSchema,
        List<Integer> wanted,
        int batchRows,
        long prefetchBytes,
        boolean usesStatistics,
        Broadcast<SerializableConfiguration> hadoop)
        implements Serializable {
    BatchSource source(List<FileRange> ranges) {
        return source(ranges, HeldPages.NONE, TaskCounters.inputCounter(TaskContext.get()));
    }

    /** Reads only these of the wanted columns. */
    TaskReader withColumns(List<Integer> columns) {
        List<Integer> places = columns.stream().map(wanted::get).toList();
        List<Integer> stored =
                places.stream().filter(place -> place < flat.size()).distinct().toList();
        return new TaskReader(
                stored.stream().map(flat::get).toList(),
                others,
                numbersRows,
                partitionSchema,
                places.stream()
                        .map(place -> place < flat.size() ? stored.indexOf(place) : place - flat.size() + stored.size())
                        .toList(),
                batchRows,
                prefetchBytes,
                usesStatistics,
                hadoop);
    }

    /** @param rowsRead is told of each batch */
    BatchSource source(List<FileRange> ranges, HeldPages held, LongConsumer rowsRead) {
        return new BatchSource() {
            /** Spark's reader would decode all the rows in each pass. */
            @Override
            public Optional<SlicedRows> stored() {
                return others == null
                        ? Optional.of(StoredSplit.of(TaskReader.this, ranges, rowsRead))
                        : Optional.empty();
            }

            @Override
            public Iterator<Batch> all() {
                return Iterators.map(open(ranges, List.of(), held, rowsRead), batch -> columnsOf(batch, wanted));
            }

            @Override
            public Iterator<Batch> select(RowSelector selector) {
                return new KeptRows(ranges, selector, held, rowsRead);
            }
        };
    }

    private Batches open(List<FileRange> ranges, List<Integer> late, HeldPages held, LongConsumer rowsRead) {
        Batches batches = new Batches(ranges, late, rowsRead);
        batches.reader.share(held);
        // A task may open hundreds, so its listener must not keep those that have been closed.
        AtomicReference<Batches> unclosed = batches.unclosed;
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener)
                task -> Optional.ofNullable(unclosed.get()).ifPresent(Batches::close));
        return batches;
    }

    private List<Integer> flatColumnsExcept(List<Integer> excepted) {
        return IntStream.range(0, flat.size())
                .boxed()
                .filter(Predicate.not(Set.copyOf(excepted)::contains))
                .toList();
    }

    private static Batch columnsOf(Batch batch, List<Integer> columns) {
        return new Batch(batch.rows(), columns.stream().map(batch::column).toList());
    }

    private RowBatcher batcher(StructType schema) {
        return new RowBatcher(
                IntStream.range(0, schema.size())
                        .mapToObj(i -> new BoundReference(i, schema.fields()[i].dataType(), true))
                        .toList(),
                batchRows);
    }

    private final class KeptRows implements Iterator<Batch> {
        private final RowSelector selector;
        private final List<Integer> late;
        private final Batches early;
        private final List<Integer> lead;
        private final List<Range> ranges;
        private final List<Integer> order;
        private final Selection kept = new Selection(batchRows);
        private int done;

        KeptRows(List<FileRange> fileRanges, RowSelector selector, HeldPages held, LongConsumer rowsRead) {
            this.selector = selector;
            List<Integer> needed =
                    selector.leadColumns().stream().map(wanted::get).toList();
            late = flatColumnsExcept(needed);
            early = open(fileRanges, late, held, rowsRead);
            order = wanted.stream().map(this::placeOf).toList();
            lead = selector.leadColumns().stream().map(order::get).toList();
            // Spark's reader cannot skip.
            boolean skips = usesStatistics && others == null;
            ranges = selector.ranges().stream()
                    .map(range -> new Range(order.get(range.column()), range.min(), range.max()))
                    .filter(range -> skips && range.column() < flat.size() - late.size())
                    .toList();
        }

        @Override
        public boolean hasNext() {
            return done < kept.count() || early.hasNext();
        }

        @Override
        public Batch next() {
            while (done == kept.count() && early.reader.hasNext()) {
                kept.clear();
                done = 0;
                do {
                    TaskKill.throwIfKilled(TaskContext.get());
                    selectNext();
                } while (early.reader.leftInGroup() > 0 && kept.prepareForMore());
            }
            Batch rest = early.late(kept.positions(), done, kept.count());
            Batch first = kept.rows(done, done + rest.rows());
            done += rest.rows();
            return columnsOf(first.plus(rest.columns()), order);
        }

        private void selectNext() {
            long skipped = early.skipOutside(ranges);
            if (skipped > 0) {
                selector.skipped(skipped);
                kept.add(early.next(0), positions -> 0);
            } else {
                Batch batch = early.next();
                kept.add(batch, positions -> selector.select(columnsOf(batch, lead), positions));
            }
        }

        /** Where one of the three sources' columns is, once the late ones have been moved to the end. */
        private int placeOf(int column) {
            int columns = flat.size()
                    + (others == null ? 0 : others.schema().size())
                    + (numbersRows ? 1 : 0)
                    + partitionSchema.size();
            int amongLate = Collections.binarySearch(late, column);
            return amongLate >= 0 ? columns - late.size() + amongLate : column - ~amongLate;
        }
    }

    /** Every row, with the three sources' columns side by side, except the late ones. */
    private final class Batches implements Iterator<Batch> {
        private final Iterator<FileRange> ranges;
        private final SplitReader reader;
        private final RowBatcher constants = batcher(partitionSchema);
        private final RowBatcher converted = batcher(others == null ? new StructType() : others.schema());
        private final LongConsumer rowsRead;
        private final ReaderMemory memory = new ReaderMemory(TaskContext.get());
        private FallbackReader.Rows otherRows;
        private final long[] positions = new long[numbersRows ? batchRows : 0];
        private long endOfRange;
        private long leftInRange;
        private long otherBytes;
        private final AtomicReference<Batches> unclosed = new AtomicReference<>(this);

        Batches(List<FileRange> ranges, List<Integer> late, LongConsumer rowsRead) {
            this.ranges = ranges.iterator();
            this.rowsRead = rowsRead;
            reader = new SplitReader(
                    ranges.stream().map(FileRange::rowRange).toList(),
                    flatColumnsExcept(late).stream().map(flat::get).toList(),
                    late.stream().map(flat::get).toList(),
                    new SplitReader.Limits(batchRows, RowBatcher.MAX_BATCH_BYTES),
                    hadoop.value().value());
            reader.limitPrefetch(prefetchBytes);
            reader.chargeTo(memory);
        }

        @Override
        public boolean hasNext() {
            if (!reader.hasNext()) {
                // A task of a broadcast join goes on to other splits.
                close();
            }
            return unclosed.get() != null;
        }

        @Override
        public Batch next() {
            int rows = reader.nextRows();
            enterRange();
            return next(rows);
        }

        Batch next(int rows) {
            // Large values from Spark's reader make the batch shorter.
            Batch fromSpark = others == null ? new Batch(rows, List.of()) : converted.take(otherRows, rows);
            List<Column> columns = new ArrayList<>(reader.next(fromSpark.rows()).columns());
            columns.addAll(fromSpark.columns());
            if (numbersRows) {
                columns.add(nextPositions(fromSpark.rows()));
            }
            columns.addAll(constants.build().columns());
            leftInRange -= fromSpark.rows();
            otherBytes = fromSpark.sizeBytes(0, fromSpark.rows());
            rowsRead.accept(fromSpark.rows());
            return charged(new Batch(fromSpark.rows(), columns));
        }

        /** See {@link SplitReader#skipOutside}. */
        long skipOutside(List<Range> wantedRanges) {
            enterRange();
            long rows = reader.skipOutside(wantedRanges);
            leftInRange -= rows;
            return rows;
        }

        /** See {@link SplitReader#late}. */
        Batch late(int[] kept, int from, int to) {
            Batch batch = charged(reader.late(kept, from, to));
            // This brings the count of bytes up to date.
            rowsRead.accept(0);
            return batch;
        }

        private Batch charged(Batch batch) {
            memory.expect(reader.heldBytes() + otherBytes);
            if (batch.rows() == 1) {
                memory.expectRows(batch.sizeBytes(0, 1));
            }
            return batch;
        }

        private Column nextPositions(int rows) {
            for (int row = 0; row < rows; row++) {
                positions[row] = endOfRange - leftInRange + row;
            }
            return new LongColumn(positions, null);
        }

        private void enterRange() {
            if (leftInRange == 0) {
                open(ranges.next());
            }
        }

        /** No batch spans two ranges, so one batch of partition values serves the whole range. */
        private void open(FileRange fileRange) {
            leftInRange = fileRange.rowRange().rows();
            endOfRange = fileRange.rowRange().toRow();
            constants.begin();
            for (long row = Math.min(batchRows, leftInRange); row > 0 && !partitionSchema.isEmpty(); row--) {
                constants.append(fileRange.partitionValues());
            }
            if (others != null) {
                closeOtherRows();
                otherRows = others.open(fileRange.rowRange(), hadoop.value().value());
            }
        }

        void close() {
            if (unclosed.getAndSet(null) == null) {
                return;
            }
            try (reader;
                    memory) {
                closeOtherRows();
            }
        }

        private void closeOtherRows() {
            if (otherRows != null) {
                otherRows.close();
            }
        }
    }
}
