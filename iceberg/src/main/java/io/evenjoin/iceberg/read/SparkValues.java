package io.evenjoin.iceberg.read;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.ArrayBasedMapData;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.unsafe.types.UTF8String;

/** Turns the values of Iceberg's records, in the classes that {@link StoredValues} gives them, into those of Spark's rows. */
final class SparkValues {
    private SparkValues() {}

    /** Converts the struct's fields, which are the first fields of a record. The record may have more. */
    static Function<StructLike, InternalRow> rowOf(Types.StructType struct) {
        List<Function<Object, Object>> fields =
                struct.fields().stream().map(field -> nullable(field.type())).toList();
        return record -> {
            Object[] values = new Object[fields.size()];
            for (int i = 0; i < values.length; i++) {
                values[i] = fields.get(i).apply(record.get(i, Object.class));
            }
            return new GenericInternalRow(values);
        };
    }

    private static Function<Object, Object> nullable(Type type) {
        Function<Object, ?> convert = valueOf(type);
        return value -> value == null ? null : convert.apply(value);
    }

    private static Function<Object, ?> valueOf(Type type) {
        return switch (type.typeId()) {
            case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE -> Function.identity();
            case STRING -> value -> UTF8String.fromBytes(((RawText) value).getBytes());
            case UUID -> value -> UTF8String.fromString(((UUID) value).toString());
            case BINARY -> value -> ByteBuffers.toByteArray((ByteBuffer) value);
            case FIXED -> byte[].class::cast;
            case DECIMAL -> value -> Decimal.apply((BigDecimal) value);
            case DATE -> value -> DateTimeUtil.daysFromDate((LocalDate) value);
            case TIME -> value -> ((LocalTime) value).toNanoOfDay();
            case TIMESTAMP ->
                value -> value instanceof OffsetDateTime zoned
                        ? DateTimeUtil.microsFromTimestamptz(zoned)
                        : DateTimeUtil.microsFromTimestamp((LocalDateTime) value);
            case STRUCT -> rowOf(type.asStructType()).compose(StructLike.class::cast);
            case LIST -> arrayOf(type.asListType().elementType()).compose(value -> (List<?>) value);
            case MAP -> mapOf(type.asMapType()).compose(value -> (Map<?, ?>) value);
            default -> throw new IllegalArgumentException("Spark has no value of the type " + type);
        };
    }

    private static Function<Collection<?>, ArrayData> arrayOf(Type element) {
        Function<Object, Object> convert = nullable(element);
        return values -> new GenericArrayData(values.stream().map(convert).toArray());
    }

    private static Function<Map<?, ?>, Object> mapOf(Types.MapType type) {
        Function<Collection<?>, ArrayData> keys = arrayOf(type.keyType());
        Function<Collection<?>, ArrayData> values = arrayOf(type.valueType());
        return map -> new ArrayBasedMapData(keys.apply(map.keySet()), values.apply(map.values()));
    }
}
