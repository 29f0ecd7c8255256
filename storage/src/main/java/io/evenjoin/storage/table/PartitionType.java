package io.evenjoin.storage.table;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.stream.Stream;

/**
 * The types that a partition column can have, narrowest first and named as in SQL. A column gets the first type that
 * prints all its values unchanged. Spark's inference would make {@code zip=007} and {@code zip=7} one key, and {@code
 * shard=1f} a number.
 */
public enum PartitionType {
    INT,
    BIGINT,
    DOUBLE,
    DATE,
    TIMESTAMP,
    STRING;

    private static final DateTimeFormatter SECONDS = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss");

    public static PartitionType of(Collection<String> values) {
        if (values.isEmpty()) {
            return STRING;
        }
        // Months, days and hours are padded only so that they sort.
        if (values.stream().allMatch(value -> value.matches("\\d\\d"))) {
            return INT;
        }
        return Stream.of(values())
                .filter(type -> values.stream().allMatch(type::roundTrips))
                .findFirst()
                .orElseThrow();
    }

    private boolean roundTrips(String value) {
        try {
            return value.equals(reprinted(value));
        } catch (NumberFormatException | DateTimeException otherType) {
            return false;
        }
    }

    private String reprinted(String value) {
        return switch (this) {
            case INT -> Integer.valueOf(value).toString();
            case BIGINT -> Long.valueOf(value).toString();
            case DOUBLE -> Double.valueOf(value).toString();
            case DATE -> LocalDate.parse(value).toString();
            case TIMESTAMP -> LocalDateTime.parse(value, SECONDS).format(SECONDS);
            case STRING -> value;
        };
    }
}
