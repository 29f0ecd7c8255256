package io.evenjoin.spark.differential;

import io.evenjoin.spark.shim.SinceSpark40;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.Row;
import scala.jdk.javaapi.CollectionConverters;

/** What a query gave, as a case file shows it: its rows in sorted order, or the one line {@code error CLASS}. */
record Outcome(List<String> lines, Throwable failure) {
    static Outcome of(List<Row> rows) {
        return new Outcome(rows.stream().map(Outcome::line).sorted().toList(), null);
    }

    static Outcome of(Throwable failure) {
        return new Outcome(List.of("error " + dataError(failure).orElseGet(failure::toString)), failure);
    }

    boolean failed() {
        return failure != null;
    }

    /** Whether an expression failed on a value, as opposed to a fault of the query or of the engine. */
    boolean failedOnData() {
        return dataError(failure).isPresent();
    }

    /** The SQL states are those of bad data, raise_error and a UDF. Spark leaves a timestamp's overflow without one. */
    private static Optional<String> dataError(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof SparkThrowable error
                    && String.valueOf(error.getSqlState()).matches("22...|P0001|39000")) {
                return Optional.of(SinceSpark40.conditionOf(error));
            }
            // Spark 3.5 gives no state to the raise_error of RandomCondition.
            if (cause.getClass() == RuntimeException.class && "bad".equals(cause.getMessage())) {
                return Optional.of("USER_RAISED_EXCEPTION");
            }
            if (cause instanceof ArithmeticException) {
                return Optional.of("ARITHMETIC_OVERFLOW");
            }
        }
        return Optional.empty();
    }

    private static String line(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(row::get)
                .map(value -> value == null ? "NULL" : text(value))
                .collect(Collectors.joining(" | "));
    }

    private static String text(Object value) {
        if (value instanceof Row struct) {
            return IntStream.range(0, struct.size())
                    .mapToObj(field -> text(struct.get(field)))
                    .collect(Collectors.joining(",", "[", "]"));
        }
        if (value instanceof scala.collection.Map<?, ?> map) {
            return CollectionConverters.asJava(map).entrySet().stream()
                    .map(entry -> text(entry.getKey()) + " -> " + text(entry.getValue()))
                    .sorted()
                    .collect(Collectors.joining(",", "{", "}"));
        }
        if (value instanceof scala.collection.Seq<?> array) {
            return CollectionConverters.asJava(array).stream()
                    .map(Outcome::text)
                    .collect(Collectors.joining(",", array.size() + "[", "]"));
        }
        return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
    }
}
