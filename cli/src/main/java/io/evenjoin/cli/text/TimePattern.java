package io.evenjoin.cli.text;

import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.definition.ReadOptions;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** The option {@code dateFormat}, {@code timestampFormat} or {@code timestampNTZFormat}. */
final class TimePattern {
    private static final int NANOS_PER_MICRO = 1000;

    private static final Pattern YEAR_FIRST =
            Pattern.compile("\\d{4}(-\\d\\d?){2}([T ](?<time>\\d\\d?(:\\d\\d?){1,2}(\\.\\d{1,6}0*)?)"
                    + " ?(?<zone>Z|UTC|GMT|[-+][\\d:]+|\\w+/[-\\w/]+)?)?");

    private static final DateTimeFormatter ZONE_NAME = DateTimeFormatter.ofPattern("z", Locale.US);

    /** Spark puts every year of two digits after 2000. From 50 on, many other programs mean the century before. */
    private static final int FIRST_DOUBTFUL_YEAR = 2050;

    private final DateTimeFormatter parser;
    private final String letters;

    private TimePattern(String pattern, String letters) {
        this.letters = letters;
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        // As in Spark, a fraction may have fewer digits than its pattern. An S between quotes is a letter.
        String[] parts = pattern.split("S+(?=[^']*('[^']*'[^']*)*$)", -1);
        builder.appendPattern(parts[0]);
        Stream.of(parts)
                .skip(1)
                .forEach(part ->
                        builder.appendFraction(NANO_OF_SECOND, 1, 9, false).appendPattern(part));
        parser = builder.toFormatter(Locale.US);
    }

    /** The pattern for the columns that are declared with this type, if there is one. */
    static Optional<TimePattern> of(DataType type, ReadOptions options) {
        if (!CatalystRules.isDatetime(type)) {
            return Optional.empty();
        }
        String option = type.typeName().replace("_ntz", "NTZ") + "Format";
        return options.find(option).map(pattern -> {
            // Spark would take January for a missing month, and the morning for a missing AM or PM.
            String letters = pattern.replaceAll("'[^']*'", "");
            if (letters.contains("d") && !StringUtils.containsAny(letters, 'M', 'L')) {
                throw options.invalid(option, "the month as MM, since mm is the minute");
            }
            if (StringUtils.containsAny(letters, 'h', 'K') && !letters.contains("a")) {
                throw options.invalid(option, "the hour as HH, or add the letter a for AM and PM");
            }
            if (letters.contains("S") && !letters.contains("s")) {
                throw options.invalid(option, "the second as ss, since SS is a fraction of it");
            }
            if (letters.matches(".*[Hh]:M.*")) {
                throw options.invalid(option, "the minute as mm, since MM is the month");
            }
            try {
                return new TimePattern(pattern, letters);
            } catch (IllegalArgumentException malformed) {
                throw options.invalid(option, "a pattern such as dd.MM.yyyy HH:mm");
            }
        });
    }

    /** As {@link CsvColumn#timeType}: the narrowest type that keeps all that the text says, or STRING if none does. */
    DataType typeOf(String text, ZoneId session) {
        TemporalAccessor parts = parser.parse(text);
        if (parts.isSupported(NANO_OF_SECOND) && parts.get(NANO_OF_SECOND) % NANOS_PER_MICRO != 0) {
            return DataTypes.StringType;
        }
        if (lacksCentury()
                && parts.isSupported(ChronoField.YEAR)
                && parts.get(ChronoField.YEAR) >= FIRST_DOUBTFUL_YEAR) {
            return DataTypes.StringType;
        }
        if (parts.query(TemporalQueries.zone()) != null) {
            return withCertainZone(text, parts, session).isPresent() ? DataTypes.TimestampType : DataTypes.StringType;
        }
        boolean hasTime = Stream.of(
                        ChronoField.HOUR_OF_DAY,
                        ChronoField.MINUTE_OF_HOUR,
                        ChronoField.SECOND_OF_MINUTE,
                        NANO_OF_SECOND)
                .anyMatch(field -> parts.isSupported(field) && parts.getLong(field) != 0);
        return hasTime ? DataTypes.TimestampNTZType : DataTypes.DateType;
    }

    /** The same for a text that Spark has read without a pattern. */
    static DataType typeWithoutPattern(String text) {
        Matcher parts = YEAR_FIRST.matcher(text);
        if (!parts.matches()) {
            return DataTypes.StringType;
        }
        if (parts.group("zone") != null) {
            return DataTypes.TimestampType;
        }
        return StringUtils.containsNone(parts.group("time"), "123456789")
                ? DataTypes.DateType
                : DataTypes.TimestampNTZType;
    }

    boolean lacksCentury() {
        return letters.contains("yy") && !letters.contains("yyy");
    }

    boolean namesZones() {
        return letters.contains("z");
    }

    /** Java takes BST for Bougainville's time, and EST for New York's, even while that is EDT. An offset has one meaning. */
    String withOffsetForAbbreviation(String text, ZoneId session) {
        return withCertainZone(text, parser.parse(text), session).orElseThrow();
    }

    /** Empty if the text has an abbreviation that the session's zone does not have at that time. */
    private static Optional<String> withCertainZone(String text, TemporalAccessor parts, ZoneId session) {
        ZoneId zone = parts.query(TemporalQueries.zone());
        if (zone == null
                || zone instanceof ZoneOffset
                || (text.contains(zone.getId()) && zone.getId().matches(".*/.*|(UTC|GMT).*"))
                || zone.normalized().equals(ZoneOffset.UTC)) {
            return Optional.of(text);
        }
        LocalDateTime clock = LocalDateTime.from(parts);
        return session.getRules().getValidOffsets(clock).stream()
                .map(offset -> {
                    String name = ZONE_NAME.format(ZonedDateTime.ofStrict(clock, offset, session));
                    return text.replaceFirst("(?<!\\p{L})" + Pattern.quote(name) + "(?!\\p{L})", offset.getId());
                })
                .filter(changed -> !changed.equals(text))
                .findFirst();
    }
}
