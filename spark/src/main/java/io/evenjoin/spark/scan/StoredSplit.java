package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.ListedRows;
import io.evenjoin.core.batch.SlicedRows;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.scan.ScanListing.FileRange;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.storage.scan.HeldPages;
import io.evenjoin.storage.scan.StoredRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;

/** Reads any columns and rows of one task's ranges. It opens no file that has none of the wanted rows. */
record StoredSplit(TaskReader whole, List<FileRange> ranges, HeldPages held) implements StoredRows.Reader {
    /** A slice's pages take about so many bytes for each row that a batch may have. Each pass over it has a fixed cost. */
    private static final long SLICE_BYTES_PER_BATCH_ROW = 4096;

    private record Wanted(FileRange range, BitSet rows) {}

    /** @param rowsRead is told of each slice once it has been dealt with */
    static SlicedRows of(TaskReader whole, List<FileRange> ranges, LongConsumer rowsRead) {
        StoredRanges all = new StoredRanges(
                ranges.stream().map(FileRange::rowRange).toList(),
                whole.flat(),
                // The task may read other columns at the same time.
                whole.prefetchBytes() / 2,
                whole.hadoop().value().value());
        TaskMemory memory = TaskMemory.reserve(TaskContext.get(), 0);
        LongPredicate mayHold = bytes -> {
            memory.growTo(bytes);
            return memory.getUsed() >= bytes;
        };
        Iterator<StoredRows> slices = Iterators.flatMap(
                IntStream.range(0, ranges.size()).iterator(),
                range -> Iterators.flatMap(
                        all.slices(range, SLICE_BYTES_PER_BATCH_ROW * whole.batchRows(), whole.prefetchBytes(), mayHold)
                                .iterator(),
                        slice -> {
                            FileRange own = new FileRange(
                                    slice.ranges().get(0), ranges.get(range).partitionValues());
                            return Iterators.thenRun(
                                    List.of(new StoredSplit(whole, List.of(own), slice.held()).rowsIn(slice))
                                            .iterator(),
                                    () -> {
                                        slice.held().release();
                                        rowsRead.accept(slice.rows());
                                    });
                        }));
        return new SlicedRows(
                new StoredSplit(whole, ranges, HeldPages.NONE).rowsIn(all), Iterators.thenRun(slices, memory::close));
    }

    private StoredRows rowsIn(StoredRanges files) {
        return new StoredRows(
                files,
                whole.wanted().stream()
                        .map(place -> place < whole.flat().size() ? place : StoredRows.NOT_STORED)
                        .toList(),
                this);
    }

    @Override
    public Iterator<Batch> read(List<Integer> columns, BitSet rows) {
        TaskReader reader = whole.withColumns(columns);
        if (rows == null) {
            return reader.source(ranges, held, count -> {}).all();
        }
        List<Wanted> parts = new ArrayList<>();
        int first = 0;
        for (FileRange range : ranges) {
            int end = Math.toIntExact(first + range.rowRange().rows());
            parts.add(new Wanted(range, rows.get(first, end)));
            first = end;
        }
        parts.removeIf(part -> part.rows().isEmpty());
        return Iterators.flatMap(
                parts.iterator(),
                part -> reader.source(List.of(part.range()), held, count -> {}).select(new ListedRows(part.rows())));
    }
}
