package io.evenjoin.storage.tableformat;

import io.evenjoin.storage.parquet.ResultLayout;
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
    /** @param ids one for each of the layout's columns */
    public static ResultLayout annotate(ResultLayout layout, List<FieldId> ids) {
        return layout.annotated(schema -> new MessageType(schema.getName(), fieldsOf(schema, ids)));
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
