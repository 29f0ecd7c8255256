package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import java.util.Map;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.types.StructType;

/**
 * What a survey of a table's files has found.
 *
 * @param options the user's, and those that the files gave, such as the separator
 * @param sparkOptions those with which the format reads exactly the values that were surveyed
 */
public record TextLayout(StructType columns, ReadOptions options, FileFormat format, Map<String, String> sparkOptions) {
    /** Spark would fill a column named {@code _corrupt_record} with nulls. */
    static final Map<String, String> STRICT =
            Map.of("mode", "FAILFAST", "enableDateTimeParsingFallback", "false", "columnNameOfCorruptRecord", "\0");
}
