package io.evenjoin.storage.scan;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;

/** A Parquet file's footer, checked for consistency. It decodes only the column chunks that are asked for. */
public final class Footer {
    private final FooterIndex index;
    private final FileMetaData metadata;
    private final List<RowGroup> rowGroups;
    private final Map<String, List<Field>> fieldsByLowerCaseName = new HashMap<>();

    /** For each of a row group's column chunks, the lower-case name of its top-level field. */
    private final List<String> fieldOfLeaf = new ArrayList<>();

    private SchemaTree tree;

    /** A top-level field, its index in the schema, and that of its first column chunk in each row group. */
    private record Field(SchemaElement element, int schemaIndex, int chunkIndex) {}

    /**
     * Where a wanted column is in this file, and how to read it.
     *
     * @param leaf null for a flat column
     */
    record Source(SchemaElement element, int chunkIndex, Conversion conversion, StoredLeaf leaf) {
        Pages open(PageReader pages, InputParquetFile file, RowGroup group) {
            ColumnMetaData chunk = group.getColumns().get(chunkIndex).getMeta_data();
            if (leaf != null) {
                return leaf.open(pages, file, chunk, group.getNum_rows());
            }
            int maxDefinition = element.getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0;
            pages.open(file, element, chunk, 0, maxDefinition);
            return pages;
        }

        List<String> names() {
            return leaf == null ? List.of(element.getName()) : leaf.names();
        }
    }

    /**
     * @param pageBytes the size of its pages, uncompressed
     * @param mayBeFarLarger whether its values may take far more than {@link #rowGroupBytes} says
     */
    public record Text(long pageBytes, boolean mayBeFarLarger) implements Serializable {}

    Footer(byte[] stored) {
        this(new FooterIndex(stored));
    }

    Footer(FooterIndex index) {
        this.index = index;
        metadata = index.withoutChunks();
        rowGroups = index.newRowGroups();
        MalformedFileException.check(
                metadata.getRow_groups().stream().allMatch(group -> group.getNum_rows() >= 0),
                "a row group has a negative number of rows");
        // Some old writers leave the total at 0.
        long rows = Arrays.stream(rowGroupRows()).reduce(0, Math::addExact);
        MalformedFileException.check(
                metadata.getNum_rows() == rows || metadata.getNum_rows() == 0,
                "its row groups do not add up to its rows");
        String field = null;
        int descendantsLeft = 0;
        int schemaIndex = 0;
        for (SchemaElement element : metadata.getSchema().subList(1, metadata.getSchemaSize())) {
            schemaIndex++;
            if (descendantsLeft == 0) {
                field = lowerCase(element.getName());
                fieldsByLowerCaseName
                        .computeIfAbsent(field, unused -> new ArrayList<>())
                        .add(new Field(element, schemaIndex, fieldOfLeaf.size()));
            } else {
                descendantsLeft--;
            }
            descendantsLeft += element.getNum_children();
            if (element.isSetType()) {
                fieldOfLeaf.add(field);
            }
        }
    }

    FooterIndex index() {
        return index;
    }

    byte[] stored() {
        return index.stored();
    }

    public List<SchemaElement> schema() {
        return metadata.getSchema();
    }

    public long[] rowGroupRows() {
        return rowGroups().stream().mapToLong(RowGroup::getNum_rows).toArray();
    }

    /** About how large these top-level fields are in each row group, once they are decoded. */
    public long[] rowGroupBytes(Collection<String> names) {
        int[] leaves = leavesOf(names);
        return rowGroups().stream()
                .mapToLong(group -> chunks(group, leaves)
                        .map(ColumnChunk::getMeta_data)
                        .mapToLong(ColumnChunkSizes::decodedBytes)
                        .sum())
                .toArray();
    }

    /** What each row group has of text or binary values in these top-level fields. */
    public List<Text> rowGroupText(Collection<String> names) {
        int[] leaves = leavesOf(names);
        return rowGroups().stream()
                .map(group -> chunks(group, leaves)
                        .map(ColumnChunk::getMeta_data)
                        .filter(chunk -> chunk.getType() == Type.BYTE_ARRAY)
                        .toList())
                .map(text -> new Text(
                        text.stream()
                                .mapToLong(ColumnMetaData::getTotal_uncompressed_size)
                                .sum(),
                        text.stream().anyMatch(ColumnChunkSizes::mayBeFarLarger)))
                .toList();
    }

