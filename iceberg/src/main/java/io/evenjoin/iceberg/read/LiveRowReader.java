package io.evenjoin.iceberg.read;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.BaseDeleteLoader;
import org.apache.iceberg.data.DeleteFilter;
import org.apache.iceberg.data.DeleteLoader;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.deletes.DeleteCounter;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.formats.ReadBuilder;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.iceberg.util.StructLikeSet;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Reads the rows of a table's files that have not been deleted, with Iceberg's own reader. Values have the classes
 * of {@link StoredValues}.
 *
 * @param columnsByField for the id of each field that the table has ever had, the top-level column that last held it
 */
record LiveRowReader(FileIO io, Map<Integer, NestedField> columnsByField, Map<String, String> tableProperties)
        implements Serializable {
    private static final LogicalTypeAnnotation UNSIGNED_INT = LogicalTypeAnnotation.intType(Integer.SIZE, false);

    /** Reads one file. Each record starts with the wanted columns; columns that the deletes need may follow. */
    CloseableIterable<Record> of(FileScanTask task, Schema wanted) {
        Deletes deletes = new Deletes(task, wanted);
        return deletes.filter(read(
                io.newInputFile(task.file()),
                task.file().format(),
                task.start(),
                task.length(),
                deletes.requiredSchema(),
                PartitionUtil.constantsMap(task, IdentityPartitionConverters::convertConstant)));
    }

    private CloseableIterable<Record> read(
            InputFile file, FileFormat format, long start, long length, Schema columns, Map<Integer, ?> constants) {
        // Files that were imported into the table have no field ids.
        String json = tableProperties.get(TableProperties.DEFAULT_NAME_MAPPING);
        NameMapping mapping = json == null ? null : NameMappingParser.fromJson(json);
        // The footer is read when the first record is asked for.
        Set<Integer> unsigned = new HashSet<>();
        StoredValues values = new StoredValues(file.location(), format, columns, unsigned::contains);
        if (format == FileFormat.PARQUET) {
            return values.asInTable(Parquet.read(file)
                    .project(columns)
                    .split(start, length)
                    .withNameMapping(mapping)
                    .createReaderFunc(stored -> {
                        unsigned.addAll(idsIn(stored, leaf -> UNSIGNED_INT.equals(leaf.getLogicalTypeAnnotation())));
                        return GenericParquetReaders.buildReader(
                                columns, RawText.undecoded(stored), intact(constants, stored));
                    })
                    .build());
        }
        ReadBuilder<Record, ?> reader = FormatModelRegistry.readBuilder(format, Record.class, file);
        reader.project(columns).idToConstant(constants).split(start, length).withNameMapping(mapping);
        return values.asInTable(reader.build());
    }

    /** Leaves out the partition values that lost bytes in the manifest, if the file has their columns. */
    private static Map<Integer, ?> intact(Map<Integer, ?> constants, MessageType stored) {
        Set<Integer> inFile = idsIn(stored, leaf -> true);
        Map<Integer, ?> intact = new HashMap<>(constants);
        intact.entrySet()
                .removeIf(constant -> inFile.contains(constant.getKey())
                        && constant.getValue() instanceof String text
                        && RawText.mayHaveLostBytes(text));
        return intact;
    }

    private static Set<Integer> idsIn(MessageType stored, Predicate<PrimitiveType> isWanted) {
        return stored.getColumns().stream()
                .map(ColumnDescriptor::getPrimitiveType)
                .filter(leaf -> leaf.getId() != null && isWanted.test(leaf))
                .map(leaf -> leaf.getId().intValue())
                .collect(Collectors.toSet());
    }

    /**
     * Adds the whole columns in which the deletes compare a field. Iceberg would look for a nested field among the
     * columns, find null in the rows and in the deletes, and so delete every row.
     */
    private Schema withCompared(FileScanTask task, Schema wanted) {
        List<NestedField> compared = task.deletes().stream()
                .filter(file -> file.content() == FileContent.EQUALITY_DELETES)
                .flatMap(file -> file.equalityFieldIds().stream())
                .map(id -> columnsByField.containsKey(id) ? columnsByField.get(id) : missingField(task, id))
                .toList();
        return new Schema(followedBy(wanted.columns(), compared));
    }

    /** Appends the fields that are lacking, at any depth. They are found by their ids, and others may have their names by now. */
    private static List<NestedField> followedBy(List<NestedField> wanted, List<NestedField> more) {
        Map<Integer, NestedField> all = new LinkedHashMap<>();
        wanted.forEach(field -> all.put(field.fieldId(), field));
        for (NestedField field : more) {
            NestedField known = all.get(field.fieldId());
            if (known == null) {
                boolean isTaken =
                        all.values().stream().anyMatch(other -> other.name().equals(field.name()));
                all.put(
                        field.fieldId(),
                        isTaken
                                ? NestedField.from(field)
                                        .withName("_dropped_" + field.fieldId())
                                        .build()
                                : field);
            } else if (known.type().isStructType()) {
                List<NestedField> inner = followedBy(
                        known.type().asStructType().fields(),
                        field.type().asStructType().fields());
                all.put(
                        field.fieldId(),
                        NestedField.from(known).ofType(StructType.of(inner)).build());
            }
        }
        return List.copyOf(all.values());
    }

    private static NestedField missingField(FileScanTask task, int id) {
        throw new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                "The deletes of " + task.file().location() + " compare the field " + id + ", which has been dropped.",
                "Name a snapshot from before it was dropped.");
    }

    private final class Deletes extends DeleteFilter<Record> {
        private final InternalRecordWrapper wrapper =
                new InternalRecordWrapper(requiredSchema().asStruct());

        Deletes(FileScanTask task, Schema wanted) {
            super(
                    task.file().location(),
                    task.deletes(),
                    id -> missingField(task, id),
                    withCompared(task, wanted),
                    new DeleteCounter(),
                    true);
        }

        @Override
        protected StructLike asStructLike(Record record) {
            return wrapper.wrap(record);
        }

        @Override
        protected InputFile getInputFile(String location) {
            return io.newInputFile(location);
        }

        /** The values of equality deletes are read as the rows are, so that they compare by their bytes too. */
        @Override
        protected DeleteLoader newDeleteLoader() {
            return new BaseDeleteLoader(io::newInputFile) {
                @Override
                public StructLikeSet loadEqualityDeletes(Iterable<DeleteFile> files, Schema compared) {
                    StructLikeSet deleted = StructLikeSet.create(compared.asStruct());
                    files.forEach(file -> addValues(file, compared, deleted));
                    return deleted;
                }
            };
        }

        private void addValues(DeleteFile file, Schema compared, StructLikeSet deleted) {
            try (CloseableIterable<Record> records =
                    read(io.newInputFile(file), file.format(), 0, file.fileSizeInBytes(), compared, Map.of())) {
                // Copies of one wrapper would share the wrappers of their structs.
                records.forEach(record -> deleted.add(new InternalRecordWrapper(compared.asStruct()).wrap(record)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
