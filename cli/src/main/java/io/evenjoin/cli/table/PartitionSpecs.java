package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.schema.EmptyColumns;
import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.cli.schema.TextMark;
import io.evenjoin.cli.text.CsvColumn;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.PartitionType;
import io.evenjoin.storage.table.TableFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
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
    /**
     * The shapes of names that are padded to be ordered as text, with 0 for each digit: one number, as in {@code
     * bucket=007}, or a time from its year down, as in {@code hour=2027-01-05-09}.
     */
    private static final Pattern SORTABLE =
            Pattern.compile("\\p{L}[\\p{L}_-]*0+|0+|0000(0000)?([-_T :][QW]?0+)+(\\.0+)?Z?");

    private PartitionSpecs() {}

    /** @param stored the files' own columns. If they repeat a partition column, as Polars's do, that gives its type. */
    static PartitionSpec of(TableFiles table, StructType stored) {
        List<PartitionColumn> found = table.partitionColumns();
        StructField[] columns = IntStream.range(0, found.size())
                .mapToObj(level -> ColumnNames.find(found.get(level).name(), List.of(stored.names()))
                        .map(stored::apply)
                        .map(own -> EmptyColumns.isOne(own)
                                ? DataTypes.createStructField(own.name(), own.dataType(), true)
                                : own)
                        .orElseGet(() -> inferred(found.get(level), level, table)))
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

    private static StructField inferred(PartitionColumn column, int level, TableFiles table) {
        DataType type = DataType.fromDDL(column.type().name());
        Optional<TextMark> mark = column.type() == PartitionType.STRING ? markOf(level, table) : Optional.empty();
        return mark.map(found -> NumbersAsText.needingCast(column.name(), type, found))
                .orElseGet(() -> DataTypes.createStructField(column.name(), type, true));
    }

    private static Optional<TextMark> markOf(int level, TableFiles table) {
        List<String> values = table.firstInEachFolder().stream()
                .flatMap(file -> PartitionColumn.valueIn(table.foldersOf(file).get(level)).stream())
                .toList();
        List<String> shapes = values.stream()
                .map(value -> value.replaceAll("\\d", "0"))
                .distinct()
                .toList();
        Optional<TextMark> mark = CsvColumn.markOf(values);
        return shapes.size() == 1 && SORTABLE.matcher(shapes.get(0)).matches()
                ? mark.filter(found -> found.timeForms().size() == 1).map(TextMark::sortable)
                : mark;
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
