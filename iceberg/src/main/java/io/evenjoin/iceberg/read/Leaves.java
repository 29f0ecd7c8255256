package io.evenjoin.iceberg.read;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;

/** Copies records, and converts each primitive value that is not null, at any depth. */
record Leaves(Function<NestedField, UnaryOperator<Object>> conversions) {
    CloseableIterable<Record> convert(CloseableIterable<Record> records, Schema schema) {
        UnaryOperator<Object> convert = ofStruct(schema.asStruct());
        return CloseableIterable.transform(records, record -> (Record) convert.apply(record));
    }

    private UnaryOperator<Object> of(NestedField field) {
        UnaryOperator<Object> convert = field.type().isNestedType() ? ofNested(field.type()) : conversions.apply(field);
        return value -> value == null ? null : convert.apply(value);
    }

    private UnaryOperator<Object> ofNested(Type type) {
        if (type.isStructType()) {
            return ofStruct(type.asStructType());
        }
        List<UnaryOperator<Object>> inner =
                type.asNestedType().fields().stream().map(this::of).toList();
        if (type.isListType()) {
            return list -> ((List<?>) list).stream().map(inner.get(0)).toList();
        }
        return map -> {
            Map<Object, Object> copy = new LinkedHashMap<>();
            ((Map<?, ?>) map)
                    .forEach((key, value) ->
                            copy.put(inner.get(0).apply(key), inner.get(1).apply(value)));
            return copy;
        };
    }

    private UnaryOperator<Object> ofStruct(StructType type) {
        List<UnaryOperator<Object>> fields =
                type.fields().stream().map(this::of).toList();
        Record empty = GenericRecord.create(type);
        return record -> {
            Record copy = empty.copy();
            for (int i = 0; i < fields.size(); i++) {
                copy.set(i, fields.get(i).apply(((Record) record).get(i)));
            }
            return copy;
        };
    }
}
