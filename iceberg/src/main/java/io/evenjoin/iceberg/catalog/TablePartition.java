package io.evenjoin.iceberg.catalog;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.iceberg.UnboundedDeletes;
import io.evenjoin.storage.store.StoreFailure;
import io.evenjoin.storage.table.PartitionColumn;
import io.evenjoin.storage.table.PartitionType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.types.DataType;

/**
 * One partition of a table that is partitioned by the values of columns. Its path follows the table's name as it would
 * follow a folder's: {@code ads.joined/day=2027-01-05}. The empty path means the whole table.
 *
 * @param schemaId the schema that has these names of columns, unless that is the table's current one
 */
public record TablePartition(List<Value> values, Optional<Integer> schemaId) {
    public static final TablePartition WHOLE_TABLE = new TablePartition(List.of(), Optional.empty());

    /** @param value in Iceberg's internal form; empty for null */
    public record Value(String column, Type type, Optional<Object> value) {
        /** The value's canonical text, which Spark can cast to its type. */
        public Optional<String> text() {
            return value.map(given -> Transforms.identity().toHumanString(type, given));
        }

        public DataType sparkType() {
            return ColumnTypes.toSpark(type, column);
        }

        private Expression filter() {
            return value.<Expression>map(given -> Expressions.equal(column, given))
                    .orElseGet(() -> Expressions.isNull(column));
        }

        /** Hive's folders would give the empty string the name of null, but in a table they are two partitions. */
        private String folder() {
            return "/" + ExternalCatalogUtils.escapePathName(column) + "="
                    + text().map(ExternalCatalogUtils::escapePathName)
                            .orElse(ExternalCatalogUtils.DEFAULT_PARTITION_NAME());
        }
    }

    /** The table's part of a location: all that comes before the partition's path. */
    public static String tableIn(String location) {
        return location.split("/", 2)[0];
    }

    /**
     * Parses a location's partition with the column types of the catalog's table. If that does not exist yet, the types
     * are inferred from the values, as for partition folders.
     */
    public static TablePartition find(Tables tables, String location) {
        return in(location, tables.find(Tables.identifier(tableIn(location))).map(Table::schema));
    }

    public static TablePartition in(String location, Schema schema) {
        return in(location, Optional.of(schema));
    }

    private static TablePartition in(String location, Optional<Schema> schema) {
        return new TablePartition(
                Stream.of(location.split("/", -1))
                        .skip(1)
                        .map(folder -> value(folder, schema))
                        .toList(),
                Optional.empty());
    }

    /** The same for one of a table's own schemas. */
    public static TablePartition pinned(String location, Schema schema) {
        return new TablePartition(in(location, schema).values, Optional.of(schema.schemaId()));
    }

    /** The same partition, with the names that its fields have in another of the table's schemas. Empty if that lacks one. */
    public Optional<TablePartition> namedAsIn(Schema other, Table table) {
        Types.StructType own =
                schemaId.map(table.schemas()::get).orElse(table.schema()).asStruct();
        List<Value> renamed = values.stream()
                .flatMap(value -> Optional.ofNullable(own.field(value.column))
                        .map(field -> other.findColumnName(field.fieldId()))
                        .map(name -> new Value(name, value.type, value.value))
                        .stream())
                .toList();
        return Optional.of(new TablePartition(renamed, Optional.of(other.schemaId())))
                .filter(any -> renamed.size() == values.size());
    }

    public boolean isWholeTable() {
        return values.isEmpty();
    }

    public List<String> columns() {
        return values.stream().map(Value::column).toList();
    }

    /**
     * The partition's canonical path, which is the same for all spellings of the values and any order of the columns.
     */
    public String path() {
        return values.stream()
                .sorted(Comparator.comparing(Value::column))
                .map(Value::folder)
                .collect(Collectors.joining());
    }

    public Expression filter() {
        return values.stream().map(Value::filter).reduce(Expressions.alwaysTrue(), Expressions::and);
    }

