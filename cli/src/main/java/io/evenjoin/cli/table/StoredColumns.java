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
import org.apache.parquet.hadoop.Footer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.parquet.ParquetToSparkSchemaConverter;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructType;

/** Derives a table's Spark schema from its Parquet footers. */
final class StoredColumns {
    private final ParquetToSparkSchemaConverter converter;

    StoredColumns(SQLConf conf) {
        converter = new ParquetToSparkSchemaConverter(conf);
    }

    /** The merged schema: every column that any file has. */
    StructType of(List<Footer> footers) {
        StructType merged = new StructType();
        for (Footer footer : footers) {
            requireDistinctNames(footer);
            try {
                merged = Schemas.merge(merged, ParquetFileFormat.readSchemaFromFooter(footer, converter));
            } catch (Exception failure) {
                throw unreadable(footer, failure);
            }
        }
        return CatalystRules.asNullable(merged);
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
