package io.evenjoin.cli.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.spark.shim.Schemas;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/** Derives a table's Spark schema from its Parquet footers. */
final class StoredColumns {
    private static final Pattern KEEPS_NO_STALE_SCHEMA = Pattern.compile("parquet-mr |evenjoin ");

    private final ParquetToSparkSchemaConverter converter;
    private final boolean takesBytesForText;

    StoredColumns(SQLConf conf) {
        converter = new ParquetToSparkSchemaConverter(conf);
        takesBytesForText = conf.isParquetBinaryAsString();
    }

    /** The merged schema: every column that any file has. */
    StructType of(List<Footer> footers) {
        boolean isCurrent = footers.stream()
                .map(footer -> footer.getParquetMetadata().getFileMetaData().getCreatedBy())
                .allMatch(writer ->
                        writer != null && KEEPS_NO_STALE_SCHEMA.matcher(writer).lookingAt());
        StructType merged = new StructType();
        for (Footer footer : footers) {
            requireDistinctNames(footer);
            try {
                merged = Schemas.merge(merged, columnsOf(footer, isCurrent));
            } catch (Exception failure) {
                throw unreadable(footer, failure);
            }
        }
        return CatalystRules.asNullable(merged);
    }

    /**
     * The file's own columns. Spark's schema in the footer can only refine their types, as from a number to an
     * interval: Arrow keeps it unchanged when it adds, renames or casts a column.
     */
    private StructType columnsOf(Footer footer, boolean isCurrent) {
        StructType declared = ParquetFileFormat.readSchemaFromFooter(footer, converter);
        return new StructType(Stream.of(converter.convert(schemaOf(footer)).fields())
                .map(stored -> Stream.of(declared.fields())
                        .filter(field -> refines(field, stored, isCurrent))
                        .findFirst()
                        .orElse(stored))
                .toArray(StructField[]::new));
    }

    private boolean refines(StructField declared, StructField stored, boolean isCurrent) {
        return declared.name().equals(stored.name()) && refines(declared.dataType(), stored.dataType(), isCurrent);
    }

    /** @param isCurrent whether no file can have a stale schema, under which Spark would cut a time that has got more digits */
    private boolean refines(DataType declared, DataType stored, boolean isCurrent) {
        if (declared instanceof UserDefinedType<?> defined) {
            return refines(defined.sqlType(), stored, isCurrent);
        }
        if (declared instanceof StructType ones && stored instanceof StructType others) {
            return ones.length() == others.length()
                    && IntStream.range(0, ones.length())
                            .allMatch(i -> refines(ones.fields()[i], others.fields()[i], isCurrent));
        }
        if (declared instanceof ArrayType ones && stored instanceof ArrayType others) {
            return refines(ones.elementType(), others.elementType(), isCurrent);
        }
        if (declared instanceof MapType ones && stored instanceof MapType others) {
            return refines(ones.keyType(), others.keyType(), isCurrent)
                    && refines(ones.valueType(), others.valueType(), isCurrent);
        }
        return declared.equals(stored)
                || (isCurrent
                        && declared.getClass() == stored.getClass()
                        && declared.typeName().startsWith("time"))
                || (declared instanceof StringType && stored instanceof StringType)
                || (declared instanceof BinaryType && stored instanceof StringType && takesBytesForText)
                || (declared instanceof YearMonthIntervalType && stored instanceof IntegerType)
                || (declared instanceof DayTimeIntervalType && stored instanceof LongType)
                || (declared instanceof VariantType
                        && stored instanceof StructType parts
                        && List.of(parts.names()).contains("metadata"));
    }

    private static void requireDistinctNames(Footer footer) {
        List<String> earlier = new ArrayList<>();
        for (Type field : schemaOf(footer).getFields()) {
            Optional<String> duplicate = ColumnNames.find(field.getName(), earlier);
            if (duplicate.isPresent()) {
                throw new EvenJoinException(
                        ErrorCode.UNREADABLE_COLUMN,
                        "%s has the columns '%s' and '%s', which SQL cannot tell apart."
                                .formatted(footer.getFile(), duplicate.get(), field.getName()),
                        "Rename one of them.");
            }
            earlier.add(field.getName());
        }
    }

    private EvenJoinException unreadable(Footer footer, Exception failure) {
        String column = schemaOf(footer).getFields().stream()
                .filter(field -> !isReadable(field))
                .map(field -> "the column '" + field.getName() + "'")
                .findFirst()
                .orElse("the columns");
        return new EvenJoinException(
                ErrorCode.UNREADABLE_COLUMN,
                "Spark cannot read " + column + " of " + footer.getFile() + ": " + JobFailures.gist(failure),
                "Rewrite the column as a type that Spark reads, the same in all the table's files.",
                failure);
    }

    private boolean isReadable(Type field) {
        try {
            converter.convert(new MessageType("alone", field));
            return true;
        } catch (Exception unreadable) {
            return false;
        }
    }

    private static MessageType schemaOf(Footer footer) {
        return footer.getParquetMetadata().getFileMetaData().getSchema();
    }
}
