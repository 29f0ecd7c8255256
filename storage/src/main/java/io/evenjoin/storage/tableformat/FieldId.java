package io.evenjoin.storage.tableformat;

import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * The id by which a table's readers find a field in a file, and which survives a rename.
 *
 * @param inner those of a struct's fields, of a list's element, or of a map's key and value
 */
public record FieldId(OptionalInt id, List<FieldId> inner) {
    static MessageType annotate(MessageType schema, List<FieldId> ids) {
        return new MessageType(schema.getName(), fieldsOf(schema, ids));
    }

    private static List<Type> fieldsOf(GroupType group, List<FieldId> ids) {
        return IntStream.range(0, group.getFieldCount())
                .mapToObj(field -> {
                    Type type = group.getType(field);
                    // Parquet puts a repeated group between a list or a map and its content.
                    return type.isRepetition(Type.Repetition.REPEATED)
                            ? new FieldId(OptionalInt.empty(), ids).addTo(type)
                            : ids.get(field).addTo(type);
                })
                .toList();
    }

    private Type addTo(Type type) {
        Type below = inner.isEmpty() ? type : type.asGroupType().withNewFields(fieldsOf(type.asGroupType(), inner));
        return id.isPresent() ? below.withId(id.getAsInt()) : below;
    }
}
