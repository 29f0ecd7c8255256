package io.evenjoin.reference.verify;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import java.util.List;
import java.util.stream.Collectors;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * Builds the SQL that turns DuckDB's reading of a Parquet value into Spark's. They differ in three ways:
 *
 * <pre>
 *                                                DuckDB                  Spark
 *   INT96                                        a time without a zone   an instant
 *   the {@link LegacyCalendar}                   ignored                 respected
 *   an old writer's list of one-field structs    a list of that field    a list of structs
 * </pre>
 */
record SparkReading(LegacyCalendar calendar) {
    private static final String ITEM = "item";

    /** Returns {@code value} itself if both read the field alike. */
    String of(Type field, String value) {
        return field.isRepetition(Type.Repetition.REPEATED) ? forEach(value, ofOne(field, ITEM)) : ofOne(field, value);
    }

    private String ofOne(Type field, String value) {
        LogicalTypeAnnotation annotation = field.getLogicalTypeAnnotation();
        if (field.isPrimitive()) {
            return ofLeaf(field, value);
        }
        if (annotation instanceof ListLogicalTypeAnnotation) {
            return ofList(field.asGroupType(), value);
        }
        return annotation instanceof MapLogicalTypeAnnotation || annotation instanceof MapKeyValueTypeAnnotation
                ? ofMap(field.asGroupType().getType(0).asGroupType(), value)
                : ofStruct(field.asGroupType().getFields(), value);
    }

    private String ofLeaf(Type field, String value) {
        if (field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
            return calendar.int96("make_timestamptz(epoch_us(" + value + "))");
        }
        if (field.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation time
                && time.isAdjustedToUTC()
                && time.getUnit() != LogicalTypeAnnotation.TimeUnit.NANOS) {
            return calendar.instant(value);
        }
        return field.getLogicalTypeAnnotation() instanceof DateLogicalTypeAnnotation ? calendar.date(value) : value;
    }

    /** Older writers repeat the element itself, and not a group around it. */
    private String ofList(GroupType list, String value) {
        Type repeated = list.getType(0);
        if (repeated.isPrimitive()
                || repeated.asGroupType().getFieldCount() > 1
                || repeated.getLogicalTypeAnnotation() != null) {
            return of(repeated, value);
        }
        Type only = repeated.asGroupType().getType(0);
        boolean isStruct =
                repeated.getName().equals("array") || repeated.getName().equals(list.getName() + "_tuple");
        return forEach(value, isStruct ? "{" + literal(only.getName()) + ": " + of(only, ITEM) + "}" : of(only, ITEM));
    }

    private String ofMap(GroupType entry, String map) {
        String key = of(entry.getType(0), member(ITEM, "key"));
        String value = entry.getFieldCount() > 1 ? of(entry.getType(1), member(ITEM, "value")) : member(ITEM, "value");
        return key.equals(member(ITEM, "key")) && value.equals(member(ITEM, "value"))
                ? map
                : "map_from_entries(" + forEach("map_entries(" + map + ")", "{key: " + key + ", value: " + value + "}")
                        + ")";
    }

    private String ofStruct(List<Type> fields, String value) {
        if (fields.stream().allMatch(field -> of(field, ITEM).equals(ITEM))) {
            return value;
        }
        return fields.stream()
                .map(field -> identifier(field.getName()) + " := " + of(field, member(value, field.getName())))
                .collect(Collectors.joining(", ", "CASE WHEN " + value + " IS NOT NULL THEN struct_pack(", ") END"));
    }

    private static String member(String struct, String name) {
        return struct + "[" + literal(name) + "]";
    }

    private static String forEach(String list, String ofItem) {
        return ofItem.equals(ITEM) ? list : "list_transform(" + list + ", lambda item: " + ofItem + ")";
    }
}
