package io.evenjoin.cli.console;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.evenjoin.core.error.EvenJoinException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A JSON object on one line, with its fields in the order given. */
public final class JsonSummary {
    private final Map<String, Object> fields = new LinkedHashMap<>();

    public static JsonSummary withStatus(String status) {
        return new JsonSummary().with("status", status);
    }

    public static JsonSummary of(EvenJoinException error) {
        String status = switch (error.code().kind()) {
            case USER, RETRYABLE -> "failed";
            case REFUSED -> "refused";
            case UNKNOWN_OUTCOME -> "unknown";
        };
        return withStatus(status)
                .with("error", error.code())
                .with("problem", error.problem())
                .with("remedy", error.remedy());
    }

    /** Adds a number, a boolean, a summary, a collection of such values, or else the value's text. */
    public JsonSummary with(String name, Object value) {
        fields.put(name, value);
        return this;
    }

    public JsonSummary withRounded(String name, double value) {
        return with(name, BigDecimal.valueOf(value).setScale(2, RoundingMode.HALF_UP));
    }

    /** Adds the seconds since the process started. */
    public JsonSummary withUptime() {
        return withRounded("seconds", ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0);
    }

    public String toJson() {
        return fields.entrySet().stream()
                .map(field -> toJson(field.getKey()) + ": " + toJson(field.getValue()))
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static String toJson(Object value) {
        if (value instanceof JsonSummary summary) {
            return summary.toJson();
        }
        if (value instanceof Collection<?> values) {
            return values.stream().map(JsonSummary::toJson).collect(Collectors.joining(", ", "[", "]"));
        }
        if (value == null || value instanceof Number || value instanceof Boolean) {
            return String.valueOf(value);
        }
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value.toString())) + '"';
    }
}
