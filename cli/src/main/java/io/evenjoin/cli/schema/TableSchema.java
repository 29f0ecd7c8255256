package io.evenjoin.cli.schema;

import io.evenjoin.spark.scan.FileSchemas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The schema of a table whose writer, like pandas, may have chosen each file's types by that file's values. */
public record TableSchema(List<Part> parts) {
    /** Files that have the same columns. */
    public record Part(List<Path> files, StructType columns, boolean hasRows) {}

    private record Occurrence(Part part, StructField field) {
        DataType type() {
            return field.dataType();
        }

        String describe() {
            return type().catalogString() + " in " + part.files().get(0);
        }
    }

    /** Every column that any file has. One without a common type is among the {@link UnreadableColumns}. */
    public StructType merged() {
        Stream<Occurrence> all = parts.stream()
                .flatMap(part -> Stream.of(part.columns().fields()).map(field -> new Occurrence(part, field)));
        return new StructType(Widening.byName(all, each -> each.field().name()).stream()
                .map(TableSchema::merge)
                .toArray(StructField[]::new));
    }

    public FileSchemas byFile() {
        Map<StructType, List<Path>> schemas = new HashMap<>();
        for (Part part : parts) {
            StructType columns = part.hasRows() ? part.columns() : ofNulls(part.columns());
            schemas.computeIfAbsent(columns, any -> new ArrayList<>()).addAll(part.files());
        }
        return new FileSchemas(schemas);
    }

    private static StructField merge(List<Occurrence> all) {
        String name = all.get(0).field().name();
        List<Occurrence> typed =
                all.stream().filter(each -> !(each.type() instanceof NullType)).toList();
        List<Occurrence> deciding =
                typed.stream().filter(each -> each.part().hasRows()).toList();
        if (deciding.isEmpty()) {
            deciding = (typed.isEmpty() ? all : typed).subList(0, 1);
        }
        for (Occurrence each : deciding) {
            if (UnreadableColumns.isOne(each.field())) {
                return each.field();
            }
        }
        Optional<DataType> type = Widening.commonType(deciding.stream().map(Occurrence::type));
        return type.isPresent()
                ? new StructField(
                        name,
                        storable(type.get()),
                        true,
                        deciding.get(0).field().metadata())
                : conflict(name, deciding);
    }

    private static StructField conflict(String name, List<Occurrence> all) {
        Map<DataType, String> examples = new LinkedHashMap<>();
        all.forEach(each -> examples.putIfAbsent(each.type(), each.describe()));
        return UnreadableColumns.field(
                name,
                storable(all.get(0).type()),
                "The column '%s' is %s. No type holds all their values."
                        .formatted(name, String.join(", and ", examples.values())),
                "Leave the column out, as with --select, or write those files again with one type.");
    }

    /** Where no file has a value, the type is INT, as in Spark. */
    private static DataType storable(DataType type) {
        if (type instanceof StructType struct) {
            return withTypes(struct, TableSchema::storable);
        }
        if (type instanceof ArrayType array) {
            return DataTypes.createArrayType(storable(array.elementType()));
        }
        if (type instanceof MapType map) {
            return DataTypes.createMapType(storable(map.keyType()), storable(map.valueType()));
        }
        return type instanceof NullType ? DataTypes.IntegerType : type;
    }

    private static StructType ofNulls(StructType columns) {
        return withTypes(columns, any -> DataTypes.NullType);
    }

    private static StructType withTypes(StructType struct, UnaryOperator<DataType> change) {
        return new StructType(Stream.of(struct.fields())
                .map(field -> new StructField(field.name(), change.apply(field.dataType()), true, field.metadata()))
                .toArray(StructField[]::new));
    }
}
