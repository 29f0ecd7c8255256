package io.evenjoin.spark.write;

import io.evenjoin.storage.parquet.DataFile;
import java.io.Serializable;
import java.util.List;

/**
 * The partition columns of a result: their values name its folders, and are left out of its files.
 *
 * @param constantFolder the folders of the outermost columns, if these are the same for all rows, such as
 *     {@code day=5}. They are not among the written columns, so a result that is one partition costs no more than a
 *     flat one.
 * @param fields the outermost folder's first
 * @param timeZone in which a timestamp is formatted
 */
public record Partitioning(String constantFolder, List<Field> fields, String timeZone) implements Serializable {
    public static final Partitioning NONE = new Partitioning(List.of(), "UTC");

    /**
     * A partition column. {@code name} is as in the folders, and may differ from the schema in
     * case.
     */
    public record Field(int ordinal, String name) implements Serializable {}

    public Partitioning {
        fields = List.copyOf(fields);
    }

    public Partitioning(List<Field> fields, String timeZone) {
        this("", fields, timeZone);
    }

    /** Puts the files into the constant folder. As in Spark, a partition without rows gets no file. */
    List<DataFile> place(List<DataFile> files) {
        return constantFolder.isEmpty()
                ? files
                : files.stream()
                        .filter(file -> file.rows() > 0)
                        .map(file -> file.in(constantFolder))
                        .toList();
    }

    public boolean exists() {
        return !fields.isEmpty();
    }

    boolean takes(int ordinal) {
        return fields.stream().anyMatch(field -> field.ordinal() == ordinal);
    }
}
