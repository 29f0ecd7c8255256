package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import java.io.Serializable;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.Function1;
import scala.collection.Iterator;

/**
 * Reads timestamps that name their zones as text, and gives Spark an offset in place of each abbreviation.
 *
 * @param declared the columns to which the pattern applies
 */
record ZoneAbbreviations(ReadOptions options, Set<String> declared, String timeZone) implements Serializable {
    private interface FileReader extends Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {}

    boolean mayOccurIn(StructType columns) {
        return Stream.of(columns.fields()).anyMatch(this::isOne)
                && TimePattern.of(DataTypes.TimestampType, options)
                        .filter(TimePattern::namesZones)
                        .isPresent();
    }

    /** @param readerOf takes all columns and the required ones */
    Function1<PartitionedFile, Iterator<InternalRow>> reader(
            StructType columns,
            StructType required,
            BiFunction<StructType, StructType, Function1<PartitionedFile, Iterator<InternalRow>>> readerOf) {
        StructType texts = asText(required);
        Function1<PartitionedFile, Iterator<InternalRow>> reader = readerOf.apply(asText(columns), texts);
        return (FileReader) file -> {
            Function<String, Object> convert = converter();
            return reader.apply(file).<InternalRow>map(row -> {
                Object[] values = new Object[texts.length()];
                Arrays.setAll(values, i -> {
                    Object value = row.isNullAt(i) ? null : row.get(i, texts.fields()[i].dataType());
                    return value != null && isOne(required.fields()[i]) ? convert.apply(value.toString()) : value;
                });
                return new GenericInternalRow(values);
            });
        };
    }

    private Function<String, Object> converter() {
        TimePattern pattern = TimePattern.of(DataTypes.TimestampType, options).orElseThrow();
        ZoneId zone = DateTimeUtils.getZoneId(timeZone);
        return CsvFormat.converter(DataTypes.TimestampType, options, timeZone)
                .compose(text -> text.isEmpty() ? text : pattern.withOffsetForAbbreviation(text, zone));
    }

    private StructType asText(StructType columns) {
        return DataTypes.createStructType(Stream.of(columns.fields())
                .map(column ->
                        isOne(column) ? DataTypes.createStructField(column.name(), DataTypes.StringType, true) : column)
                .toList());
    }

    private boolean isOne(StructField column) {
        return column.dataType().equals(DataTypes.TimestampType) && declared.contains(column.name());
    }
}