    /**
     * The values as the partition tuple of a data file. It is null for the whole table, which Iceberg's builder
     * accepts.
     */
    public StructLike tuple(PartitionSpec spec) {
        if (isWholeTable()) {
            return null;
        }
        PartitionData tuple = new PartitionData(spec.partitionType());
        for (int field = 0; field < tuple.size(); field++) {
            String column =
                    spec.schema().findColumnName(spec.fields().get(field).sourceId());
            tuple.set(field, values.get(columns().indexOf(column)).value().orElse(null));
        }
        return tuple;
    }

    /** The partition's data files in a snapshot, with their deletes. Throws if one may hold other rows too. */
    public List<FileScanTask> files(Table table, Snapshot snapshot) {
        // Iceberg binds a filter on the current snapshot to the current schema, even if the scan names that snapshot.
        TableScan scan = snapshot.equals(table.currentSnapshot())
                ? table.newScan()
                : table.newScan().useSnapshot(snapshot.snapshotId());
        Optional<Expression> filter = namedAsIn(scan.schema(), table).map(TablePartition::filter);
        List<FileScanTask> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> planned =
                filter.map(scan::filter).orElse(scan).planFiles()) {
            planned.forEach(files::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (AvroRuntimeException malformed) {
            if (StoreFailure.isBehind(malformed, new Path(table.location()).toUri())) {
                throw malformed;
            }
            throw new EvenJoinException(
                    ErrorCode.CORRUPT_INPUT,
                    "Iceberg's library cannot read a manifest of " + table.name() + ": " + malformed.getMessage(),
                    "If PyIceberg has partitioned the table by a fixed column, partition it by a binary one. Otherwise restore the manifests, or name an older snapshot.",
                    malformed);
        }
        for (FileScanTask task : files) {
            if (filter.isEmpty() || task.residual().op() != Expression.Operation.TRUE) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "The file " + task.file().location() + " is not partitioned by " + columns() + ".",
                        "Name the table's partition columns. If they have changed, rewrite its older files first.");
            }
        }
        return new UnboundedDeletes(table).addTo(files, snapshot);
    }

    private static Value value(String folder, Optional<Schema> schema) {
        if (!folder.contains("=")) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "'" + folder + "' does not name a partition.",
                    "Name one as NAME/COLUMN=VALUE.");
        }
        String column = new PartitionColumn(folder.split("=", 2)[0], PartitionType.STRING).name();
        Optional<String> text = PartitionColumn.valueIn(folder);
        Type type = schema.map(columns -> typeOf(column, columns)).orElseGet(() -> inferredType(text));
        try {
            return new Value(column, type, text.map(given -> parse(given, type)));
        } catch (IllegalArgumentException | DateTimeException otherType) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The partition column '%s' is of the type %s, and cannot be '%s'."
                            .formatted(column, type, text.orElseThrow()),
                    "Give a value of that type. Only text, whole numbers and dates can be given.",
                    otherType);
        }
    }

    private static Object parse(String text, Type type) {
        return switch (type.typeId()) {
            case STRING, INTEGER, LONG, DATE -> Conversions.fromPartitionString(type, text);
            default -> throw new IllegalArgumentException(type.toString());
        };
    }

    private static Type typeOf(String column, Schema schema) {
        return Optional.ofNullable(schema.asStruct().fieldType(column))
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.UNKNOWN_COLUMN,
                        "The table has no column '" + column + "'.",
                        "Name its partition columns, spelled as it does."));
    }

    private static Type inferredType(Optional<String> text) {
        return switch (PartitionType.of(text.stream().toList())) {
            case INT -> Types.IntegerType.get();
            case BIGINT -> Types.LongType.get();
            case DATE -> Types.DateType.get();
            case DOUBLE, TIMESTAMP, STRING -> Types.StringType.get();
        };
    }
}
