package io.evenjoin.cli.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.ReadOptions;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StructType;

/** The columns whose types the option {@code schema} gives. */
final class DeclaredTypes {
    private static final Pattern ALLOWED =
            Pattern.compile("string|boolean|(tiny|small|big)?int|float|double|decimal\\(.*|date|timestamp(_ntz)?");

    private static final Pattern FLOATING = Pattern.compile("[-+]?[\\d.]+([eE][-+]?\\d+)?|NaN|-?Inf(inity)?");

    private final ReadOptions options;
    private final StructType schema;

    DeclaredTypes(ReadOptions options) {
        this.options = options;
        schema = options.find("schema")
                .map(
                        ddl -> parse(ddl)
                                .orElseThrow(
                                        () -> options.invalid(
                                                "schema",
                                                "columns of text, booleans, numbers, dates or timestamps, as in \"id STRING, price DECIMAL(9, 2)\"")))
                .orElseGet(StructType::new);
    }

    Optional<DataType> of(String column) {
        return ColumnNames.find(column, List.of(schema.names()))
                .map(name -> schema.apply(name).dataType());
    }

    List<String> names() {
        return List.of(schema.names());
    }

    void requireAmong(Collection<String> columns, Path table) {
        for (String name : names()) {
            if (ColumnNames.find(name, columns).isEmpty()) {
                throw new EvenJoinException(
                        ErrorCode.UNKNOWN_COLUMN,
                        "The option schema names '" + name + "', which is not a column of " + table + ".",
                        Suggestions.remedy(name, columns));
            }
        }
    }

    /** Tells whether Spark reads a text as exactly that value of the type. It is for one thread. */
    Predicate<String> fits(DataType type) {
        Function<String, Object> converter = CsvFormat.converter(type, options, "UTC");
        return text -> {
            try {
                return converter.apply(text) != null && isExact(text, type);
            } catch (Exception rejected) { // Scala throws checked exceptions without declaring them.
                return false;
            }
        };
    }

    EvenJoinException misfit(Path file, long line, String column, String value) {
        return TextErrors.atLine(
                file,
                line,
                "has '%s' in the column '%s', which is not exactly a %s."
                        .formatted(
                                StringUtils.abbreviate(value, 60),
                                column,
                                of(column).orElseThrow().sql()),
                "Correct it, or change the option schema. The options nullValue, dateFormat and timestampFormat allow other spellings.");
    }

    /** Spark would read 1,5 as the decimal 15, round to a decimal's scale, and cut a time off a date. */
    private boolean isExact(String text, DataType type) {
        if (type instanceof DecimalType decimal) {
            return new BigDecimal(text).stripTrailingZeros().scale() <= decimal.scale();
        }
        if (type.equals(DataTypes.FloatType) || type.equals(DataTypes.DoubleType)) {
            return FLOATING.matcher(text).matches();
        }
        if (CatalystRules.isDatetime(type)
                && options.find(type.typeName().replace("_", "") + "Format").isEmpty()) {
            List<DataType> widening = List.of(DataTypes.DateType, DataTypes.TimestampNTZType, DataTypes.TimestampType);
            return widening.subList(0, widening.indexOf(type) + 1).contains(CsvColumn.timeType(text));
        }
        return true;
    }

    private static Optional<StructType> parse(String ddl) {
        try {
            return Optional.of(StructType.fromDDL(ddl))
                    .filter(columns -> Stream.of(columns.fields())
                            .allMatch(field -> ALLOWED.matcher(field.dataType().catalogString())
                                    .matches()));
        } catch (Exception malformed) {
            return Optional.empty();
        }
    }
}
