package io.evenjoin.spark.write;

import java.io.Serializable;
import java.util.List;

/**
 * The partition columns of a result: their values name its folders, and are left out of its files.
 *
 * @param fields the outermost folder's first
 * @param timeZone in which a timestamp is formatted
 */
public record Partitioning(List<Field> fields, String timeZone) implements Serializable {
    public static final Partitioning NONE = new Partitioning(List.of(), "UTC");

    /**
     * A partition column. {@code name} is as in the folders, and may differ from the schema in
     * case.
     */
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
