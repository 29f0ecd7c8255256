package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Column;
import io.evenjoin.storage.parquet.InputChunks;
import io.evenjoin.storage.parquet.PickedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/**
 * Offers the writer the column chunks of one task's row ranges. A {@link SplitReader} must be able to read the columns.
 *
 * @param prefetchBytes the budget of the {@link ChunkPrefetcher}
 */
public record StoredRanges(
        List<RowRange> ranges, List<ScanColumn> columns, long prefetchBytes, Configuration hadoop, HeldPages held)
        implements InputChunks {
    private static final String SPARK_VERSION = "org.apache.spark.version";

    public StoredRanges(List<RowRange> ranges, List<ScanColumn> columns, long prefetchBytes, Configuration hadoop) {
        this(ranges, columns, prefetchBytes, hadoop, HeldPages.NONE);
    }

    /**
     * Cuts one of the ranges between its row groups, into slices that each hold their own pages.
     *
     * @param usualBytes the decompressed size that a slice of several row groups stays within, unless fetching it takes long
     * @param maxHeldBytes the budget of each
     * @param mayHold is asked for the memory within that
     */
    public List<StoredRanges> slices(int stretch, long usualBytes, long maxHeldBytes, LongPredicate mayHold) {
        RowRange range = ranges.get(stretch);
        long maxBytes =
                ChunkPrefetcher.isUsedFor(range.file(), hadoop) ? maxHeldBytes : Math.min(usualBytes, maxHeldBytes);
        List<Group> groups;
        try (Stretch open = open(stretch)) {
            groups = open.groups();
        }
        List<StoredRanges> slices = new ArrayList<>();
        for (int next = 0; next < groups.size(); ) {
            long from = range.fromRow() + groups.get(next).firstRow();
            long to = from;
            long bytes = 0;
            do {
                bytes += pageBytes(groups.get(next));
                to += groups.get(next++).rows();
            } while (next < groups.size() && bytes + pageBytes(groups.get(next)) <= maxBytes);
            slices.add(new StoredRanges(
                    List.of(new RowRange(range.file(), range.fileRows(), from, to)),
                    columns,
                    prefetchBytes,
                    hadoop,
                    new HeldPages(bytes <= maxHeldBytes, held -> held <= maxHeldBytes && mayHold.test(held))));
        }
        return slices;
    }

    @Override
    public void expectAnotherRead(boolean expected) {
        held.takeMore(expected);
    }

    @Override
    public List<Long> stretchRows() {
        return ranges.stream().map(RowRange::rows).toList();
    }

    @Override
    public Stretch open(int stretch) {
        return new OpenRange(ranges.get(stretch), this);
    }

    private static long pageBytes(Group group) {
        return group.chunks().stream()
                .mapToLong(chunk -> chunk.metadata().getTotal_uncompressed_size())
                .sum();
    }

    /**
     * @param rowsBefore those of its row group that lie before the range
     * @param rows those within the range
     */
    record StoredChunk(
            ColumnMetaData metadata,
            ScanColumn column,
            Footer.Source source,
            RowGroup group,
            long rowsBefore,
            int rows,
            OpenRange range)
            implements Chunk {
        @Override
        public long decodedBytes() {
            return ColumnChunkSizes.decodedBytes(metadata);
        }

        @Override
        public boolean isPartWithLargeDictionary() {
            long bytes = promisesOnlyIds()
                    ? ColumnChunkSizes.dictionaryBytesBesideIds(metadata)
                    : ColumnChunkSizes.dictionaryBytes(metadata);
            return GroupMemory.areShared(bytes, group, rows);
        }

        @Override
        public int typeLength() {
            return source.element().getType_length();
        }

        @Override
        public boolean hasLevels() {
            return source.leaf() != null || source.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
        }

        @Override
        public boolean isCopyable() {
            return hasValuesAsRead()
                    && hasResultsLevels()
                    && KnownWriter.of(range.footer)
                            .filter(writer -> writer.hasSafeEncodings(metadata))
                            .isPresent()
                    && range.hasVersion1Pages(metadata);
        }

        @Override
        public long forEachPage(Consumer<Page> pages, ObjIntConsumer<Column> values) {
            return range.pages.read(this, pages, values);
        }

        @Override
        public void pick(PickedRows wanted, Entries target) {
            range.pages.pick(this, wanted, target);
        }

        /** Whether the footer says that all its data pages hold ids. */
        boolean promisesOnlyIds() {
            Stream<Encoding> ofValues = metadata.isSetEncoding_stats()
                    ? metadata.getEncoding_stats().stream()
                            .filter(pages -> pages.getPage_type() != PageType.DICTIONARY_PAGE)
                            .map(PageEncodingStats::getEncoding)
                    : metadata.getEncodings().stream()
                            .filter(encoding -> encoding != Encoding.RLE && encoding != Encoding.BIT_PACKED);
            List<Encoding> all = ofValues.toList();
            return !all.isEmpty()
                    && all.stream()
                            .allMatch(encoding ->
                                    encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY);
        }

        /** Whether the writer would store the same values again, given the same physical type. */
        private boolean hasValuesAsRead() {
            Conversion conversion =
                    source.leaf() == null ? source.conversion() : source.leaf().conversion();
            return conversion == Conversion.NONE
                    || conversion == Conversion.NANOS
                    || (conversion == Conversion.BIG_ENDIAN_TO_SHORTEST
                            && source.element().getType() == Type.FIXED_LEN_BYTE_ARRAY)
                    // Other programs' INT96 may have nanoseconds, which the reader drops.
                    || (conversion == Conversion.INT96_TO_MICROS
                            && range.footer.property(SPARK_VERSION).isPresent());
        }

        private boolean hasResultsLevels() {
            StoredLeaf leaf = source.leaf();
            return leaf == null
                    || Arrays.equals(
                            leaf.definitions(),
                            IntStream.rangeClosed(0, leaf.path().maxDefinition())
                                    .toArray());
        }
    }

    private static final class OpenRange implements Stretch {
        private final RowRange range;
        private final List<ScanColumn> columns;
        private final long prefetchBytes;
        private final InputParquetFile file;
        private final StoredPages pages;
        private Footer footer;
        private Boolean hasVersion1Pages;

        OpenRange(RowRange range, StoredRanges all) {
            this.range = range;
            columns = all.columns;
            prefetchBytes = ChunkPrefetcher.isUsedFor(range.file(), all.hadoop) ? all.prefetchBytes : 0;
            file = new InputParquetFile(range.file(), all.hadoop);
            Decompressor decompressor = new Decompressor(all.hadoop);
            decompressor.share(all.held);
            pages = new StoredPages(file, decompressor);
        }

        @Override
        public List<Group> groups() {
            try {
                footer = file.footer()
                        .filter(found -> Arrays.stream(found.rowGroupRows()).sum() == range.fileRows())
                        .orElseThrow(() -> file.changed(null));
                List<Footer.Source> sources = columns.stream()
                        .map(column -> footer.source(column).orElseThrow(() -> file.changed(null)))
                        .toList();
                List<Group> groups = new ArrayList<>();
                long first = 0;
                for (RowGroup group : footer.rowGroups()) {
                    long from = Math.max(first, range.fromRow());
                    long to = Math.min(first + group.getNum_rows(), range.toRow());
                    if (from < to) {
                        int rows = Math.toIntExact(to - from);
                        groups.add(new Group(
                                Math.toIntExact(from - range.fromRow()),
                                rows,
                                group.getNum_rows(),
                                chunks(sources, group, from - first, rows)));
                    }
                    first += group.getNum_rows();
                }
                return groups;
            } catch (RuntimeException failure) {
                throw file.explain(failure);
            }
        }

        @Override
        public long announce(List<Chunk> chunks) {
            // They are read one after another, as row groups usually are.
            file.announce(
                    () -> chunks.stream()
                            .map(chunk -> List.of(List.of(ByteSpan.of(chunk.metadata()))))
                            .toList(),
                    prefetchBytes);
            return Math.min(prefetchBytes * 3 / 2, file.lengthBytes());
        }

        @Override
        public void close() {
            pages.close();
            file.close();
        }

        /** Not every footer says which version its pages have, but each known writer keeps to one in a file. */
        private boolean hasVersion1Pages(ColumnMetaData any) {
            hasVersion1Pages = hasVersion1Pages == null ? pages.beginsWithVersion1(any) : hasVersion1Pages;
            return hasVersion1Pages;
        }

        private List<Chunk> chunks(List<Footer.Source> sources, RowGroup group, long rowsBefore, int rows) {
            return IntStream.range(0, columns.size())
                    .<Chunk>mapToObj(i -> new StoredChunk(
                            group.getColumns().get(sources.get(i).chunkIndex()).getMeta_data(),
                            columns.get(i),
                            sources.get(i),
                            group,
                            rowsBefore,
                            rows,
                            this))
                    .toList();
        }
    }
}
