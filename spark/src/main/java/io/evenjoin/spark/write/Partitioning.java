package io.evenjoin.spark.write;

import java.io.Serializable;
import java.util.List;

/**
 * The fields of a result whose values name its folders, and are left out of its files.
 *
 * @param fields the outermost folder's first
 * @param timeZone in which a timestamp is spelt
 */
public record Partitioning(List<Field> fields, String timeZone) implements Serializable {
    public static final Partitioning NONE = new Partitioning(List.of(), "UTC");

    /** @param name as the folders spell it, which may differ from the schema in its case */
    public record Field(int ordinal, String name) implements Serializable {}

    public Partitioning {
        fields = List.copyOf(fields);
    }

    boolean exists() {
        return !fields.isEmpty();
    }

    boolean takes(int ordinal) {
        return fields.stream().anyMatch(field -> field.ordinal() == ordinal);
    }
}
