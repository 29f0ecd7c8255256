package io.evenjoin.cli.table;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.definition.ColumnNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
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
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.VariantType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/** Derives a file's Spark schema from its Parquet footer. */
final class StoredColumns {
    private static final Pattern KEEPS_NO_STALE_SCHEMA = Pattern.compile("parquet-mr |evenjoin ");

    private final ParquetToSparkSchemaConverter converter;
    private final boolean takesBytesForText;

    StoredColumns(SQLConf conf) {
        SQLConf withNullType = conf.clone();
        withNullType.setConfString("spark.sql.parquet.reader.respectUnknownTypeAnnotation.enabled", "true");
        converter = new ParquetToSparkSchemaConverter(withNullType);
        takesBytesForText = conf.isParquetBinaryAsString();
    }

    /** Whether no file's writer keeps a schema of Spark's that has gone stale. */
    static boolean areCurrent(Stream<Footer> footers) {
        return footers.map(
                        footer -> footer.getParquetMetadata().getFileMetaData().getCreatedBy())
                .allMatch(writer ->
                        writer != null && KEEPS_NO_STALE_SCHEMA.matcher(writer).lookingAt());
    }

    /**
     * The file's own columns. Spark's schema in the footer can only refine their types, as from a number to an
     * interval: Arrow keeps it unchanged when it adds, renames or casts a column.
     */
    StructType of(Footer footer, boolean isCurrent) {
        requireDistinct(schemaOf(footer).getFields().stream().map(Type::getName).toList(), footer.getFile());
        StructType declared = declaredIn(footer);
        return CatalystRules.asNullable(new StructType(schemaOf(footer).getFields().stream()
                .map(field -> convert(field, footer))
                .map(stored -> Stream.of(declared.fields())
                        .filter(field -> !UnreadableColumns.isOne(stored) && refines(field, stored, isCurrent))
                        .findFirst()
                        .map(StoredColumns::withoutDefault)
                        .orElse(stored))
                .toArray(StructField[]::new)));
    }

    /** Spark would give it to the files that lack the column, though only the table's catalog knows whether it still holds. */
    private static StructField withoutDefault(StructField field) {
        MetadataBuilder rest = new MetadataBuilder()
                .withMetadata(field.metadata())
                .remove("EXISTS_DEFAULT")
                .remove("CURRENT_DEFAULT");
        return new StructField(field.name(), field.dataType(), field.nullable(), rest.build());
    }

    private StructType declaredIn(Footer footer) {
        try {
            return ParquetFileFormat.readSchemaFromFooter(footer, converter);
        } catch (Exception ofSomeColumn) {
            // The file has no schema of Spark's, and converting each column tells which one fails.
            return new StructType();
        }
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

    static void requireDistinct(List<String> names, Path file) {
        List<String> earlier = new ArrayList<>();
        for (String name : names) {
            Optional<String> duplicate = ColumnNames.find(name, earlier);
            if (duplicate.isPresent()) {
                throw new EvenJoinException(
                        ErrorCode.UNREADABLE_COLUMN,
                        "%s has the columns '%s' and '%s', which SQL cannot tell apart."
                                .formatted(file, duplicate.get(), name),
                        "Rename one of them.");
            }
            earlier.add(name);
        }
    }

    private StructField convert(Type field, Footer footer) {
        try {
            return converter.convert(new MessageType("alone", field)).fields()[0];
        } catch (Exception failure) {
            return UnreadableColumns.unknownToSpark(field.getName(), footer.getFile(), JobFailures.gist(failure));
        }
    }

    private static MessageType schemaOf(Footer footer) {
        return footer.getParquetMetadata().getFileMetaData().getSchema();
    }
}
