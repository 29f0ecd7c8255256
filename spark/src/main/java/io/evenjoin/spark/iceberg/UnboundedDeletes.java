package io.evenjoin.spark.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseFileScanTask;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Gives data files the equality deletes that Iceberg's planner may have ruled out by false bounds. It orders UUIDs as
 * signed numbers, though their bounds are in the order of bytes, and the bounds of floats leave NaN out.
 */
public final class UnboundedDeletes {
    private static final Set<TypeID> MISJUDGED = Set.of(TypeID.UUID, TypeID.FLOAT, TypeID.DOUBLE);

    private final Table table;
    private final Set<Integer> misjudgedIds;

    public UnboundedDeletes(Table table) {
        this.table = table;
        misjudgedIds = table.schemas().values().stream()
                .flatMap(schema -> TypeUtil.indexById(schema.asStruct()).values().stream())
                .filter(field -> MISJUDGED.contains(field.type().typeId()))
                .map(NestedField::fieldId)
                .collect(Collectors.toSet());
    }

    public List<FileScanTask> addTo(List<FileScanTask> tasks, Snapshot snapshot) {
        List<DeleteFile> deletes = misjudgedIds.isEmpty() ? List.of() : in(snapshot);
        return deletes.isEmpty()
                ? tasks
                : tasks.stream().map(task -> with(deletes, task)).toList();
    }

    private List<DeleteFile> in(Snapshot snapshot) {
        List<DeleteFile> deletes = new ArrayList<>();
        for (ManifestFile manifest : snapshot.deleteManifests(table.io())) {
            try (var files = ManifestFiles.readDeleteManifest(manifest, table.io(), table.specs())) {
                for (DeleteFile file : files) {
                    if (isMisjudged(file)) {
                        deletes.add(file.copyWithoutStats());
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return deletes;
    }

    private FileScanTask with(List<DeleteFile> deletes, FileScanTask task) {
        return new BaseFileScanTask(
                task.file(),
                Stream.concat(
                                task.deletes().stream().filter(file -> !isMisjudged(file)),
                                deletes.stream().filter(file -> appliesTo(task.file(), file)))
                        .toArray(DeleteFile[]::new),
                SchemaParser.toJson(task.schema()),
                PartitionSpecParser.toJson(task.spec()),
                ResidualEvaluator.unpartitioned(task.residual()));
    }

    private boolean isMisjudged(DeleteFile file) {
        return file.content() == FileContent.EQUALITY_DELETES
                && file.equalityFieldIds().stream().anyMatch(misjudgedIds::contains);
    }

    /** The specification's rule: to older files of the same partition, or of any if the deletes have none. */
    private boolean appliesTo(DataFile data, DeleteFile deletes) {
        PartitionSpec spec = table.specs().get(deletes.specId());
        return data.dataSequenceNumber() < deletes.dataSequenceNumber()
                && (spec.isUnpartitioned()
                        || (data.specId() == deletes.specId()
                                && Comparators.forType(spec.partitionType())
                                                .compare(data.partition(), deletes.partition())
                                        == 0));
    }
}
