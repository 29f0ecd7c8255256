package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.ListedRows;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.scan.ScanListing.FileRange;
import io.evenjoin.storage.scan.StoredRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** Reads any columns and rows of one task's ranges. It opens no file that has none of the wanted rows. */
record StoredSplit(TaskReader whole, List<FileRange> ranges) implements StoredRows.Reader {
    private record Wanted(FileRange range, BitSet rows) {}

    StoredRows rows() {
        return new StoredRows(
                new StoredRanges(
                        ranges.stream().map(FileRange::rowRange).toList(),
                        whole.flat(),
                        // The task may read other columns at the same time.
                        whole.prefetchBytes() / 2,
                        whole.hadoop().value().value()),
                whole.wanted().stream()
                        .map(place -> place < whole.flat().size() ? place : StoredRows.NOT_STORED)
                        .toList(),
                this);
    }

    @Override
    public Iterator<Batch> read(List<Integer> columns, BitSet rows) {
        TaskReader reader = whole.withColumns(columns);
        if (rows == null) {
            return reader.source(ranges, count -> {}).all();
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
                part -> reader.source(List.of(part.range()), count -> {}).select(new ListedRows(part.rows())));
    }
}