    /** The {@link CutCost#sharedPart} of these top-level fields, judged by the first row group. */
    public double sharedPart(Collection<String> names) {
        List<ColumnMetaData> chunks = rowGroups().stream()
                .limit(1)
                .flatMap(group -> chunks(group, names))
                .map(ColumnChunk::getMeta_data)
                .toList();
        double pageBytes =
                chunks.stream().mapToDouble(ColumnChunkSizes::dataPageBytes).sum();
        return pageBytes
                / Math.max(
                        1,
                        chunks.stream()
                                .mapToDouble(ColumnMetaData::getTotal_compressed_size)
                                .sum());
    }

    /** A row group's column chunks of these top-level fields. */
    Stream<ColumnChunk> chunks(RowGroup group, Collection<String> names) {
        return chunks(group, leavesOf(names));
    }

    private static Stream<ColumnChunk> chunks(RowGroup group, int[] leaves) {
        return Arrays.stream(leaves)
                .filter(leaf -> leaf < group.getColumnsSize())
                .mapToObj(group.getColumns()::get)
                .filter(ColumnChunk::isSetMeta_data);
    }

    private int[] leavesOf(Collection<String> names) {
        Set<String> lowerCaseNames = names.stream().map(Footer::lowerCase).collect(toSet());
        return IntStream.range(0, fieldOfLeaf.size())
                .filter(leaf -> lowerCaseNames.contains(fieldOfLeaf.get(leaf)))
                .toArray();
    }

    /** Whether its top-level fields have exactly these names. */
    public boolean hasFields(Set<String> names) {
        return fieldsByLowerCaseName.values().stream()
                .flatMap(List::stream)
                .map(field -> field.element().getName())
                .collect(toSet())
                .equals(names);
    }

    /** The footer as parquet-java has it, with only the {@link TrustedStatistics}. Empty if a column is encrypted. */
    public Optional<ParquetMetadata> withStatistics() {
        try {
            return metadata.isSetEncryption_algorithm()
                    ? Optional.empty()
                    : Optional.of(new ParquetMetadataConverter().fromParquetMetadata(withTrustedStatistics()));
        } catch (IOException e) {
            throw new MalformedFileException("its footer cannot be converted", e);
        }
    }

    private FileMetaData withTrustedStatistics() {
        TrustedStatistics trusted = TrustedStatistics.of(this);
        FileMetaData copy = Thrift.readFooter(stored());
        if (trusted == TrustedStatistics.ALL) {
            return copy;
        }
        List<SchemaElement> leaves =
                schema().stream().skip(1).filter(SchemaElement::isSetType).toList();
        for (RowGroup group : copy.getRow_groups()) {
            for (int leaf = 0; leaf < group.getColumnsSize(); leaf++) {
                ColumnMetaData chunk = group.getColumns().get(leaf).getMeta_data();
                if (chunk != null && !trusted.include(leaves.get(leaf), chunk)) {
                    chunk.unsetStatistics();
                }
            }
        }
        return copy;
    }

    /** A value of the file's key-value metadata. */
    public Optional<String> property(String key) {
        List<KeyValue> properties = metadata.isSetKey_value_metadata() ? metadata.getKey_value_metadata() : List.of();
        return properties.stream()
                .filter(each -> each.getKey().equals(key))
                .findFirst()
                .map(KeyValue::getValue);
    }

    /** The program that wrote the file, and its version. */
    public String createdBy() {
        return String.valueOf(metadata.getCreated_by());
    }

    /** Whether fastparquet compressed it with LZ4, in a way that parquet-java cannot read. */
    boolean hasRawLz4() {
        return createdBy().startsWith("fastparquet")
                && rowGroups().stream()
                        .flatMap(group -> group.getColumns().stream())
                        .anyMatch(chunk -> chunk.getMeta_data().getCodec() == CompressionCodec.LZ4);
    }

    /** Whether a {@link SplitReader} can read this column of this file. */
    public boolean canRead(ScanColumn column) {
        return source(column)
                        .filter(source -> rowGroups().stream().allMatch(group -> isReadable(group, source)))
                        .isPresent()
                && index.hasDisjointChunks();
    }

    /** The path in this file's schema of a column that can be read. */
    public List<String> pathOf(ScanColumn column) {
        return source(column).orElseThrow().names();
    }

