package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.ResultColumn;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** What all files of a result share: the Parquet schema, the footer's metadata, and where each field comes from. */
public final class ResultLayout implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int FORMAT_VERSION = 1;

    /** The writer's name in the footer. Readers ignore a file's statistics unless its writer is named in this form. */
    private static final String CREATED_BY = "evenjoin version 0.4.0";

    /** The schema is kept as the footer of an empty file, because a {@link MessageType} is not serialisable. */
    private final FileMetaData emptyFooter;

    private final List<ResultField> fields;
    private final int leaves;
    private final boolean reportsStatistics;
    private final boolean version2Encodings;
    private final FileOptions options;
    private final CopyPolicy.Mode copyMode;

    /** Takes one of {@code fields} for each top-level field of the schema. Those are all optional, for padding. */
    public ResultLayout(MessageType schema, Map<String, String> metadata, List<ResultField> fields) {
        this(schema, metadata, fields, false, true, FileOptions.DEFAULT, CopyPolicy.Mode.NEVER);
    }

    private ResultLayout(
            MessageType schema,
            Map<String, String> metadata,
            List<ResultField> fields,
            boolean reportsStatistics,
            boolean version2Encodings,
            FileOptions options,
            CopyPolicy.Mode copyMode) {
        if (schema.getFieldCount() != fields.size()
                || !schema.getFields().stream().allMatch(field -> field.isRepetition(Type.Repetition.OPTIONAL))) {
            throw new IllegalArgumentException("Expected " + fields.size() + " optional fields: " + schema);
        }
        var file = new org.apache.parquet.hadoop.metadata.FileMetaData(schema, metadata, CREATED_BY);
        this.emptyFooter =
                new ParquetMetadataConverter().toParquetMetadata(FORMAT_VERSION, new ParquetMetadata(file, List.of()));
        this.fields = List.copyOf(fields);
        this.leaves = schema.getPaths().size();
        this.reportsStatistics = reportsStatistics;
        this.version2Encodings = version2Encodings;
        this.options = options;
        this.copyMode = copyMode;
    }

    /**
     * Returns this layout with an annotated schema. The function may add field ids, and must change no name or type.
     */
    public ResultLayout annotated(UnaryOperator<MessageType> annotate) {
        return new ResultLayout(
                annotate.apply(schema()), metadata(), fields, reportsStatistics, version2Encodings, options, copyMode);
    }

    /**
     * Returns this layout for an output that needs each file's {@link FileStatistics}. Others go without, because the
     * driver holds about 150 bytes for each column of each file.
     */
    public ResultLayout withStatistics() {
        return new ResultLayout(schema(), metadata(), fields, true, version2Encodings, options, copyMode);
    }

    /**
     * Returns this layout for files whose readers may know only the plain and the dictionary encoding, as Iceberg's
     * vectorised reader did until 1.10. Such files take longer to write.
     */
    public ResultLayout withVersion1Encodings() {
        return new ResultLayout(schema(), metadata(), fields, reportsStatistics, false, options, copyMode);
    }

    /** Returns this layout for files that may have column chunks of the input. */
    public ResultLayout with(CopyPolicy.Mode mode) {
        return new ResultLayout(schema(), metadata(), fields, reportsStatistics, version2Encodings, options, mode);
    }

    /** Which rows a {@link ResultWriter} wants as they are stored. A file cannot be filled to a number of rows with those. */
    public CopyPolicy copyPolicy() {
        return options.maxFileRows() == FileOptions.DEFAULT.maxFileRows()
                ? new CopyPolicy(
                        copyMode, List.of(Side.values()), (side, rows) -> CopyPlan.copiesMost(this, side, rows))
                : CopyPolicy.NEVER;
    }

    /** Returns this layout as a user has asked for it. */
    public ResultLayout with(FileOptions asked) {
        MessageType schema = schema();
        return new ResultLayout(
                asked.int96() ? new MessageType(schema.getName(), withInt96(schema)) : schema,
                metadata(),
                fields,
                reportsStatistics,
                version2Encodings,
                asked,
                copyMode);
    }

    private static List<Type> withInt96(GroupType group) {
        return group.getFields().stream()
                .map(field -> field.isPrimitive()
                        ? withInt96(field.asPrimitiveType())
                        : field.asGroupType().withNewFields(withInt96(field.asGroupType())))
                .toList();
    }

    /** As in Spark, local times and nanoseconds keep their type. */
    private static Type withInt96(PrimitiveType leaf) {
        return LogicalTypeAnnotation.timestampType(true, TimeUnit.MICROS).equals(leaf.getLogicalTypeAnnotation())
                ? new PrimitiveType(leaf.getRepetition(), PrimitiveType.PrimitiveTypeName.INT96, leaf.getName())
                : leaf;
    }

    /** Returns this layout for batches that have its columns in other places. */
    public ResultLayout withSources(UnaryOperator<ResultColumn> places) {
        List<ResultField> moved = fields.stream()
                .map(field -> field.withSource(places.apply(field.source())))
                .toList();
        return new ResultLayout(schema(), metadata(), moved, reportsStatistics, version2Encodings, options, copyMode);
    }

    /**
     * Returns a layout that has each column of the others once. It is only for encoding, so two fields may have one
     * name.
     */
    static ResultLayout union(List<ResultLayout> layouts) {
        if (!layouts.stream().allMatch(layout -> layout.options.canSharePages())) {
            throw new IllegalArgumentException("Files with options of their own cannot share their pages");
        }
        Set<StoredField> seen = new HashSet<>();
        List<Type> types = new ArrayList<>();
        List<ResultField> fields = new ArrayList<>();
        for (ResultLayout layout : layouts) {
            MessageType schema = layout.schema();
            for (int i = 0; i < layout.fields.size(); i++) {
                if (seen.add(layout.storedField(schema, i))) {
                    types.add(schema.getType(i));
                    fields.add(layout.fields.get(i));
                }
            }
        }
        boolean version2 = layouts.stream().allMatch(ResultLayout::allowsVersion2Encodings);
        return new ResultLayout(
                new MessageType("union", types),
                Map.of(),
                fields,
                false,
                version2,
                layouts.stream().anyMatch(layout -> layout.options.savesBytes())
                        ? FileOptions.DEFAULT.savingBytes()
                        : FileOptions.DEFAULT,
                CopyPolicy.Mode.NEVER);
    }

    /** Returns where each leaf column is among those of a {@link #union} that has this layout. */
    List<Integer> leavesIn(ResultLayout union) {
        MessageType schema = union.schema();
        Map<StoredField, List<Integer>> leavesByField = new HashMap<>();
        for (int i = 0, first = 0; i < union.fields.size(); i++) {
            StoredField field = union.storedField(schema, i);
            int end = first + field.leaves().size();
            leavesByField.put(field, IntStream.range(first, end).boxed().toList());
            first = end;
        }
        MessageType own = schema();
        return IntStream.range(0, fields.size())
                .mapToObj(i -> leavesByField.get(storedField(own, i)))
                .flatMap(List::stream)
                .toList();
    }

    /** What decides a field's pages. Two results may store one column's timestamps differently. */
    private record StoredField(ResultColumn source, List<PrimitiveType.PrimitiveTypeName> leaves) {}

    private StoredField storedField(MessageType schema, int index) {
        return new StoredField(
                fields.get(index).source(),
                new MessageType("", schema.getType(index))
                        .getColumns().stream()
                                .map(leaf -> leaf.getPrimitiveType().getPrimitiveTypeName())
                                .toList());
    }

    /** The columns of a side's batches that the files are written from. */
    public BitSet storedColumns(Side side) {
        return storedColumns(source -> source.side() == side);
    }

    /** The same for some fields of one side. */
    BitSet storedColumns(Predicate<ResultColumn> isWanted) {
        MessageType schema = schema();
        BitSet stored = new BitSet();
        for (int i = 0; i < fields.size(); i++) {
            ResultColumn source = fields.get(i).source();
            if (!isWanted.test(source)) {
                continue;
            }
            stored.set(source.index());
            if (fields.get(i) instanceof ResultField.Leaves nested) {
                stored.set(
                        source.index(),
                        nested.column(storedField(schema, i).leaves().size()));
                nested.presence().stream().filter(part -> part >= 0).forEach(part -> stored.set(nested.column(part)));
            }
        }
        return stored;
    }

    /** The heap that one {@link ResultWriter} takes at most, apart from a few copies of the largest row. */
    public long writerMemoryBytes() {
        return limits().memoryBytes();
    }

    WriterLimits limits() {
        return limits(1);
    }

    WriterLimits limits(int writers) {
        return WriterLimits.forLeaves(leaves, writers).withGroupsOfAtMost(options.maxFileRows());
    }

    FileOptions options() {
        return options;
    }

    CopyPolicy.Mode copyMode() {
        return copyMode;
    }

    boolean reportsStatistics() {
        return reportsStatistics;
    }

    boolean allowsVersion2Encodings() {
        return version2Encodings;
    }

    List<ResultField> fields() {
        return fields;
    }

    FileMetaData newFooter() {
        return emptyFooter.deepCopy();
    }

    FileStatistics statisticsOf(FileMetaData footer) {
        return reportsStatistics ? FileStatistics.of(footer, schema()) : FileStatistics.NONE;
    }

    private Map<String, String> metadata() {
        Map<String, String> metadata = new HashMap<>();
        if (emptyFooter.isSetKey_value_metadata()) {
            emptyFooter.getKey_value_metadata().forEach(entry -> metadata.put(entry.getKey(), entry.getValue()));
        }
        return metadata;
    }

    public MessageType schema() {
        try {
            return new ParquetMetadataConverter()
                    .fromParquetMetadata(emptyFooter)
                    .getFileMetaData()
                    .getSchema();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
