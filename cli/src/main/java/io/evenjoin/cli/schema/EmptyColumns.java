package io.evenjoin.cli.schema;

import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructField;

/** A column of a CSV or JSON that has no value to infer a type from. It is text, but as a key it takes its partner's type. */
public final class EmptyColumns {
    private static final String MARK = "evenjoin.empty";

    private EmptyColumns() {}

    public static StructField field(String name) {
        return new StructField(
                name,
                DataTypes.StringType,
                true,
                new MetadataBuilder().putBoolean(MARK, true).build());
    }

    /** A result must not store this mark. */
    public static boolean isOne(StructField field) {
        return isOne(field.metadata());
    }

    static boolean isOne(Metadata column) {
        return column.contains(MARK);
    }
}
