package io.evenjoin.iceberg.catalog;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimeType;

/** Converts between Spark's types and Iceberg's. Every field is nullable, as padding requires. */
public final class ColumnTypes {
    private static final Map<Type, DataType> PRIMITIVES = Map.ofEntries(
            Map.entry(Types.BooleanType.get(), DataTypes.BooleanType),
            Map.entry(Types.IntegerType.get(), DataTypes.IntegerType),
            Map.entry(Types.LongType.get(), DataTypes.LongType),
            Map.entry(Types.FloatType.get(), DataTypes.FloatType),
            Map.entry(Types.DoubleType.get(), DataTypes.DoubleType),
            Map.entry(Types.DateType.get(), DataTypes.DateType),
            Map.entry(Types.TimeType.get(), new TimeType(TimeType.MICROS_PRECISION())),
            Map.entry(Types.TimestampType.withZone(), DataTypes.TimestampType),
            Map.entry(Types.TimestampType.withoutZone(), DataTypes.TimestampNTZType),
            Map.entry(Types.StringType.get(), DataTypes.StringType),
            Map.entry(Types.BinaryType.get(), DataTypes.BinaryType));

    private ColumnTypes() {}

    public static StructType toSpark(Schema schema) {
        return (StructType) toSpark(schema.asStruct(), "");
    }

    public static Schema toIceberg(StructType schema) {
        return new Schema(toIceberg(schema, "", new AtomicInteger()::incrementAndGet)
                .asStructType()
                .fields());
    }

    static DataType toSpark(Type type, String column) {
        return switch (type.typeId()) {
            case STRUCT ->
                new StructType(type.asStructType().fields().stream()
                        .map(field ->
                                DataTypes.createStructField(field.name(), toSpark(field.type(), field.name()), true))
                        .toArray(StructField[]::new));
            case LIST -> DataTypes.createArrayType(toSpark(type.asListType().elementType(), column));
            case MAP ->
                DataTypes.createMapType(
                        toSpark(type.asMapType().keyType(), column),
                        toSpark(type.asMapType().valueType(), column));
            case DECIMAL -> new DecimalType(((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
            case UUID -> DataTypes.StringType;
            case FIXED -> DataTypes.BinaryType;
            default ->
                Optional.ofNullable(PRIMITIVES.get(type))
                        .orElseThrow(() -> new EvenJoinException(
                                ErrorCode.UNREADABLE_COLUMN,
                                "The column '" + column + "' has Iceberg's type " + type + ", which cannot be read.",
                                "Join a table without that column."));
        };
    }

    private static Type toIceberg(DataType type, String column, IntSupplier ids) {
        if (type instanceof StructType struct) {
            return Types.StructType.of(Stream.of(struct.fields())
                    .map(field -> NestedField.optional(
                            ids.getAsInt(), field.name(), toIceberg(field.dataType(), field.name(), ids)))
                    .toList());
        }
        if (type instanceof ArrayType array) {
            return Types.ListType.ofOptional(ids.getAsInt(), toIceberg(array.elementType(), column, ids));
        }
        if (type instanceof MapType map) {
            return Types.MapType.ofOptional(
                    ids.getAsInt(),
                    ids.getAsInt(),
                    toIceberg(map.keyType(), column, ids),
                    toIceberg(map.valueType(), column, ids));
        }
        return type instanceof DecimalType decimal
                ? Types.DecimalType.of(decimal.precision(), decimal.scale())
                : primitive(type, column);
    }

    private static Type primitive(DataType type, String column) {
        boolean small = type.equals(DataTypes.ByteType) || type.equals(DataTypes.ShortType);
        return PRIMITIVES.keySet().stream()
                .filter(candidate -> PRIMITIVES.get(candidate).equals(small ? DataTypes.IntegerType : type))
                .findFirst()
                .orElseThrow(() -> new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "The column '" + column + "' has the type " + type.sql() + ", which cannot go into a table.",
                        "Leave it out with --select."));
    }
}
