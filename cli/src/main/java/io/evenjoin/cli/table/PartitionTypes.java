package io.evenjoin.cli.table;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.table.OtherPartitions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;

/**
 * Refuses a partition whose types differ from its table's. Readers take one file's types for all, so that Spark reads the
 * decimal 10.55 as the BIGINT 1055.
 */
public final class PartitionTypes {
    private PartitionTypes() {}

    /** In a table that is mixed already, agreeing with one file is enough, so that it can be repaired. */
    public static void requireAsInTable(SparkSession spark, StructType written, Path table, Path partition) {
        StoredColumns columns = new StoredColumns(spark.sessionState().conf());
        List<Optional<EvenJoinException>> conflicts =
                OtherPartitions.sample(spark.sessionState().newHadoopConf(), table, partition).stream()
                        .map(other -> conflict(
                                written,
                                columns.of(other, StoredColumns.areCurrent(Stream.of(other))),
                                other.getFile()))
                        .toList();
        if (!conflicts.isEmpty() && conflicts.stream().allMatch(Optional::isPresent)) {
            throw conflicts.get(0).orElseThrow();
        }
    }

    private static Optional<EvenJoinException> conflict(StructType written, StructType stored, Path file) {
        return differing(written, stored).map(column -> {
            String name = column.name();
            String type = namesake(column, stored).orElseThrow().dataType().sql();
            return new EvenJoinException(
                    ErrorCode.OUTPUT_EXISTS,
                    "The column '%s' would be %s in this partition, but is %s in %s. Readers would misread one of them."
                            .formatted(name, column.dataType().sql(), type, file),
                    ("Give it the table's type, as in --left-option 'schema=%1$s %2$s' for a CSV or JSON, or with a CAST in --select."
                                    + " If that type is too narrow, write all partitions into a new folder with a wider one.")
                            .formatted(name, type));
        });
    }

    /** A field that only one of them has is no conflict. */
    private static Optional<StructField> differing(StructType written, StructType stored) {
        return Stream.of(written.fields())
                .filter(field -> namesake(field, stored)
                        .filter(other -> !UnreadableColumns.isOne(other) && !agree(field.dataType(), other.dataType()))
                        .isPresent())
                .findFirst();
    }

    private static Optional<StructField> namesake(StructField field, StructType others) {
        return ColumnNames.find(field.name(), List.of(others.names())).map(others::apply);
    }

    private static boolean agree(DataType one, DataType other) {
        if (one instanceof UserDefinedType<?> defined) {
            return agree(defined.sqlType(), other);
        }
        if (other instanceof UserDefinedType<?> defined) {
            return agree(one, defined.sqlType());
        }
        if (one instanceof StructType ones && other instanceof StructType others) {
            return differing(ones, others).isEmpty();
        }
        if (one instanceof ArrayType ones && other instanceof ArrayType others) {
            return agree(ones.elementType(), others.elementType());
        }
        if (one instanceof MapType ones && other instanceof MapType others) {
            return agree(ones.keyType(), others.keyType()) && agree(ones.valueType(), others.valueType());
        }
        return one.equals(other)
                || other instanceof NullType
                || (one instanceof StringType && other instanceof StringType);
    }
}
