package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.TableFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.execution.datasources.PartitionPath;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Builds Spark's partition spec from a table's folder names, so that Spark does not infer types of its own. */
final class PartitionSpecs {
    private PartitionSpecs() {}

    /** @param stored the files' own columns. If they repeat a partition column, as Polars's do, that gives its type. */
    static PartitionSpec of(TableFiles table, StructType stored) {
        StructField[] columns = table.partitionColumns().stream()
                .map(column -> field(column, stored))
                .toArray(StructField[]::new);
        if (columns.length == 0) {
            return PartitionSpec.emptySpec();
        }
        Map<Path, PartitionPath> partitions = new LinkedHashMap<>();
        for (FileStatus file : table.firstInEachFolder()) {
            partitions.computeIfAbsent(
                    file.getPath().getParent(), folder -> partition(folder, table.foldersOf(file), columns));
        }
        return new PartitionSpec(
                new StructType(columns),
                asScala(new ArrayList<>(partitions.values())).toSeq());
    }

    private static StructField field(PartitionColumn column, StructType stored) {
        return ColumnNames.find(column.name(), List.of(stored.names()))
                .map(stored::apply)
                .orElseGet(() -> DataTypes.createStructField(
                        column.name(), DataType.fromDDL(column.type().name()), true));
    }

    private static PartitionPath partition(Path folder, List<String> names, StructField[] columns) {
        Object[] values = IntStream.range(0, columns.length)
                .mapToObj(level -> PartitionColumn.valueIn(names.get(level))
                        .map(text -> ValueParser.parse(text, columns[level].dataType())
                                .orElseThrow(() -> wrongType(folder, text, columns[level])))
                        .orElse(null))
                .toArray();
        return new PartitionPath(new GenericInternalRow(values), folder);
    }

    private static EvenJoinException wrongType(Path folder, String text, StructField column) {
        return new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                "The column '%s' is of the type %s, but %s gives it the value '%s'."
                        .formatted(column.name(), column.dataType().simpleString(), folder, text),
                "Rename the folder.");
    }
}