    /** The position of a column chunk's first page. */
    static long startOf(ColumnMetaData chunk) {
        return startOf(chunk.getDictionary_page_offset(), chunk.getData_page_offset());
    }

    static long startOf(long dictionaryAt, long dataAt) {
        return dictionaryAt > 0 && dictionaryAt < dataAt ? dictionaryAt : dataAt;
    }

    /**
     * The byte midpoints of the row groups that hold a row range, computed as parquet-java does. Given a byte range,
     * that reader selects the row groups whose midpoints lie in it.
     */
    LongSummaryStatistics rowGroupMidpoints(RowRange range) {
        LongSummaryStatistics midpoints = new LongSummaryStatistics();
        long firstRow = 0;
        for (RowGroup group : rowGroups()) {
            if (group.getNum_rows() > 0
                    && firstRow < range.toRow()
                    && firstRow + group.getNum_rows() > range.fromRow()) {
                midpoints.accept(midpointOf(group));
            }
            firstRow += group.getNum_rows();
        }
        return midpoints;
    }

    List<RowGroup> rowGroups() {
        return rowGroups;
    }

    /**
     * Finds a column in the file. Empty if several names differ only in case: Spark's reader knows the session's rules.
     */
    Optional<Source> source(ScanColumn column) {
        List<Field> matches = fieldsByLowerCaseName.getOrDefault(lowerCase(column.name()), List.of());
        if (matches.size() != 1 || !matches.get(0).element().getName().equals(column.name())) {
            return Optional.empty();
        }
        if (column.path() != null) {
            return LeafSearch.find(tree().node(matches.get(0).schemaIndex()), column, this::firstChunkBytes)
                    .map(StoredLeaf::source);
        }
        SchemaElement element = matches.get(0).element();
        if (!element.isSetType()
                || !element.isSetRepetition_type()
                || element.getRepetition_type() == FieldRepetitionType.REPEATED) {
            return Optional.empty();
        }
        return column.conversionFrom(element)
                .map(conversion -> new Source(element, matches.get(0).chunkIndex(), conversion, null));
    }

    private synchronized SchemaTree tree() {
        if (tree == null) {
            tree = new SchemaTree(schema());
        }
        return tree;
    }

    private long firstChunkBytes(SchemaTree.Node leaf) {
        return rowGroups().stream()
                .limit(1)
                .map(group -> group.getColumns().get(leaf.chunkIndex()))
                .mapToLong(chunk ->
                        chunk.isSetMeta_data() ? chunk.getMeta_data().getTotal_uncompressed_size() : Long.MAX_VALUE)
                .sum();
    }

    private static boolean isReadable(RowGroup group, Source source) {
        ColumnChunk chunk = group.getColumns().get(source.chunkIndex());
        if (!chunk.isSetMeta_data() || chunk.isSetCrypto_metadata()) {
            return false;
        }
        StoredLeaf leaf = source.leaf();
        if (!chunk.getMeta_data().getPath_in_schema().equals(source.names())
                || (leaf != null && !leaf.canRead(chunk.getMeta_data()))) {
            return false;
        }
        MalformedFileException.check(
                chunk.getMeta_data().getType() == source.element().getType(), "its footer's types disagree");
        // The footer has no checksum, and a count that is too small would drop rows unnoticed.
        long surplus = chunk.getMeta_data().getNum_values() - group.getNum_rows();
        MalformedFileException.check(
                surplus == 0 || (surplus > 0 && leaf != null && leaf.path().isRepeated()),
                "its footer's counts disagree");
        // An encoding newer than the library is parsed as null.
        return !Decompressor.needsPlugIn(chunk.getMeta_data().getCodec())
                && !chunk.getMeta_data().getEncodings().contains(null);
    }

    private static long midpointOf(RowGroup group) {
        ColumnMetaData first = group.getColumns().get(0).getMeta_data();
        long start = first.isSetDictionary_page_offset()
                ? Math.min(first.getDictionary_page_offset(), first.getData_page_offset())
                : first.getData_page_offset();
        long bytes = group.isSetTotal_compressed_size()
                ? group.getTotal_compressed_size()
                : group.getColumns().stream()
                        .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
                        .sum();
        return start + bytes / 2;
    }

    private static String lowerCase(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
