package io.evenjoin.cli.text;

import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.cli.schema.TextMark;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;

/**
 * The columns that a statement's table has before its files are surveyed.
 *
 * @param used those that the statement reads
 * @param areDeclared false if Spark has inferred them
 */
record TableColumns(StructType schema, Set<String> used, boolean areDeclared) {
    /** Those whose type may change a value. */
    StructType converted() {
        return DataTypes.createStructType(Stream.of(schema.fields())
                .filter(column -> used.contains(column.name()))
                .filter(column -> !(column.dataType() instanceof StringType) && DeclaredTypes.isAllowed(column))
                .toList());
    }

    /** The columns, with the marks of inferred text. */
    StructType marked(Function<String, Optional<TextMark>> markOfColumn) {
        return areDeclared
                ? schema
                : DataTypes.createStructType(Stream.of(schema.fields())
                        .map(column -> markOfColumn
                                .apply(column.name())
                                .map(mark -> NumbersAsText.needingCast(column.name(), column.dataType(), mark))
                                .orElse(column))
                        .toList());
    }
}
