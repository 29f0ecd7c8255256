package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Column;
import io.evenjoin.storage.parquet.InputChunks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/**
 * Offers the writer the column chunks of one task's row ranges. A {@link SplitReader} must be able to read the columns.
 *
 * @param prefetchBytes the budget of the {@link ChunkPrefetcher}
 */
public record StoredRanges(List<RowRange> ranges, List<ScanColumn> columns, long prefetchBytes, Configuration hadoop)
        implements InputChunks {
    private static final String SPARK_VERSION = "org.apache.spark.version";

    @Override
    public List<Long> stretchRows() {
        return ranges.stream().map(RowRange::rows).toList();
    }

    @Override
    public Stretch open(int stretch) {
        return new OpenRange(ranges.get(stretch), columns, prefetchBytes, hadoop);
    }

    record StoredChunk(
            ColumnMetaData metadata, ScanColumn column, Footer.Source source, RowGroup group, StoredPages reader)
            implements Chunk {
        @Override
        public int typeLength() {
            return source.element().getType_length();
        }

        @Override
        public boolean hasLevels() {
            return source.leaf() != null || source.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
        }

        @Override
        public boolean isFlat() {
            return source.leaf() == null;
        }

        @Override
        public void forEachPage(Consumer<Page> pages, ObjIntConsumer<Column> values) {
            reader.read(this, pages, values);
        }
    }

    private static final class OpenRange implements Stretch {
        private final RowRange range;
        private final List<ScanColumn> columns;
        private final long prefetchBytes;
        private final InputParquetFile file;
        private final StoredPages pages;

        OpenRange(RowRange range, List<ScanColumn> columns, long prefetchBytes, Configuration hadoop) {
            this.range = range;
            this.columns = columns;
            this.prefetchBytes = ChunkPrefetcher.isUsedFor(range.file(), hadoop) ? prefetchBytes : 0;
            file = new InputParquetFile(range.file(), hadoop);
            pages = new StoredPages(file, new Decompressor(hadoop));
        }

        @Override
        public List<Group> groups() {
            try {
                Footer footer = file.footer()
                        .filter(found -> Arrays.stream(found.rowGroupRows()).sum() == range.fileRows())
                        .orElseThrow(() -> file.changed(null));
                List<Group> groups = KnownWriter.of(footer)
                        .map(writer -> wholeGroups(footer, writer))
                        .orElse(List.of());
                return hasVersion1Pages(groups) ? groups : List.of();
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
        private boolean hasVersion1Pages(List<Group> groups) {
            return groups.stream()
                    .limit(1)
                    .flatMap(group -> group.chunks().stream())
                    .flatMap(Optional::stream)
                    .limit(1)
                    .anyMatch(chunk -> pages.beginsWithVersion1(chunk.metadata()));
        }

        private List<Group> wholeGroups(Footer footer, KnownWriter writer) {
            List<Footer.Source> sources = columns.stream()
                    .map(column -> footer.source(column).orElseThrow(() -> file.changed(null)))
                    .toList();
            boolean isOfSpark = footer.property(SPARK_VERSION).isPresent();
            List<Group> groups = new ArrayList<>();
            long first = 0;
            for (RowGroup group : footer.rowGroups()) {
                long rows = group.getNum_rows();
                if (rows > 0 && first >= range.fromRow() && first + rows <= range.toRow()) {
                    groups.add(new Group(
                            Math.toIntExact(first - range.fromRow()),
                            Math.toIntExact(rows),
                            sources.stream()
                                    .map(source -> ColumnChunkSizes.decodedBytes(metadataOf(source, group)))
                                    .toList(),
                            IntStream.range(0, columns.size())
                                    .mapToObj(i -> chunk(columns.get(i), sources.get(i), group, writer, isOfSpark))
                                    .toList()));
                }
                first += rows;
            }
            return groups;
        }

        private Optional<Chunk> chunk(
                ScanColumn column, Footer.Source source, RowGroup group, KnownWriter writer, boolean isOfSpark) {
            ColumnMetaData stated = metadataOf(source, group);
            if (!hasValuesAsRead(source, isOfSpark)
                    || !hasResultsLevels(source.leaf())
                    || !writer.hasSafeEncodings(stated)) {
                return Optional.empty();
            }
            return Optional.of(new StoredChunk(stated, column, source, group, pages));
        }

        private static ColumnMetaData metadataOf(Footer.Source source, RowGroup group) {
            return group.getColumns().get(source.chunkIndex()).getMeta_data();
        }

        /** Whether the writer would store the same values again, given the same physical type. */
        private static boolean hasValuesAsRead(Footer.Source source, boolean isOfSpark) {
            Conversion conversion =
                    source.leaf() == null ? source.conversion() : source.leaf().conversion();
            return conversion == Conversion.NONE
                    || conversion == Conversion.NANOS
                    || (conversion == Conversion.BIG_ENDIAN_TO_SHORTEST
                            && source.element().getType() == Type.FIXED_LEN_BYTE_ARRAY)
                    // Other programs' INT96 may have nanoseconds, which the reader drops.
                    || (conversion == Conversion.INT96_TO_MICROS && isOfSpark);
        }

        private static boolean hasResultsLevels(StoredLeaf leaf) {
            return leaf == null
                    || Arrays.equals(
                            leaf.definitions(),
                            IntStream.rangeClosed(0, leaf.path().maxDefinition())
                                    .toArray());
        }
    }
}
