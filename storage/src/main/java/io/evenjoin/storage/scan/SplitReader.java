package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.RowSelector.Range;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.Validate;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.RowGroup;

/**
 * Reads one task's rows in order, as column batches. Each batch is valid until the next is requested. Batch boundaries
 * depend only on the files and the limits, so a rerun gets the same batches.
 *
 * <p>Some columns may be <em>late</em>: they are not in those batches, and are read only for the rows that the caller
 * then {@linkplain #late asks for}.
 */
public final class SplitReader implements Iterator<Batch>, AutoCloseable {
    private final Iterator<RowRange> ranges;
    private final int maxRows;
    private final Configuration hadoop;
    private final Decompressor decompressor;
    private final ColumnSet early;
    private final ColumnSet late;
    private final ScatteredRows scattered;
    private long prefetchBytes = ChunkPrefetcher.SMALL_BUDGET_BYTES;
    private GroupMemory memory = new GroupMemory(ScanMemory.UNCHARGED, this::heldBytes);
    private long leftInSplit;

    private InputFile opened;
    private InputParquetFile file;
    private Footer footer;
    private Iterator<RowGroup> groups;
    private long rowsToSkip;
    private long leftInRange;

    /** The rows that were left in the row group before the latest batch. */
    private long leftBeforeBatch;

    /** A batch's limit of rows, and of bytes in strings and binaries. A batch of one row may exceed the latter. */
    public record Limits(int rows, long bytes) implements Serializable {}

    public SplitReader(List<RowRange> ranges, List<ScanColumn> columns, Limits limits, Configuration hadoop) {
        this(ranges, columns, List.of(), limits, hadoop);
    }

    public SplitReader(
            List<RowRange> ranges,
            List<ScanColumn> columns,
            List<ScanColumn> lateColumns,
            Limits limits,
            Configuration hadoop) {
        Validate.isTrue(limits.rows() > 0, "A batch needs room for a row: %s", limits);
        this.ranges = ranges.iterator();
        this.hadoop = hadoop;
        int allColumns = columns.size() + lateColumns.size();
        maxRows = Batch.rowsFitting(allColumns, limits.rows());
        decompressor = new Decompressor(hadoop);
        Presence presence = new Presence(maxRows);
        Function<ScanColumn, ColumnReader> newReader =
                column -> new ColumnReader(column, maxRows, allColumns, decompressor, presence);
        early = new ColumnSet(columns, newReader, maxRows, limits.bytes());
        late = new ColumnSet(lateColumns, newReader, maxRows, limits.bytes());
        scattered = new ScatteredRows(late, lateColumns, maxRows, limits.bytes());
        leftInSplit = ranges.stream().mapToLong(RowRange::rows).sum();
    }

    /** Sets the budget of the {@link ChunkPrefetcher}, which holds at most half as much again. */
    public void limitPrefetch(long bytes) {
        prefetchBytes = bytes;
    }

    /** Call it before the first batch. */
    public void chargeTo(ScanMemory charges) {
        memory = new GroupMemory(charges, this::heldBytes);
    }

    /** Shares pages with the other readers of a slice. Its ranges must all lie in that slice's file. */
    public void share(HeldPages pages) {
        decompressor.share(pages);
    }

    @Override
    public boolean hasNext() {
        return leftInSplit > 0;
    }

    @Override
    public Batch next() {
        return next(nextRows());
    }

