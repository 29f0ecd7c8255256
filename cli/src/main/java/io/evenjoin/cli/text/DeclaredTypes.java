package io.evenjoin.cli.text;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import io.evenjoin.storage.definition.ColumnNames;
import io.evenjoin.storage.definition.ReadOptions;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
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
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The columns whose types the option {@code schema} gives. */
final class DeclaredTypes {
    private static final Pattern ALLOWED =
            Pattern.compile("string|boolean|(tiny|small|big)?int|float|double|decimal\\(.*|date|timestamp(_ntz)?");

    private static final Pattern NOT_FINITE = Pattern.compile("NaN|[-+]?Inf(inity)?");

    /** Each holds the values of those before it. */
    private static final List<DataType> TIMES =
            List.of(DataTypes.DateType, DataTypes.TimestampNTZType, DataTypes.TimestampType);

    private final ReadOptions options;
    private final ZoneId zone;
    private final StructType schema;

    DeclaredTypes(ReadOptions options, ZoneId zone) {
        this.options = options;
        this.zone = zone;
        schema = options.find("schema")
                .map(
                        ddl -> parse(ddl)
                                .orElseThrow(
                                        () -> options.invalid(
                                                "schema",
                                                "columns of text, booleans, numbers, dates or timestamps, as in \"id STRING, price DECIMAL(9, 2)\"")))
                .map(columns ->
                        new StructType(Stream.of(columns.fields()).distinct().toArray(StructField[]::new)))
                .orElseGet(StructType::new);
        if (names().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .distinct()
                        .count()
                < schema.length()) {
            throw options.invalid("schema", "each column one type");
        }
    }

    private static boolean isAllowed(StructField column) {
        return ALLOWED.matcher(column.dataType().catalogString()).matches();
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
        Optional<TimePattern> pattern = TimePattern.of(type, options);
        Function<String, Object> converter = CsvFormat.converter(type, options, "UTC");
        return text -> {
            try {
                Object value = converter.apply(text);
                return value != null && isExact(pattern.isPresent() ? text : text.strip(), value, type, pattern);
            } catch (Exception rejected) { // Scala throws checked exceptions without declaring them.
                return false;
            }
        };
    }

    EvenJoinException misfit(Path file, long line, String column, String value) {
        DataType type = of(column).orElseThrow();
        return TextErrors.atLine(
                file,
                line,
                "has '%s' in the column '%s', which is not exactly a %s."
                        .formatted(
                                StringUtils.abbreviate(value, 60),
                                column,
                                type.sql() + (type.equals(DataTypes.TimestampType) ? " in " + zone : "")),
                "Correct it, or change the option schema. The options nullValue, dateFormat and timestampFormat allow other spellings."
                        + (type.equals(DataTypes.TimestampType)
                                ? " A zone's abbreviation must be that of spark.sql.session.timeZone."
                                : "")
                        + (TimePattern.of(type, options)
                                        .filter(TimePattern::lacksCentury)
                                        .isPresent()
                                ? " A year from 50 to 99 needs its century: read the column as text, and add that."
                                : ""));
    }

    /** Spark would read 1,5 as the decimal 15, round a number, cut a time off a date, and move a time that the clocks skip. */
    private boolean isExact(String text, Object valueInUtc, DataType type, Optional<TimePattern> pattern) {
        if (type instanceof DecimalType decimal) {
            return new BigDecimal(text).stripTrailingZeros().scale() <= decimal.scale();
        }
        if (valueInUtc instanceof Float || valueInUtc instanceof Double) {
            return NOT_FINITE.matcher(text).matches()
                    || NumberRange.keeps((Number) valueInUtc, new BigDecimal(text).stripTrailingZeros());
        }
        if (!TIMES.contains(type)) {
            return true;
        }
        DataType written =
                pattern.map(given -> given.typeOf(text, zone)).orElseGet(() -> TimePattern.typeWithoutPattern(text));
        boolean needsZone = type.equals(DataTypes.TimestampType) && !written.equals(type);
        return TIMES.subList(0, TIMES.indexOf(type) + 1).contains(written)
                && !(needsZone && isSkippedByClocks((Long) valueInUtc));
    }

    private boolean isSkippedByClocks(long localMicros) {
        LocalDateTime time = LocalDate.EPOCH.atStartOfDay().plus(localMicros, ChronoUnit.MICROS);
        return zone.getRules().getValidOffsets(time).isEmpty();
    }

    private static Optional<StructType> parse(String ddl) {
        try {
            return Optional.of(StructType.fromDDL(ddl))
                    .filter(columns -> Stream.of(columns.fields()).allMatch(DeclaredTypes::isAllowed));
        } catch (Exception malformed) {
            return Optional.empty();
        }
    }
}