    /** The most rows that the next batch can have. */
    public int nextRows() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return withFileErrors(() -> {
            if (leftInGroup() == 0) {
                openGroup();
            }
            if (early.untakenRows() == 0) {
                int rows = early.nextWindowRows(maxRows);
                early.decode(rows, null, rows);
            }
            return early.nextBatchRows();
        });
    }

    /** @param rows none, or at most what {@link #nextRows} has just said */
    public Batch next(int rows) {
        Validate.validState(late.untakenRows() == 0, "The late columns of some kept rows were not taken");
        leftBeforeBatch = leftInGroup();
        leftInSplit -= rows;
        return withFileErrors(() -> early.take(rows));
    }

    /**
     * Returns the late columns of the latest batch's rows {@code kept[from .. to)}, which ascend. It may return only
     * the first few of them, and must then be called for the rest. It must be called for the last batch even if no
     * row of that is kept, since it then finishes its checks of the file.
     *
     * @param kept negative positions are those of earlier batches of the same row group. Where few rows are kept, it is
     *     faster to ask for those of many batches at once.
     */
    public Batch late(int[] kept, int from, int to) {
        return withFileErrors(() -> {
            Batch batch = nextLate(kept, from, to);
            if (leftInGroup() == 0 && from + batch.rows() == to) {
                late.checkCounts();
            }
            return batch;
        });
    }

    /**
     * Skips the next row group, if one begins here and its statistics show that it has no value in one of the ranges.
     * Returns how many rows it has skipped.
     *
     * @param wanted ranges of columns that are not late
     */
    public long skipOutside(List<Range> wanted) {
        if (!hasNext() || leftInGroup() > 0) {
            return 0;
        }
        return withFileErrors(() -> {
            RowGroup group = openGroup();
            boolean excluded = wanted.stream()
                    .anyMatch(range -> IntegerBounds.exclude(
                            TrustedStatistics.of(footer), early.source(range.column()), group, range));
            long rows = excluded ? leftInGroup() : 0;
            early.skip(rows);
            leftInSplit -= rows;
            return rows;
        });
    }

    /** How many rows follow the latest batch in its row group. */
    public long leftInGroup() {
        return early.rowsLeft() + early.untakenRows();
    }

    /** The memory in use, which depends on the sizes of the file's pages and dictionaries. */
    public long heldBytes() {
        return early.heldBytes() + late.heldBytes() + scattered.heldBytes() + (file == null ? 0 : file.heldBytes());
    }

    private <T> T withFileErrors(Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException failure) {
            throw file == null ? failure : file.explain(failure);
        }
    }

    private Batch nextLate(int[] kept, int from, int to) {
        if (late.untakenRows() == 0 && from < to) {
            late.skipUntil(leftBeforeBatch - kept[from]);
            Optional<Batch> batch =
                    kept[from] < 0 ? scattered.read(kept, from, to, leftInGroup() == 0) : Optional.empty();
            if (batch.isPresent()) {
                return batch.get();
            }
            late.decodeAt(kept, from, to);
        }
        return late.take(late.nextBatchRows());
    }

    private RowGroup openGroup() {
        late.checkCounts();
        while (leftInRange == 0) {
            openRange(ranges.next());
        }
        RowGroup group = groups.next();
        while (group.getNum_rows() <= rowsToSkip) {
            rowsToSkip -= group.getNum_rows();
            group = groups.next();
        }
        long rows = Math.min(leftInRange, group.getNum_rows() - rowsToSkip);
        early.openGroup(group, rowsToSkip, rows);
        late.openGroup(group, rowsToSkip, rows);
        memory.enter(
                footer,
                group,
                Stream.concat(early.chunks(group), late.chunks(group)).toList(),
                rows);
        leftInRange -= rows;
        rowsToSkip = 0;
        return group;
    }

    private void openRange(RowRange range) {
        if (file == null || !range.file().equals(opened)) {
            openFile(range);
        }
        file.announce(
                () -> range.groupsAmong(footer.rowGroups()).stream()
                        .map(group -> List.of(toFetch(early, group), toFetch(late, group)))
                        .toList(),
                prefetchBytes);
        groups = footer.rowGroups().iterator();
        rowsToSkip = range.fromRow();
        leftInRange = range.rows();
    }

    private List<ByteSpan> toFetch(ColumnSet columns, RowGroup group) {
        return columns.spans(group).stream()
                .filter(chunk -> !decompressor.heldPages().hasAll(chunk))
                .toList();
    }

    private void openFile(RowRange range) {
        closeFile();
        opened = null;
        file = new InputParquetFile(range.file(), hadoop, memory);
        footer = file.footer()
                .filter(found -> Arrays.stream(found.rowGroupRows()).sum() == range.fileRows())
                .orElseThrow(() -> file.changed(null));
        early.openFile(file, footer);
        late.openFile(file, footer);
        opened = range.file();
    }

    private void closeFile() {
        InputParquetFile open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public void close() {
        memory.leave();
        early.close();
        late.close();
        decompressor.close();
        closeFile();
    }
}
